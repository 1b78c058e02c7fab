"""Makes every failure of a public function a FedlapError."""

import contextlib
import functools
import inspect
from collections.abc import Callable, Iterator
from typing import Any

from fedlap.protocol.errors import FedlapError, NotFoundError


class FileError(FedlapError, OSError):
    """The operating system has refused an operation on a local file."""

    code = "file"


class MissingFileError(NotFoundError, FileNotFoundError):
    """A local file does not exist."""


@contextlib.contextmanager
def convert_os_errors() -> Iterator[None]:
    try:
        yield
    except (FedlapError, TimeoutError):  # A timeout is the caller's own.
        raise
    except OSError as error:
        error_type = MissingFileError if isinstance(error, FileNotFoundError) else FileError
        raise error_type(str(error)) from error


def wrap_os_errors(function: Callable[..., Any]) -> Callable[..., Any]:
    if not inspect.iscoroutinefunction(function):
        return convert_os_errors()(function)

    @functools.wraps(function)
    async def call_function(*arguments: Any, **options: Any) -> Any:
        with convert_os_errors():
            return await function(*arguments, **options)

    return call_function
