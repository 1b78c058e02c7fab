"""Proof that the shipped trainer trains a checkpoint whole: it loads it as a client does, and runs a step."""

import json
import logging
import math
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
import torch

from fedlap.model.assets import GENERATION_CONFIG_FILE_NAME
from fedlap.model.gguf.values import GgufValues
from fedlap.model.importer import Inspection
from fedlap.model.tensor_file import StoredTensor
from fedlap.protocol.errors import FedlapError, InvalidInputError, describe_error
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.storage.scratch import open_scratch_directory
from fedlap.training.chats.formats import Chat
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.compiled_template import TABLE_FILE_NAME
from fedlap.training.encoding.examples import Example
from fedlap.training.encoding.export_tokenizer import align_export_tokenizer
from fedlap.training.encoding.template_compiler import compile_template
from fedlap.training.encoding.tokenizer import require_same_tokens
from fedlap.training.pytorch.causal_model import (
    limit_max_length,
    list_eos_token_ids,
    load_encoder,
    read_generation_settings,
)
from fedlap.training.pytorch.sensitivity import measure_sensitivity
from fedlap.training.pytorch.stored_model import StoredModel, TensorData, map_tensors
from fedlap.training.pytorch.streaming.weights import StreamedWeight
from fedlap.training.pytorch.tensor_names import TensorNames, resolve_tensor_names
from fedlap.training.pytorch.threads import limit_threads_to_idle_cores
from fedlap.training.pytorch.working_copy import WorkingCopy

_TRIAL_LENGTH = 16
_SENSITIVITY_LENGTH = 64
# Both gradients are float32 sums in different orders.
_GRADIENT_TOLERANCE = 0.01
_MAX_COMPARED_VALUES = 2**24
# Recurrent layers have a second implementation for inputs of more than one chunk.
_BFLOAT16_TRIAL_LENGTH = 128
_TRIAL_CHAT = Chat(
    1, None, [{"role": "user", "content": "Hello"}, {"role": "assistant", "content": "Hi"}], [1]
)
_MAX_CONTEXT_LENGTH = 2**31

logger = logging.getLogger(__name__)


def inspect_model(assets: Mapping[str, bytes], tensors: Sequence[StoredTensor]) -> Inspection:
    """Return what to train and the assets to publish, or raise InvalidInputError with the cause."""
    limit_threads_to_idle_cores()
    with open_scratch_directory() as directory:
        for file_name, content in assets.items():
            (directory / file_name).write_bytes(content)
        names = resolve_tensor_names(directory, {tensor.name: tensor.shape for tensor in tensors})
        layers = _group_layer_tensors(names)
        encoder = load_encoder(directory, _TRIAL_LENGTH)
        require_same_tokens(directory, encoder.template.tokenizer)
        # The tokens of a GGUF file are those of llama.cpp, which loads its exports.
        is_gguf = any(isinstance(tensor.source, GgufValues) for tensor in tensors)
        if not is_gguf and (tokenizer_files := align_export_tokenizer(directory)):
            assets, encoder = {**assets, **tokenizer_files}, load_encoder(directory, _TRIAL_LENGTH)
        model = StoredModel(
            directory, torch.float32, mapped_tensors := map_tensors(tensors), must_use_all=True
        )
        try:
            example = _create_trial_example(model, encoder)
            working_copy = _run_trial(model, example, layers, mapped_tensors)
            _try_bfloat16(directory, example, mapped_tensors)
            matrix_sizes = {
                tensor.name: tensor.element_count
                for tensor in tensors
                if len(tensor.shape) > 1 and tensor.name in working_copy.tensor_starts
            }
            encoder.max_length = limit_max_length(model.module.config, _SENSITIVITY_LENGTH)
            sensitivity = measure_sensitivity(model, encoder, working_copy, matrix_sizes)
        except FedlapError:
            raise
        except Exception as error:  # A model can fail in any way.
            raise InvalidInputError(f"a trial training step failed: {describe_error(error)}") from error
        settings = read_generation_settings(directory)
        assets = {**assets, **_compile_template_asset(model, encoder, directory)}
    # Without the end-of-turn token that training teaches, generation from an export would never stop.
    eos_token_ids = list_eos_token_ids(settings)
    if new_ids := [token_id for token_id in encoder.template.stop_token_ids if token_id not in eos_token_ids]:
        settings |= {"eos_token_id": eos_token_ids + new_ids}
        settings.pop("_from_model_config", None)
        assets = {**assets, GENERATION_CONFIG_FILE_NAME: f"{json.dumps(settings, indent=2)}\n".encode()}
    return Inspection(frozenset(name for layer in layers.values() for name in layer), assets, *sensitivity)


