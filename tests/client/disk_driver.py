"""Drives a ClientMachine on the shipped DiskStore, whose files a test can damage."""

import asyncio
import contextlib
from unittest.mock import AsyncMock

from fedlap.client import events
from fedlap.client.executor import Executor
from fedlap.client.state import operations as ops
from fedlap.client.store.disk_store import DiskStore
from fedlap.protocol.encoding import compute_digest
from fedlap.protocol.errors import IntegrityError
from tests.client.machine import BLOCK_COUNT, Driver

_STORE_TYPES = (
    ops.LoadState | ops.SaveRecord | ops.OpenChain | ops.SaveJob | ops.DeleteBlobs | ops.DeleteCorruptBlobs
)
_REVISIONS = [b"block %d" % block for block in range(BLOCK_COUNT)] + [b"revision %d" % v for v in range(101)]
_REVISIONS_BY_DIGEST = {compute_digest(content): content for content in _REVISIONS}
OPEN_JOB_IDS = ("job", "second", "third", "fourth")


class DiskDriver(Driver):
    """The directory starts empty. Updates stay in memory."""

    def __init__(self, chain, directory, **options):
        super().__init__(chain, **options)
        self.directory, self.sequence = directory, 0
        self._runner, self._stack = asyncio.Runner(), contextlib.ExitStack()

    def __enter__(self):
        return self.start()

    def __exit__(self, *exception_info):
        self._stack.close()
        self._runner.close()

    def start(self):
        self._stack.close()
        self.store = self._stack.enter_context(DiskStore(self.directory))
        self._executor = Executor(None, self.store, AsyncMock(), None, None, None)
        self.blobs = self.store.get_blob_digests()
        return super().start()

    def complete(self, operation):
        self.running.remove(operation)
        try:
            ended = ops.Ended(operation, self._perform(operation))
        except (OSError, IntegrityError) as error:
            ended = ops.Ended(operation, error=error)
        self.blobs = self.store.get_blob_digests()
        self.feed(ended)

    def invite(self, chain, version, deadlines=None, open_job_ids=OPEN_JOB_IDS):
        """Answer the check-ins with which the client opens `chain` and reaches `version`."""
        self.chain = chain
        for _ in range(3):
            self.wake()
            self.sequence += 1
            self.announce(version, deadlines, position=(1, self.sequence), open_job_ids=open_job_ids)

    def list_installed_versions(self, job_id):
        versions, open_job_id = [], None
        for event in self.list_actions(events.JobOpened | events.VersionInstalled):
            if isinstance(event, events.JobOpened):
                open_job_id = event.job_id
            elif open_job_id == job_id:
                versions.append(event.version)
        return versions

    def _require_intact(self, *digests):
        if not all(self.store.blobs.verify_blob(digest) for digest in filter(None, digests)):
            raise IntegrityError(f"one of {digests} is corrupt")

    def _perform(self, operation):
        if isinstance(operation, _STORE_TYPES):
            return self._runner.run(self._executor.execute(operation))
        match operation:
            case ops.FetchBlob(download=download):
                self._require_intact(download.source_digest)
                self.store.add_blob([_REVISIONS_BY_DIGEST.get(download.digest, self.chain.descriptor_bytes)])
                return None
            case ops.LoadModel():
                self._require_intact(*operation.block_digests)
            case ops.WriteBlock():
                self._require_intact(operation.digest)
        return super()._perform(operation)
