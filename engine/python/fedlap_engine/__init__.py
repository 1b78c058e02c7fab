"""Python binding of fedlap's training engine. include/fedlap_engine.h documents the interface."""

from fedlap_engine.library import (
    CancelledError,
    IntegrityError,
    InvalidArgumentError,
    Role,
    TensorType,
    list_kernel_names,
)
from fedlap_engine.model import Config, FileRange, Model, Options, Source, Tensor, Training

__all__ = [
    "CancelledError",
    "Config",
    "FileRange",
    "IntegrityError",
    "InvalidArgumentError",
    "Model",
    "Options",
    "Role",
    "Source",
    "Tensor",
    "TensorType",
    "Training",
    "list_kernel_names",
]
