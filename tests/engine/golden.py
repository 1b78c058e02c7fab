"""A random model with every tensor type and role, and its float32 gradient from Transformers.

`Golden.write_file` writes both for the C++ test program. engine/tests/golden.cpp reads them.
"""

import dataclasses
import itertools

import gguf
import numpy as np
import torch
import transformers
from fedlap_engine import Config, Model, Tensor, TensorType

from fedlap.model.gguf.values import interleave_rows
from fedlap.training.engine.architecture import list_slots

HEAD_SIZE = 128
# The feed-forward and output matrices have more than one slab, and the last ends inside a strip.
CONFIG = Config(
    2, 256, 1280, 2, 1, 1100, 1e-6, list(1e4 ** -np.linspace(0, 1, HEAD_SIZE // 2, endpoint=False))
)
# The offsets of the float16 factors in a block. The gguf library cannot quantise to these types.
K_FACTOR_OFFSETS = {TensorType.Q4_K: [0, 2], TensorType.Q5_K: [0, 2], TensorType.Q6_K: [208]}
K_FACTORS = {TensorType.Q4_K: [2e-4, 15e-4], TensorType.Q5_K: [1e-4, 15e-4], TensorType.Q6_K: [4e-5]}


def create_stored_rows(tensor_type, shape, generator):
    """Return the bytes of random rows, and their values."""
    gguf_type = gguf.GGMLQuantizationType(tensor_type)
    if tensor_type in K_FACTORS:
        block_values, block_bytes = gguf.GGML_QUANT_SIZES[gguf_type]
        blocks = generator.integers(
            256, size=(shape[0] * shape[1] // block_values, block_bytes), dtype=np.uint8
        )
        blocks.view(np.float16)[:, np.array(K_FACTOR_OFFSETS[tensor_type]) // 2] = K_FACTORS[tensor_type]
        rows = blocks.reshape(shape[0], -1)
    else:
        values = generator.normal(0, 0.05, shape) if shape[0] > 1 else generator.normal(0.7, 0.2, shape)
        rows = gguf.quantize(values.astype(np.float32), gguf_type).view(np.uint8)
    return rows, gguf.dequantize(rows, gguf_type).copy()


def create_examples(generator):
    """Return examples with a shared prefix, a duplicate, a mere prefix, and one that shares nothing."""
    tokens = generator.integers(CONFIG.vocabulary_size, size=70)
    tokens[-1] = CONFIG.vocabulary_size - 1
    branch = np.concatenate([tokens[:37], generator.integers(CONFIG.vocabulary_size, size=6)])
    return [
        (tokens, np.arange(50, 70)),
        (branch, np.array([3, 38, 39, 42])),
        (tokens[:9], np.arange(1, 9)),
        (tokens[::-1][:7], np.array([2, 4])),
        (branch, np.array([38, 41])),
    ]


class Golden:
    """Layer 0 is trained. Its stored values, its overlay and its trained values all differ."""

    def __init__(self):
        self._generator = np.random.default_rng(0)
        self.examples = create_examples(self._generator)
        self.tensors, self.stored_values, values = {}, {}, []
        reference = self._create_reference()
        slots = list_slots("qwen2", CONFIG.layer_count) | list_slots("qwen3", CONFIG.layer_count)
        matrix_types = itertools.cycle(TensorType)
        for name, slot in slots.items():
            weights = np.atleast_2d(reference.get_parameter(name).detach().numpy())
            tensor_type = next(matrix_types) if len(weights) > 1 else TensorType.F32
            tensor = self._fill_tensor(weights, tensor_type, is_interleaved=name.endswith("q_proj.weight"))
            self.stored_values[slot] = weights.copy()
            if name.startswith("model.layers.0."):
                runs = self._choose_runs(weights)
                tensor = dataclasses.replace(tensor, trained_runs=runs, trained_offset=sum(map(len, values)))
                weights.reshape(-1, 64)[runs] *= 1.5
                values.append(weights.reshape(-1, 64)[runs].reshape(-1))
            self.tensors[slot] = tensor
        self.values, self.losses = np.concatenate(values), []
        for token_ids, positions in self.examples:
            logits = reference(torch.tensor(token_ids.copy())[None]).logits[0, positions - 1]
            loss = torch.nn.functional.cross_entropy(
                logits, torch.tensor(token_ids[positions]), reduction="sum"
            )
            loss.backward()
            self.losses.append(loss.item())
        self.gradient = np.concatenate(
            [
                reference.get_parameter(name).grad.numpy().reshape(-1, 64)[runs].reshape(-1)
                for name, slot in slots.items()
                if (runs := self.tensors[slot].trained_runs) is not None
            ]
        )

    def _create_reference(self):
        config = transformers.Qwen3Config(
            num_hidden_layers=CONFIG.layer_count,
            hidden_size=CONFIG.hidden_size,
            intermediate_size=CONFIG.intermediate_size,
            num_attention_heads=CONFIG.head_count,
            num_key_value_heads=CONFIG.key_head_count,
            head_dim=HEAD_SIZE,
            vocab_size=CONFIG.vocabulary_size,
            attention_bias=True,
        )
        return transformers.AutoModelForCausalLM.from_config(config, dtype=torch.float32)

    def _choose_runs(self, weights):
        run_count = weights.size // 64
        return np.sort(self._generator.choice(run_count, max(run_count // 8, 1), replace=False)).astype(
            np.uint32
        )

    def _fill_tensor(self, weights, tensor_type, is_interleaved):
        rows, weights[:] = create_stored_rows(tensor_type, weights.shape, self._generator)
        runs = self._choose_runs(weights)
        overlay = torch.tensor(weights.reshape(-1, 64)[runs] * -1.2).bfloat16()
        weights.reshape(-1, 64)[runs] = overlay.float().numpy()
        base = interleave_rows(rows, HEAD_SIZE * is_interleaved)
        return Tensor(
            *weights.shape, tensor_type, base, is_interleaved, runs, overlay.view(torch.uint16).numpy()
        )

    def create_model(self, kernel_name=None):
        model = Model(CONFIG, kernel_name)
        for slot, tensor in self.tensors.items():
            model.set_tensor(*slot, tensor)
        return model

    def write_file(self, path):
        """Write arrays, each after its size in bytes."""
        arrays = [np.int64([*dataclasses.astuple(CONFIG)[:6], len(self.tensors), len(self.examples)])]
        arrays += [np.float32([CONFIG.norm_epsilon]), np.float32(CONFIG.rope_frequencies)]
        for slot, tensor in self.tensors.items():
            shape = (tensor.row_count, tensor.column_count)
            trained_runs = np.uint32([]) if tensor.trained_runs is None else tensor.trained_runs
            arrays.append(
                np.int64([*slot, *shape, tensor.type, tensor.is_interleaved, tensor.trained_offset])
            )
            arrays += [tensor.base, tensor.overlay_runs, tensor.overlay, trained_runs]
        arrays += [np.int32(array) for example in self.examples for array in example]
        arrays += [self.values, np.float64(self.losses), self.gradient]
        with open(path, "wb") as file:
            file.writelines(array.nbytes.to_bytes(8, "little") + array.tobytes() for array in arrays)
