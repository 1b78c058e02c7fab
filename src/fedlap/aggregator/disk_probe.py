"""Notices a disk that hangs or takes no writes, also while no upload arrives."""

import asyncio
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

_INTERVAL_SECONDS = 2.0
_MAX_STALL_SECONDS = 6.0


class DiskProbe:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.problem: str | None = None
        self.is_hung = False

    async def run(self) -> None:
        # A thread of its own, so that a busy pool is not taken for a hung disk.
        executor = ThreadPoolExecutor(1, "disk-probe")
        try:
            while True:
                await asyncio.sleep(_INTERVAL_SECONDS)
                await self._probe_disk(executor)
        finally:
            executor.shutdown(wait=False)

    async def _probe_disk(self, executor: ThreadPoolExecutor) -> None:
        """Count intervals, so that a pause of the process does not count as a stall."""
        write = asyncio.get_running_loop().run_in_executor(executor, self._write_file)
        stall_seconds = 0.0
        while not (await asyncio.wait([write], timeout=_INTERVAL_SECONDS))[0]:
            if (stall_seconds := stall_seconds + _INTERVAL_SECONDS) >= _MAX_STALL_SECONDS:
                self.is_hung = True
                self.problem = f"a write to its disk has hung for {stall_seconds:.0f} s"
        self.problem, self.is_hung = write.result(), False

    def _write_file(self) -> str | None:
        """Write as the spool does. An fsync would wait for the uploads' dirty pages."""
        try:
            with tempfile.TemporaryFile(buffering=0, dir=self._directory) as file:
                file.write(b"\n")
        except OSError as error:
            return f"its disk takes no writes: {error.strerror}"
        return None
