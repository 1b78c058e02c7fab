"""The operator's library, on which the `fedlap` command is built. docs/operations-api.md describes it.

__init__.pyi lists the public names. Each is imported on first use, so that a node or a command loads only
the code that it runs.
"""

import inspect
from typing import Any

import lazy_loader

from fedlap.operations.os_errors import wrap_os_errors

_load_attribute, __dir__, __all__ = lazy_loader.attach_stub(__name__, __file__)


def __getattr__(name: str) -> Any:
    value = _load_attribute(name)
    globals()[name] = wrap_os_errors(value) if inspect.isfunction(value) else value
    return globals()[name]