def _compile_template_asset(model: StoredModel, encoder: ChatEncoder, directory: Path) -> dict[str, bytes]:
    row_count = len(model.module.get_input_embeddings().weight)
    context_length = limit_max_length(model.module.config, _MAX_CONTEXT_LENGTH)
    try:
        return {TABLE_FILE_NAME: compile_template(encoder, directory, row_count, context_length)}
    except InvalidInputError as error:
        logger.warning(
            "only clients with the extra [train] can train this model, "
            "because its chat template cannot be compiled: %s",
            error,
        )
        return {}


def _group_layer_tensors(names: TensorNames) -> dict[int, list[str]]:
    """Return the stored names of the parameters of each decoder layer."""
    for stored_name, name in sorted(names.converted.items()):
        if names.find_layer(name) is not None:
            raise InvalidInputError(
                f"Transformers converts tensor {stored_name} on loading, so it cannot be trained as stored; "
                "save the model with save_pretrained(directory, save_original_format=False)"
            )
    layers: dict[int, list[str]] = {}
    for name, parts in sorted(names.parts.items()):
        if (index := names.find_layer(name)) is not None:
            layers.setdefault(index, []).extend(parts)
    if not layers:
        raise InvalidInputError(f"the checkpoint has no tensor of the model's layers {names.layer_stack}")
    return layers


def _try_bfloat16(directory: Path, example: Example, tensors: Mapping[str, TensorData]) -> None:
    """Run a forward pass in the dtype of most clients, unless the blocks are float16."""
    if all(tensor.dtype != torch.float16 for tensor in tensors.values()):
        model = StoredModel(directory, torch.bfloat16, tensors)
        length = limit_max_length(model.module.config, _BFLOAT16_TRIAL_LENGTH)
        repeated = Example(np.resize(example.token_ids, length), example.target_positions)
        if not math.isfinite(model.compute_losses([repeated])[0]):
            raise InvalidInputError("a trial pass in bfloat16 gave no finite loss")


