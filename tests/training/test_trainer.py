import math

import numpy as np
import pytest
import torch
import transformers
from msgspec.structs import replace
from safetensors.torch import load_file, save_file
from torch.nn.utils import parameters_to_vector, vector_to_parameters

from fedlap.codec.stripes import get_block_values
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.training.chats.files import read_chats
from fedlap.training.chats.held_out import list_held_out_replies
from fedlap.training.evaluation.models import compute_held_out_loss, evaluate_model
from fedlap.training.pytorch import stored_model
from fedlap.training.pytorch.causal_model import load_encoder
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import (
    CHATML_TEMPLATE,
    create_checkpoint,
    create_messages,
    create_tokenizer,
    write_chats,
)
from tests.support.imported_job import ImportedJob


def train_round(trainer, block, step_count=4):
    trainer.start_round(block, seed=block)
    for _ in range(step_count):
        trainer.train_step()
    return trainer.finish_round()


def assert_trainer_holds_blocks(trainer, job):
    for block, bits in enumerate(job.blocks):
        np.testing.assert_array_equal(np.concatenate(list(trainer.read_block(block))), bits)


def rewrite_tensors(directory, change_tensors):
    save_file(change_tensors(load_file(directory / "model.safetensors")), directory / "new")
    (directory / "new").replace(directory / "model.safetensors")
    return directory


@pytest.mark.parametrize(
    ("family", "dtype"),
    [("llama", "bfloat16"), ("qwen2", "float16"), ("qwen3", "bfloat16"), ("gpt2", "float32")],
)
def test_rounds_lower_the_loss_of_the_exported_model(tmp_path, family, dtype):
    job = ImportedJob(create_checkpoint(tmp_path / "source", family, dtype), tmp_path, learning_rate=0.01)
    chat_path = write_chats(tmp_path / "chats.jsonl", chats_per_client=40)
    trainer = ChatTrainer(chat_path)
    assert 30 < job.load_trainer(trainer) < 40

    for _ in range(6):
        block = job.get_next_block()
        result = train_round(trainer, block)
        assert_trainer_holds_blocks(trainer, job)
        assert result.example_count == 4
        job.append_version(result.delta)
        trainer.write_block(block, job.blocks[block])

    initial_loss, final_loss = (
        compute_held_out_loss(job.export_version(version, tmp_path / str(version)), chat_path, 64)
        for version in (0, 6)
    )
    assert final_loss < initial_loss - 0.5
    held_out_chats = list(filter(list_held_out_replies, read_chats(chat_path)))
    held_out_loss = evaluate_model(tmp_path / "6", held_out_chats, 64).loss
    assert trainer.evaluate_held_out() == pytest.approx(held_out_loss, abs=0.05)


