"""Transfer of every host's records to the first host, the collector, while they are written.

The collector appends the bytes that it receives to files of the same name, and answers with the run's stage.
"""

import asyncio
import contextlib
import hmac
import logging
import re
import secrets
import ssl
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Literal

import aiohttp
import msgspec
from aiohttp import web

from fedlap.operations.cluster.addresses import is_loopback_host
from fedlap.operations.cluster.provisioning import load_authority
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError, UnavailableError
from fedlap.security.certificates import issue_certificate
from fedlap.simulation.history_files import FILE_SUFFIX, HistoryFollower
from fedlap.simulation.results import HOST_FILE_PREFIX, HostFinished, HostReady
from fedlap.simulation.run_directory import RunDirectory
from fedlap.simulation.scenario.plan import RunPlan
from fedlap.storage.durable import SECRET_FILE_MODE, write_file_durably
from fedlap.transport.http_client import HttpClient, create_client_context
from fedlap.transport.middleware import create_error_response

logger = logging.getLogger(__name__)

COLLECTOR_PORT = 7399
_RECORDS_PATH = "/simulation/v1/hosts/{host_index}/records/{name}"
_NAME_PATTERN = re.compile(r"[a-z0-9-]{1,64}" + re.escape(FILE_SUFFIX))
_MAX_REQUEST_BYTES = 4 * 2**20
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=60.0)
# A runner records its resource use twice a second, so a host that sends nothing for this long is lost.
_LOST_HOST_SECONDS = 120.0

RunStage = Literal["starting", "ready", "phones_finished"]


class _Receipt(msgspec.Struct, frozen=True):
    size_bytes: int
    """The size of the collector's copy, at which the sender continues."""
    stage: RunStage


def create_collector_credentials(run: RunDirectory, address: str) -> None:
    authority_key = load_authority(run.cluster_directory).rings["certificate"].active_key
    certificate = issue_certificate(authority_key, "collector", [address])
    files = {
        _get_key_path(run): certificate.private + certificate.public,
        _get_token_path(run): secrets.token_hex(),
    }
    for path, text in files.items():
        write_file_durably(path, text.encode(), mode=SECRET_FILE_MODE)


def _get_key_path(run: RunDirectory) -> Path:
    return run.cluster_directory / "collector.pem"


def _get_token_path(run: RunDirectory) -> Path:
    return run.cluster_directory / "collector.token"


class RecordCollector:
    def __init__(self, run: RunDirectory, plan: RunPlan) -> None:
        self._run, self._plan = run, plan
        self._authorization = f"Bearer {_get_token_path(run).read_text()}".encode()
        self._follower = HistoryFollower(run.results_directory, HOST_FILE_PREFIX)
        self._ready_indices: set[int] = set()
        self._finished_indices: set[int] = set()
        self._contact_times: dict[int, float] = {}
        self._stage: RunStage = "starting"

    @contextlib.asynccontextmanager
    async def open_exchange(self) -> AsyncIterator[None]:
        """Listen, and on exit wait until every other host that has started has finished or is lost."""
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.load_cert_chain(_get_key_path(self._run))
        application = web.Application(client_max_size=_MAX_REQUEST_BYTES + 1)
        application.router.add_put(_RECORDS_PATH, self._append_records)
        runner = web.AppRunner(application, access_log=None)
        address = self._plan.host_addresses[0]
        listen_host = address if is_loopback_host(address) else "0.0.0.0"
        await runner.setup()
        try:
            await web.TCPSite(runner, listen_host, COLLECTOR_PORT, ssl_context=context).start()
            yield
            while not all(map(self._has_ended, self._contact_times)):
                await asyncio.sleep(0.1)
                await self.exchange_records()
        finally:
            await runner.cleanup()

    async def exchange_records(self) -> RunStage:
        for record in self._follower.iterate_new_records():
            if isinstance(record, HostReady):
                self._ready_indices.add(record.host_index)
            elif isinstance(record, HostFinished):
                self._finished_indices.add(record.host_index)
        if all(map(self._has_ended, set(self._plan.worker_host_indices))):
            self._stage = "phones_finished"
        elif len(self._ready_indices) == len(self._plan.host_addresses):
            self._stage = "ready"
        return self._stage

    def _has_ended(self, host_index: int) -> bool:
        idle_seconds = time.monotonic() - self._contact_times.get(host_index, time.monotonic())
        return host_index in self._finished_indices or idle_seconds > _LOST_HOST_SECONDS

    async def _append_records(self, request: web.Request) -> web.Response:
        authorization = request.headers.get("Authorization", "").encode(errors="replace")
        if not hmac.compare_digest(authorization, self._authorization):
            return create_error_response(UnauthenticatedError("the token is not that of this run"))
        host_indices = {str(index): index for index in range(1, len(self._plan.host_addresses))}
        name, host_index = request.match_info["name"], host_indices.get(request.match_info["host_index"])
        if host_index is None or not _NAME_PATTERN.fullmatch(name):
            return create_error_response(InvalidInputError("the path names no record file of a host"))
        data = await request.read()
        self._contact_times[host_index] = time.monotonic()
        with (self._run.results_directory / name).open("ab") as file:
            if request.query.get("offset") == str(file.tell()):
                file.write(data)
            return web.Response(body=encode_message(_Receipt(file.tell(), self._stage)))


class RecordSender:
    def __init__(self, run: RunDirectory, plan: RunPlan, host_index: int) -> None:
        self._directory, self._host_index = run.results_directory, host_index
        self._url = f"https://{plan.host_addresses[0]}:{COLLECTOR_PORT}"
        context = create_client_context(load_authority(run.cluster_directory).ca_certificate)
        self._http = HttpClient(context, _get_token_path(run).read_text(), uses_proxy=False)
        self._offsets: dict[Path, int] = {}
        self._stage: RunStage = "starting"

    @contextlib.asynccontextmanager
    async def open_exchange(self) -> AsyncIterator[None]:
        """On exit, send the remaining records."""
        async with self._http:
            yield
            deadline = time.monotonic() + _LOST_HOST_SECONDS
            while not await self._send_files():
                if time.monotonic() > deadline:
                    raise UnavailableError(
                        f"the collector at {self._url} does not answer; copy {self._directory} to it"
                    )
                await asyncio.sleep(1)

    async def exchange_records(self) -> RunStage:
        await self._send_files()
        return self._stage

    async def _send_files(self) -> bool:
        """Return whether the collector has every byte. The runner's file, with HostFinished, goes last."""
        paths = self._directory.glob(f"*{FILE_SUFFIX}")
        try:
            for path in sorted(paths, key=lambda path: path.name.startswith(HOST_FILE_PREFIX)):
                size_bytes = path.stat().st_size
                while (offset := self._offsets.get(path, 0)) < size_bytes:
                    await self._send_range(path, offset)
        except UnavailableError as error:
            logger.debug("the collector is not reachable: %s", error)
            return False
        return True

    async def _send_range(self, path: Path, offset: int) -> None:
        with path.open("rb") as file:
            file.seek(offset)
            data = file.read(_MAX_REQUEST_BYTES)
        url = self._url + _RECORDS_PATH.format(host_index=self._host_index, name=path.name)
        options = {"params": {"offset": offset}, "data": data, "timeout": _REQUEST_TIMEOUT}
        async with self._http.request("PUT", url, **options) as response:
            receipt = decode_message(await response.read(), _Receipt)
        self._offsets[path], self._stage = receipt.size_bytes, receipt.stage
