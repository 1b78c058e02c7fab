"""Reads a check-in at an aggregator or a coordinator, and refuses a client of another format."""

import msgspec
from aiohttp import web

from fedlap.protocol.device_messages import CheckIn
from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import ConflictError
from fedlap.protocol.job import FORMAT_VERSION
from fedlap.transport.server import read_body

_MAX_CHECK_IN_SIZE_BYTES = 8192


class CheckInFormat(msgspec.Struct):
    format_version: int | None = None


async def read_check_in(request: web.Request) -> CheckIn:
    """Raise ConflictError for another format, whatever its other fields are."""
    body = await read_body(request, _MAX_CHECK_IN_SIZE_BYTES)
    if (version := decode_message(body, CheckInFormat).format_version) != FORMAT_VERSION:
        outdated_side = "servers" if version and version > FORMAT_VERSION else "client"
        raise ConflictError(
            f"the service needs check-ins with format_version {FORMAT_VERSION}, and this client sent "
            f"{'none' if version is None else version}: upgrade the {outdated_side}"
        )
    return decode_message(body, CheckIn)
