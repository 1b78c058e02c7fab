"""Keeps an aggregator's FleetSample across restarts. Without it, clients count again once they check in."""

import asyncio
import logging
import time
from pathlib import Path

from msgspec.structs import replace

from fedlap.aggregation.fleet.fleet_sample import FleetSample
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.fleet_messages import FleetSnapshot
from fedlap.storage.durable import SECRET_FILE_MODE, write_file_durably

FILE_NAME = "fleet_sample.json"
_SAVE_INTERVAL_SECONDS = 30.0

logger = logging.getLogger(__name__)


class SampleFile:
    def __init__(self, data_directory: Path) -> None:
        """This call blocks."""
        self.sample = FleetSample()
        self._path = data_directory / FILE_NAME
        try:
            snapshot = decode_message(self._path.read_bytes(), FleetSnapshot)
            age_seconds = max(time.time() - (snapshot.saved_unix_seconds or self._path.stat().st_mtime), 0.0)
            self.sample.merge_snapshot(snapshot, time.monotonic() - age_seconds)
        except FileNotFoundError:
            pass
        except (InvalidInputError, OSError) as error:
            logger.warning("%s is unreadable, and is replaced: %s", self._path, error)

    async def save_continuously(self) -> None:
        """Also save when cancelled."""
        while True:
            try:
                await asyncio.sleep(_SAVE_INTERVAL_SECONDS)
            finally:
                await asyncio.to_thread(self._write_file, self.sample.create_snapshot(time.monotonic()))

    def _write_file(self, snapshot: FleetSnapshot) -> None:
        snapshot = replace(snapshot, saved_unix_seconds=time.time())
        try:
            write_file_durably(self._path, encode_message(snapshot), mode=SECRET_FILE_MODE)
        except OSError as error:
            logger.warning("%s is not saved: %s", self._path, error)
