"""A model of the engine, over NumPy arrays and open files."""

import ctypes
import dataclasses
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from fedlap_engine.library import (
    CancellationCallback,
    ConfigStruct,
    ExampleStruct,
    InvalidArgumentError,
    OptionsStruct,
    Role,
    RunsStruct,
    SourceStruct,
    TensorStruct,
    TensorType,
    TrainingStruct,
    check_status,
    library,
)


@dataclass(frozen=True)
class Config:
    layer_count: int
    hidden_size: int
    intermediate_size: int
    head_count: int
    key_head_count: int
    vocabulary_size: int
    norm_epsilon: float
    rope_frequencies: Sequence[float]
    """One for each two features of a head."""


class OpenFile(Protocol):
    def fileno(self) -> int: ...


@dataclass(frozen=True)
class FileRange:
    file: OpenFile
    offset: int
    size_bytes: int


Source = FileRange | NDArray[Any]


@dataclass(frozen=True)
class Tensor:
    row_count: int
    column_count: int
    type: TensorType
    base: Source
    is_interleaved: bool = False
    overlay_runs: NDArray[np.uint32] | None = None
    overlay: Source | None = None
    overlay_type: TensorType = TensorType.BF16
    trained_runs: NDArray[np.uint32] | None = None
    trained_offset: int = 0


@dataclass(frozen=True)
class Training:
    layer: int
    values: NDArray[np.float32]
    gradient: NDArray[np.float32]


@dataclass(frozen=True)
class Options:
    thread_count: int = 1
    memory_bytes: int = 2**62
    is_cancelled: Callable[[], bool] = lambda: False


def _get_address(array: NDArray[Any], dtype: type[np.generic]) -> int:
    if array.dtype != dtype or not (array.flags.c_contiguous and array.flags.aligned):
        raise InvalidArgumentError(
            f"expected a contiguous array of {dtype.__name__}; got {array.dtype} with strides {array.strides}"
        )
    return array.ctypes.data


def _convert_source(source: Source | None) -> SourceStruct:
    if source is None:
        return SourceStruct()
    if isinstance(source, FileRange):
        return SourceStruct(None, source.file.fileno(), source.offset, source.size_bytes)
    return SourceStruct(_get_address(source, source.dtype.type), size_bytes=source.nbytes)


def _convert_runs(runs: NDArray[np.uint32] | None) -> RunsStruct:
    return RunsStruct() if runs is None else RunsStruct(_get_address(runs, np.uint32), runs.size)


def _convert_training(training: Training) -> TrainingStruct:
    values, gradient = training.values, training.gradient
    if gradient.size != values.size or not gradient.flags.writeable:
        raise InvalidArgumentError(
            f"gradient must be writeable and have {values.size} values; got {gradient.size}"
        )
    return TrainingStruct(
        training.layer, _get_address(values, np.float32), _get_address(gradient, np.float32), values.size
    )


class Model:
    """Threads may share it, but nothing may use a tensor while it is set."""

    def __init__(self, config: Config, kernel_name: str | None = None) -> None:
        fields = dataclasses.asdict(config)
        frequencies = fields.pop("rope_frequencies")
        structure = ConfigStruct(
            **fields,
            head_size=2 * len(frequencies),
            rope_frequencies=(ctypes.c_float * len(frequencies))(*frequencies),
            kernel_name=kernel_name.encode() if kernel_name else None,
        )
        self._handle = ctypes.c_void_p()
        check_status(library.fedlap_create_model(structure, self._handle))
        # At exit, a daemon thread may still be in a call.
        weakref.finalize(self, library.fedlap_destroy_model, self._handle).atexit = False
        self._tensors: dict[tuple[int, Role], Tensor] = {}
        """The engine borrows their files and arrays."""

    def set_tensor(self, layer: int, role: Role, tensor: Tensor) -> None:
        """Read `tensor` once. A later read that finds other bytes raises IntegrityError."""
        structure = TensorStruct(
            tensor.row_count,
            tensor.column_count,
            tensor.type,
            tensor.is_interleaved,
            _convert_source(tensor.base),
            _convert_runs(tensor.overlay_runs),
            _convert_source(tensor.overlay),
            tensor.overlay_type,
            _convert_runs(tensor.trained_runs),
            tensor.trained_offset,
        )
        check_status(library.fedlap_set_tensor(self._handle, layer, role, structure))
        self._tensors[layer, role] = tensor

    def get_tensor(self, layer: int, role: Role) -> Tensor:
        return self._tensors[layer, role]

    def read_rows(self, layer: int, role: Role, first_row: int, row_count: int) -> NDArray[np.uint16]:
        """Return the flat bit patterns of the rows, in the tensor's overlay_type."""
        bits = np.empty(row_count * self.get_tensor(layer, role).column_count, np.uint16)
        check_status(
            library.fedlap_read_rows(self._handle, layer, role, first_row, row_count, bits.ctypes.data)
        )
        return bits

    def verify_tensor(self, layer: int, role: Role) -> None:
        """Raise IntegrityError if its bytes have changed. This is faster than read_rows."""
        row_count = self.get_tensor(layer, role).row_count
        check_status(library.fedlap_read_rows(self._handle, layer, role, 0, row_count, None))

    def compute_losses(
        self,
        examples: Sequence[tuple[NDArray[np.integer], NDArray[np.integer]]],
        options: Options,
        training: Training | None = None,
    ) -> list[float]:
        """Return the summed loss of each pair of token ids and target positions, and add to the gradient."""
        arrays = [
            [np.clip(array, -1, 2**31 - 1, dtype=np.int64).astype(np.int32) for array in example]
            for example in examples
        ]
        structures = (ExampleStruct * len(arrays))(
            *(
                ExampleStruct(ids.ctypes.data, ids.size, targets.ctypes.data, targets.size)
                for ids, targets in arrays
            )
        )
        callback = CancellationCallback(lambda _: options.is_cancelled())
        losses = (ctypes.c_double * len(arrays))()
        status = library.fedlap_compute_losses(
            self._handle,
            structures,
            len(structures),
            training and _convert_training(training),
            OptionsStruct(options.thread_count, options.memory_bytes, callback),
            losses,
        )
        check_status(status)
        return list(losses)