@pytest.mark.parametrize("resident_bytes", [0, 1e9], ids=["streamed", "resident"])
@pytest.mark.parametrize(
    ("policy", "rate", "rule"),
    [
        (None, 1, "adam"),
        (DEMO_POLICY, 4, "adam"),
        (PrivacyPolicy(), 4, "root"),
        (PrivacyPolicy(), 12, "moving root"),
    ],
    ids=["dense", "sparse", "heavy noise", "light noise"],
)
def test_a_round_equals_its_update_rule_on_the_trained_values_with_masked_labels(
    tmp_path, monkeypatch, policy, rate, rule, resident_bytes
):
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_MODEL_BYTES", resident_bytes)
    monkeypatch.setattr(stored_model, "MAX_RESIDENT_PARAMETER_BYTES", 0)
    source = create_checkpoint(tmp_path / "source", dtype="float16")
    job = ImportedJob(source, tmp_path, policy, clients_per_round=100, learning_rate=0.003)
    if policy:
        job.descriptor = replace(
            job.descriptor,
            masking=replace(job.descriptor.masking, min_stripes=8, max_stripes=8, rate_factor=rate),
        )
    chat_path = write_chats(tmp_path / "chats.jsonl", chats_per_client=3)
    chat_path.write_text(chat_path.read_text().replace("01?", "00?").replace("02?", "00?"))
    trainer = ChatTrainer(chat_path)
    job.load_trainer(trainer)
    model = transformers.AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32)
    example = next(load_encoder(source, 64).encode_chats(read_chats(chat_path)))
    monkeypatch.setattr("fedlap.protocol.work.EXAMPLE_TOKENS", len(example.token_ids))
    labels = torch.tensor(example.token_ids)
    labels[: example.target_positions[0]] = -100
    parameters = [model.get_parameter(tensor.name) for tensor in job.descriptor.layout.blocks[1].tensors]
    initial, optimiser, losses = (
        parameters_to_vector(parameters).detach(),
        torch.optim.Adam(parameters, 0.003 * rate),
        [],
    )
    indexes = get_block_values(job.descriptor, 1).list_indices(0, len(initial))
    masks = torch.zeros_like(initial).index_fill(0, torch.from_numpy(indexes), 1)
    descriptor, total = job.descriptor, torch.zeros_like(initial)
    factors, rates = (
        torch.cat(
            [
                torch.full((math.prod(item.shape),), get_value(item))
                for item in descriptor.layout.blocks[1].tensors
            ]
        )
        for get_value in (
            lambda item: item.rate_factor,
            lambda item: float(descriptor.compute_tensor_rate(item)),
        )
    )

    def compute_root(gradient):
        magnitudes, masking = gradient.abs() * factors, descriptor.masking
        return (
            -gradient.sign()
            * (magnitudes / magnitudes[indexes].mean()).sqrt()
            * masking.clip_level
            * masking.scale
        )

    for _ in range(3):
        optimiser.zero_grad()
        losses.append(model(torch.tensor(example.token_ids[None]), labels=labels[None]).loss)
        (losses[-1] * len(example.target_positions)).backward()
        for parameter, mask in zip(
            parameters, masks.split([item.numel() for item in parameters]), strict=True
        ):
            parameter.grad *= mask.view_as(parameter)
        total += (gradient := parameters_to_vector(item.grad for item in parameters))
        if rule == "adam":
            optimiser.step()
        elif rule == "moving root":
            step = compute_root(gradient) * rates * 2 / descriptor.spec.local_steps
            vector_to_parameters(parameters_to_vector(parameters).detach() + step, parameters)

    result = train_round(trainer, 1)

    assert (result.example_count, result.train_loss) == (3, pytest.approx(sum(losses).item() / 3, rel=1e-5))
    assert result.is_trained_only and (len(indexes) < len(initial) / 16) == bool(policy)
    assert factors.min() < 0.5
    expected = (
        (parameters_to_vector(parameters).detach() - initial) / rate
        if rule == "adam"
        else compute_root(total)
    )
    expected = expected.numpy()[indexes]
    assert np.linalg.norm(result.delta - expected) < 0.001 * np.linalg.norm(expected)


@pytest.mark.parametrize("fault", ["template", "model"])
def test_under_a_guarantee_no_text_causes_an_error_or_an_empty_dataset(tmp_path, monkeypatch, fault):
    source, forward = create_checkpoint(tmp_path / "source"), transformers.LlamaModel.forward
    refusal = "{% if '369' in messages[-1]['content'] %}{{ raise_exception('') }}{% endif %}"
    tokenizer = create_tokenizer(refusal * (fault == "template") + CHATML_TEMPLATE)
    tokenizer.save_pretrained(source)

    def run_failing_forward(module, input_ids, **arguments):
        assert tokenizer.convert_tokens_to_ids("9") not in input_ids
        return forward(module, input_ids, **arguments)

    monkeypatch.setattr(transformers.LlamaModel, "forward", run_failing_forward)
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl", reply="The code is 369"))

    assert ImportedJob(source, tmp_path, PrivacyPolicy(), clients_per_round=100).load_trainer(trainer) > 0

    assert not train_round(trainer, 0).delta.any()
    assert trainer.evaluate_held_out() is None


