"""The share of a job's gain that each way of rounding keeps in a Q4_0 file. See gguf-export.md.

python -m journal.experiments.gguf_rounding MODEL.gguf DIALOGUES.json.gz CHATS.jsonl 'SETTINGS'

Run it at commit 3d5b1d17: `fedlap job rehearse` has replaced the benchmark since.
"""

import sys
import tempfile
from functools import partial
from pathlib import Path

import gguf
import numpy as np
import torch

from benchmarks.quality import __main__ as quality
from fedlap.codec.floats import convert_to_float32
from fedlap.codec.ggml import dequantise_to_floats
from fedlap.codec.grid import list_tensor_ranges
from fedlap.codec.requantiser import add_change, read_codes, replace_codes
from fedlap.model.gguf.checkpoint import convert_to_directory
from fedlap.model.gguf.values import GgufValues
from fedlap.model.value_sources import FileValues
from fedlap.training.chats.files import read_chats
from fedlap.training.evaluation.general_prompts import GENERAL_PROMPTS
from fedlap.training.evaluation.models import _load_model
from fedlap.training.pytorch.loss import compute_total_loss


def train_changes(path, dialogue_path, run, directory):
    """Return each trained tensor, its bytes and its change."""
    settings, spec = quality.parse_run(run)
    dialogues = quality.Dialogues(dialogue_path)
    server = quality.Server(path, spec, directory, settings.planned_parameters)
    chat_path = quality.write_chats(directory / "held_out.jsonl", dialogues.held_out_chats[:10])
    with quality.WorkerPool(1, server.job, directory, server.blocks, chat_path) as workers:
        print(*quality.iterate_figures(settings, server, dialogues, workers), sep="\n")
    layout, changes = server.job.layout, []
    tensors = {tensor.name: tensor for tensor in layout.base.tensors}
    for block, old, new in zip(layout.blocks, server.initial_blocks, server.blocks, strict=True):
        change = convert_to_float32(new, "bfloat16") - convert_to_float32(old, "bfloat16")
        for item, (start, stop) in zip(block.tensors, list_tensor_ranges(block), strict=True):
            data = GgufValues(FileValues(path), tensors[item.name])._read_range(0, stop - start)
            changes.append((tensors[item.name], data, change[start:stop]))
    return changes


def measure_grams(model, tokenizer):
    """Return the Gram matrix of each linear layer's inputs, on sampled replies to general prompts."""
    grams, sequences = {}, []
    for prompt in GENERAL_PROMPTS:
        inputs = tokenizer.apply_chat_template(
            [{"role": "user", "content": prompt}], add_generation_prompt=True, return_tensors="pt"
        )
        sequences.append(model.generate(inputs["input_ids"], do_sample=True, max_new_tokens=48))

    def add_inputs(name, _, inputs):
        grams[name] = grams.get(name, 0) + inputs[0][0, 1:].T @ inputs[0][0, 1:]

    modules = {f"{name}.weight": module for name, module in model.named_modules() if name.endswith("_proj")}
    hooks = [module.register_forward_pre_hook(partial(add_inputs, name)) for name, module in modules.items()]
    for token_ids in sequences:
        model.model(token_ids)
    for hook in hooks:
        hook.remove()
    return grams


def round_with_feedback(grams, factor, tensor, data, change):
    groups, change = data.reshape(-1, 18), change.reshape(tensor.shape)
    gram = (grams[tensor.name].numpy() if grams else change.T @ change).astype(np.float64)
    order = np.argsort(-gram.diagonal())
    gram = gram[order][:, order] + (0.05 * gram.diagonal().mean() or 1) * np.eye(len(gram))
    lower = np.linalg.cholesky(np.linalg.inv(gram))
    lower = (lower / lower.diagonal()).astype(np.float32)
    steps = groups.view(np.float16)[:, :1].astype(np.float32).repeat(32, 1).reshape(tensor.shape).T[order]
    steps[steps == 0] = 1e9
    codes, errors = read_codes(groups, "Q4_0").reshape(tensor.shape).T[order], factor * change.T[order]
    for column in range(len(codes)):
        target = errors[column] - lower[column, :column] @ errors[:column]
        new_codes = np.clip(codes[column] + np.rint(target / steps[column]), 0, 15)
        errors[column], codes[column] = target - (new_codes - codes[column]) * steps[column], new_codes
    return replace_codes(groups, "Q4_0", codes[np.argsort(order)].T.reshape(-1, 32)), "Q4_0"


def main(path, dialogue_path, chat_path, run, directory):
    changes = train_changes(path, dialogue_path, run, directory)
    encoder, model = _load_model(convert_to_directory(path, directory / "model"), 128)
    examples = list(encoder.encode_chats(read_chats(chat_path)[::7]))[::3][:24]
    grams = measure_grams(model, encoder.template.tokenizer)

    def add_exactly(tensor, data, change):
        return add_change(data, tensor.type, change, "F32"), "F32"

    def compute_loss(method):
        for tensor, data, change in changes if method else ():
            values = dequantise_to_floats(
                *(method if len(tensor.shape) > 1 else add_exactly)(tensor, data, change)
            )
            model.get_parameter(tensor.name).copy_(torch.tensor(values).view(tensor.shape))
        return np.divide(*compute_total_loss(model, examples))

    methods = {
        "library": lambda *item: (
            gguf.quantize(add_exactly(*item)[0].view(np.float32), gguf.GGMLQuantizationType.Q4_0),
            "Q4_0",
        ),
        "shipped": lambda _, data, change: (add_change(data, "Q4_0", change, "Q4_0"), "Q4_0"),
        "Q8_0": lambda _, data, change: (add_change(data, "Q4_0", change, "Q8_0"), "Q8_0"),
        **{f"feedback by {factor}": partial(round_with_feedback, grams, factor) for factor in (1, 1.5, 1.9)},
        "feedback without inputs": partial(round_with_feedback, None, 1.5),
    }
    initial_loss, final_loss = compute_loss(None), compute_loss(add_exactly)
    for name, method in methods.items():
        print(
            f"{name}: {(initial_loss - compute_loss(method)) / (initial_loss - final_loss):.1%}", flush=True
        )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory_name:
        main(*map(Path, sys.argv[1:4]), sys.argv[4], Path(directory_name))
