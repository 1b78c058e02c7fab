"""The declarations of fedlap_engine.h for ctypes, which releases the GIL during each call."""

import ctypes
import enum
import itertools
from ctypes import POINTER, c_char_p, c_float, c_int32, c_int64, c_void_p
from pathlib import Path


class InvalidArgumentError(ValueError):
    """A shape, index or size is outside what the engine supports."""


class IntegrityError(Exception):
    """A tensor is unreadable, or has changed since it was set."""


class CancelledError(Exception):
    """Options.is_cancelled has ended the call."""


class TensorType(enum.IntEnum):
    F32 = 0
    F16 = 1
    Q4_0 = 2
    Q4_1 = 3
    Q5_0 = 6
    Q5_1 = 7
    Q8_0 = 8
    Q4_K = 12
    Q5_K = 13
    Q6_K = 14
    BF16 = 30


class Role(enum.IntEnum):
    QUERY = 0
    KEY = 1
    VALUE = 2
    ATTENTION_OUTPUT = 3
    GATE = 4
    UP = 5
    DOWN = 6
    ATTENTION_NORM = 7
    FEED_FORWARD_NORM = 8
    QUERY_BIAS = 9
    KEY_BIAS = 10
    VALUE_BIAS = 11
    QUERY_NORM = 12
    KEY_NORM = 13
    EMBEDDING = 14
    OUTPUT_NORM = 15
    OUTPUT = 16


CancellationCallback = ctypes.CFUNCTYPE(c_int32, c_void_p)


class ConfigStruct(ctypes.Structure):
    _fields_ = (
        ("layer_count", c_int64),
        ("hidden_size", c_int64),
        ("intermediate_size", c_int64),
        ("head_count", c_int64),
        ("key_head_count", c_int64),
        ("head_size", c_int64),
        ("vocabulary_size", c_int64),
        ("norm_epsilon", c_float),
        ("rope_frequencies", POINTER(c_float)),
        ("kernel_name", c_char_p),
        ("multiply", c_void_p),
    )


class SourceStruct(ctypes.Structure):
    _fields_ = (
        ("data", c_void_p),
        ("file_descriptor", c_int32),
        ("file_offset", c_int64),
        ("size_bytes", c_int64),
    )


class RunsStruct(ctypes.Structure):
    _fields_ = (("indexes", c_void_p), ("count", c_int64))


class TensorStruct(ctypes.Structure):
    _fields_ = (
        ("row_count", c_int64),
        ("column_count", c_int64),
        ("type", c_int32),
        ("is_interleaved", c_int32),
        ("base", SourceStruct),
        ("overlay_runs", RunsStruct),
        ("overlay", SourceStruct),
        ("overlay_type", c_int32),
        ("trained_runs", RunsStruct),
        ("trained_offset", c_int64),
    )


class ExampleStruct(ctypes.Structure):
    _fields_ = (
        ("token_ids", c_void_p),
        ("token_count", c_int64),
        ("target_positions", c_void_p),
        ("target_count", c_int64),
    )


class TrainingStruct(ctypes.Structure):
    _fields_ = (("layer", c_int64), ("values", c_void_p), ("gradient", c_void_p), ("value_count", c_int64))


class OptionsStruct(ctypes.Structure):
    _fields_ = (
        ("thread_count", c_int64),
        ("memory_bytes", c_int64),
        ("is_cancelled", CancellationCallback),
        ("context", c_void_p),
    )


library = ctypes.CDLL(str(Path(__file__).with_name("libfedlap_engine.so")))
library.fedlap_get_error.restype = library.fedlap_get_kernel_name.restype = c_char_p
library.fedlap_get_kernel_name.argtypes = (c_int64,)
library.fedlap_create_model.argtypes = (POINTER(ConfigStruct), POINTER(c_void_p))
library.fedlap_destroy_model.argtypes = (c_void_p,)
library.fedlap_set_tensor.argtypes = (c_void_p, c_int64, c_int32, POINTER(TensorStruct))
library.fedlap_read_rows.argtypes = (c_void_p, c_int64, c_int32, c_int64, c_int64, c_void_p)
library.fedlap_compute_losses.argtypes = (
    c_void_p,
    POINTER(ExampleStruct),
    c_int64,
    POINTER(TrainingStruct),
    POINTER(OptionsStruct),
    POINTER(ctypes.c_double),
)

_ERROR_TYPES = {1: InvalidArgumentError, 2: IntegrityError, 3: CancelledError, 4: MemoryError}


def check_status(status: int) -> None:
    if status:
        raise _ERROR_TYPES[status](library.fedlap_get_error().decode(errors="replace"))


def list_kernel_names() -> list[str]:
    """Return the kernels that this processor supports, fastest first."""
    names = map(library.fedlap_get_kernel_name, itertools.count())
    return [name.decode() for name in itertools.takewhile(bool, names)]