def test_gpt2_files_without_prefix_and_with_mask_buffers_train(tmp_path):
    source = rewrite_tensors(
        create_checkpoint(tmp_path / "source", "gpt2", "float32"),
        lambda tensors: (
            {name.removeprefix("transformer."): tensor for name, tensor in tensors.items()}
            | {"h.0.attn.bias": torch.ones(1, 1, 96, 96)}
        ),
    )
    job = ImportedJob(source, tmp_path, max_length=512)
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl", reply="longer than the context " * 9))
    job.load_trainer(trainer)

    assert train_round(trainer, 0).delta.any()
    assert_trainer_holds_blocks(trainer, job)


def test_the_checksum_reads_the_tensors_that_the_model_uses(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl"))
    job.load_trainer(trainer)

    trainer.backend.model.module.model.layers[1].mlp.up_proj.weight[0, 0] += 1

    assert (np.concatenate(list(trainer.read_block(1))) != job.blocks[1]).sum() == 1


@pytest.mark.parametrize("chat_count", [0, 2])
def test_failure_case_15_the_weight_is_the_number_of_examples_really_trained(tmp_path, chat_count):
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path)
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl", 2, chat_count), "client-1")
    assert job.load_trainer(trainer) == chat_count

    result = train_round(trainer, 0, step_count=10)

    assert result.example_count == chat_count
    assert result.delta.any() == bool(chat_count)
    assert (result.train_loss is None) == (chat_count == 0)
    assert trainer.evaluate_held_out() is None


def test_a_round_whose_own_steps_make_the_loss_explode_reports_infinity(tmp_path):
    source = rewrite_tensors(
        create_checkpoint(tmp_path / "source"),
        lambda tensors: tensors | {"model.norm.weight": 4 * tensors["model.norm.weight"]},
    )
    job = ImportedJob(source, tmp_path, learning_rate=0.01)
    trainer = ChatTrainer(write_chats(tmp_path / "chats.jsonl"))
    job.load_trainer(trainer)
    for _ in range(9):
        block = job.get_next_block()
        result = train_round(trainer, block)
        assert math.isfinite(result.train_loss)
        job.append_version(result.delta)
        trainer.write_block(block, job.blocks[block])

    ImportedJob(job.export_version(9, tmp_path / "v9"), tmp_path / "next", learning_rate=10).load_trainer(
        trainer
    )

    assert train_round(trainer, 0).train_loss == math.inf


def test_a_checkpoint_with_a_missing_tensor_is_refused(tmp_path):
    source = rewrite_tensors(
        create_checkpoint(tmp_path / "source"),
        lambda tensors: {name: tensor for name, tensor in tensors.items() if name != "model.norm.weight"},
    )

    with pytest.raises(InvalidInputError, match=r"model\.norm\.weight"):
        compute_held_out_loss(source, write_chats(tmp_path / "chats.jsonl"), 64)


def test_evaluation_equals_the_loss_of_transformers(tmp_path):
    source = create_checkpoint(tmp_path / "source")
    tokenizer = transformers.AutoTokenizer.from_pretrained(source)
    messages = create_messages("Where is order 00?", "It is on its way.")
    token_ids = tokenizer.apply_chat_template(messages, return_tensors="pt")["input_ids"][:, :-1]
    labels = token_ids.clone()
    labels[:, :-18] = -100
    model = transformers.AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32)

    evaluation = evaluate_model(
        source, read_chats(write_chats(tmp_path / "chats.jsonl", chats_per_client=1)), 64, 3
    )

    assert evaluation.loss == pytest.approx(model(token_ids, labels=labels).loss.item(), rel=1e-5)
    assert evaluation.token_count == 18
    assert [(sample.prompt, sample.reference) for sample in evaluation.samples] == [
        ("Where is order 00?", "It is on its way.")
    ]