def _create_trial_example(model: StoredModel, encoder: ChatEncoder) -> Example:
    """Return an example whose targets are in its first half."""
    examples = list(encoder.encode_chats([_TRIAL_CHAT]))
    if not examples:
        raise InvalidInputError("; ".join(encoder.skipped_replies.list_causes()))
    token_ids = examples[-1].token_ids
    row_count = len(model.module.get_input_embeddings().weight)
    if (token_id := max(int(token_ids.max()), *encoder.template.stop_token_ids)) >= row_count:
        raise InvalidInputError(
            f"the tokenizer produces id {token_id}, but the model has {row_count} embeddings"
        )
    return Example(token_ids, np.arange(1, len(token_ids) // 2 + 1))


def _run_trial(
    model: StoredModel, example: Example, layers: dict[int, list[str]], tensors: Mapping[str, TensorData]
) -> WorkingCopy:
    """Compare a step on all layers, padded and with every layer recomputed, with a plain backward pass.

    Return the working copy, which samples all layers.
    """
    class_name = type(model.module).__name__
    element_counts = {name: math.prod(tensors[name].shape) for layer in layers.values() for name in layer}
    stripe_count = STRIPE_COUNT * _MAX_COMPARED_VALUES // sum(element_counts.values())
    working_copy = WorkingCopy(element_counts, min(max(stripe_count, 1), STRIPE_COUNT))
    _require_stored_values(model, tensors)
    expected_loss = _run_reference_pass(model, example, working_copy, layers)
    _require_stored_values(model, tensors)
    expected_gradient = working_copy.gradient.clone()
    if not (math.isfinite(expected_loss) and expected_gradient.isfinite().all() and expected_gradient.any()):
        raise InvalidInputError("a trial training step gave no finite loss and gradient")
    working_copy.gradient.zero_()
    model.add_stored_values(working_copy)
    prefix = Example(example.token_ids[: len(example.target_positions) + 1], example.target_positions)

    loss, prefix_loss = model.accumulate_gradients([example, prefix], working_copy, memory_factor=0)

    if not math.isclose(loss, prefix_loss, rel_tol=1e-4, abs_tol=1e-4):
        raise InvalidInputError(f"{class_name} is not causal: its predictions see later tokens")
    if not math.isclose(loss, expected_loss, rel_tol=1e-4, abs_tol=1e-4):
        raise InvalidInputError(
            f"the trial loss is {loss:.5g}, but {class_name} alone gives {expected_loss:.5g}"
        )
    errors = working_copy.gradient / 2 - expected_gradient
    # A gradient that is zero in theory, such as a key bias's, consists of rounding errors.
    min_error = 1e-4 * expected_gradient.norm()
    for name, count in element_counts.items():
        positions = working_copy.locate_range(name, 0, count)
        if (
            not errors[positions].norm()
            <= _GRADIENT_TOLERANCE * expected_gradient[positions].norm() + min_error
        ):
            raise InvalidInputError(
                f"the trial gradient of tensor {name} differs from that of {class_name} alone"
            )
    return working_copy


def _run_reference_pass(
    model: StoredModel, example: Example, working_copy: WorkingCopy, layers: dict[int, list[str]]
) -> float:
    """Return the summed loss of an ordinary call of the model, and add its gradient to `working_copy`."""
    stack, unused_layers = model.names.layer_stack, set(layers)
    for index in layers:
        layer = model.module.get_submodule(f"{stack}.{index}")
        layer.register_forward_hook(lambda *_, index=index: unused_layers.discard(index))
    parameters = {
        name: model.get_parameter(parts[0])
        for name, parts in model.names.parts.items()
        if parts[0] in working_copy.tensor_starts
    }
    for name in parameters:
        if other_names := (model.tied_names[name] - {name}) & model.names.parts.keys():
            raise InvalidInputError(
                f"the model ties {name} to {min(other_names)}, but the checkpoint stores both; "
                "save it with save_pretrained()"
            )
    token_ids = torch.from_numpy(example.token_ids)
    with model.collect_gradients(working_copy, parameters):
        logits = model.module(input_ids=token_ids[None, :-1], use_cache=False).logits[0]
        targets = example.target_positions
        loss = torch.nn.functional.cross_entropy(logits[targets - 1], token_ids[targets], reduction="sum")
        if unused_layers:
            raise InvalidInputError(f"text does not pass through {stack}.{min(unused_layers)}")
        loss.backward()
    return loss.item()


def _require_stored_values(model: StoredModel, tensors: Mapping[str, TensorData]) -> None:
    """Refuse a model that has changed a resident parameter. A streamed one refuses the operation itself."""
    for name, parts in model.names.parts.items():
        module_name, _, attribute = name.rpartition(".")
        parameter = getattr(model.module.get_submodule(module_name), attribute)
        if not isinstance(parameter, StreamedWeight):
            values = torch.cat([tensors[part].copy_values().flatten() for part in parts]).to(parameter.dtype)
            if not torch.allclose(parameter.flatten(), values, rtol=0, atol=0, equal_nan=True):
                raise InvalidInputError(f"the model changes its own tensor {parts[0]}")
