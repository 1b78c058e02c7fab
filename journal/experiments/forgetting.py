"""Held-out loss and drift under server rate schedules, weight decay and self-distillation.

    python journal/experiments/forgetting.py TRAIN.jsonl EVAL.jsonl CACHE.pt \\
        'population=200 overlap=false upload_bits=8 clients_per_round=2 last_rate=0'

Run it at commit 364cd10, with PYTHONPATH=. in the root. A run has the keys of the quality benchmark and of
`Options`. The first run writes version 0's replies to CACHE.pt. See journal/forgetting.md.
"""

import itertools
import json
import random
import sys
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import torch
import transformers
from msgspec.structs import replace

from benchmarks.quality import Experiment, Settings, parse_run
from fedlap.codec.floats import convert_to_float32
from fedlap.codec.grid import round_to_revision
from fedlap.training.chats.files import read_chats
from fedlap.training.encoding.examples import Example
from fedlap.training.evaluation.drift import _merge_other_tokens
from fedlap.training.evaluation.general_prompts import GENERAL_PROMPTS
from fedlap.training.pytorch import stored_model
from fedlap.training.pytorch.loss import compute_loss_sums, compute_target_logits
from fedlap.training.trainer import ChatTrainer

TASKS = (
    "Explain {}.",
    "Write a paragraph about {}.",
    "What should a beginner know about {}?",
    "Name facts on {}.",
)
TOPICS = [
    "volcanoes",
    "chess",
    "recursion",
    "the French Revolution",
    "jazz",
    "prime numbers",
    "gardening",
    "democracy",
    "electric cars",
    "friendship",
    "the Moon",
    "baking bread",
    "taxes",
    "Japanese grammar",
    "running",
    "JavaScript",
]
DISTILLATION_PROMPTS = [task.format(topic) for task, topic in itertools.product(TASKS, TOPICS)]


class Options(msgspec.Struct):
    first_rate: float = 1.0
    last_rate: float | None = None
    """The server rate falls linearly from first_rate to this."""
    weight_decay: float = 0.0
    """Fraction of a block's distance from version 0 that each of its rounds removes."""
    distillation_interval: int = 0
    """Every n-th step also has the gradient of the KL divergence on one general prompt."""
    distillation_weight: float = 1.0
    scales: tuple[float, ...] = ()
    """Also evaluate version 0 plus these multiples of the final difference."""


def create_references(path: Path) -> None:
    """Store version 0's greedy replies of 32 tokens, with its log-probabilities."""
    tokenizer = transformers.AutoTokenizer.from_pretrained(Settings().model, padding_side="left")
    model = transformers.AutoModelForCausalLM.from_pretrained(Settings().model, dtype=torch.bfloat16)
    chats = [[{"role": "user", "content": text}] for text in (*GENERAL_PROMPTS, *DISTILLATION_PROMPTS)]
    inputs = tokenizer.apply_chat_template(
        chats, add_generation_prompt=True, padding=True, return_tensors="pt"
    )
    outputs, references = model.generate(**inputs, max_new_tokens=32, do_sample=False), []
    for mask, token_ids in zip(inputs["attention_mask"], outputs, strict=True):
        reply = token_ids[len(mask) :].tolist()
        reply_length = (
            reply.index(tokenizer.eos_token_id) + 1 if tokenizer.eos_token_id in reply else len(reply)
        )
        start = int(mask.sum())
        example = Example(
            token_ids[len(mask) - start : len(mask) + reply_length], torch.arange(reply_length) + start
        )
        with torch.no_grad():
            references.append((example, compute_target_logits(model, [example], {})[0]))
    torch.save(references, path)


def compute_divergence(model, example, teacher_logits, substitutes) -> torch.Tensor:
    student = compute_target_logits(model, [example], substitutes)[0].float().log_softmax(1)
    return torch.nn.functional.kl_div(
        student, teacher_logits.float().log_softmax(1), reduction="sum", log_target=True
    )


@torch.no_grad()
def compute_top_drift(model, probes) -> float:
    """Return the drift as `fedlap eval` computes it, from the most likely tokens."""
    divergences = []
    for example, logits in probes:
        teacher = logits.float().log_softmax(1)
        student = compute_target_logits(model, [example], {})[0].float().log_softmax(1)
        token_ids = teacher.topk(1024).indices
        teacher, student = (_merge_other_tokens(item, token_ids) for item in (teacher, student))
        divergences.append((teacher.exp() * (teacher - student)).sum(1))
    return torch.cat(divergences).mean().item()


def main(train_path: str, eval_path: str, cache_path: str, run: str) -> None:
    if not Path(cache_path).exists():
        create_references(Path(cache_path))
    torch.set_num_threads(1)
    references = torch.load(cache_path, weights_only=False, mmap=True)
    probes, teachers = references[: len(GENERAL_PROMPTS)], references[len(GENERAL_PROMPTS) :]
    own_items = [item for item in run.split() if item.split("=")[0] in Options.__struct_fields__]
    options = msgspec.toml.decode("\n".join(own_items), type=Options)
    settings, spec = parse_run(" ".join(item for item in run.split() if item not in own_items))
    spec = replace(spec, server_learning_rate=1.0)  # The options are factors on a rate of 1.
    steps, generator = itertools.count(), random.Random(0)

    def compute_distilled_loss_sums(model, examples, substitutes=None):
        if substitutes and next(steps) % options.distillation_interval == 0:
            divergence = compute_divergence(model, *generator.choice(teachers), substitutes)
            (options.distillation_weight * divergence).backward(retain_graph=True)
        return compute_loss_sums(model, examples, substitutes)

    if options.distillation_interval:
        stored_model.compute_loss_sums = compute_distilled_loss_sums
    # start_round evaluates the guard's reference, and tenures are too short for a second one.
    ChatTrainer.evaluate_held_out = lambda self: None
    with tempfile.TemporaryDirectory() as directory:
        experiment = Experiment(settings, spec, Path(train_path), Path(directory))
        examples = list(experiment.encoder.encode_chats(read_chats(Path(eval_path))[::4]))
        model, job = experiment.trainer.model, experiment.job

        def print_figures(**labels: float) -> None:
            with torch.no_grad():
                divergence = sum(float(compute_divergence(model.module, *probe, {})) for probe in probes)
            drift = divergence / sum(len(logits) for _, logits in probes)
            figures = {"top_drift": round(compute_top_drift(model.module, probes), 4)}
            figures |= {"loss": round(model.compute_mean_loss(examples), 4), "drift": round(drift, 4)}
            print(
                json.dumps({"run": run, **labels, **figures, "cpu": round(time.process_time())}), flush=True
            )

        last_rate = options.first_rate if options.last_rate is None else options.last_rate
        for index in range(spec.rounds):
            rate = options.first_rate + (last_rate - options.first_rate) * index / spec.rounds
            experiment.job = replace(job, spec=replace(spec, server_learning_rate=rate))
            master = experiment.masters[block := job.get_block(index + 1)]
            initial_values = convert_to_float32(experiment.initial_blocks[block], experiment.dtype)
            master -= np.float32(options.weight_decay) * (master - initial_values)
            experiment.run_round(index + 1)
        print_figures(scale=1)
        for scale in options.scales:
            for block, master in enumerate(experiment.masters):
                initial_values = convert_to_float32(experiment.initial_blocks[block], experiment.dtype)
                values = initial_values + np.float32(scale) * (master - initial_values)
                experiment.trainer.write_block(block, round_to_revision(values, experiment.dtype, ()))
            print_figures(scale=scale)


if __name__ == "__main__":
    main(*sys.argv[1:])
