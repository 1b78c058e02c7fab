"""From a seal attempt to the durable local blobs of the next version."""

import asyncio
import zlib
from collections.abc import Coroutine, Iterable
from dataclasses import dataclass

from msgspec.structs import replace

from fedlap.codec.stripes import get_block_values
from fedlap.coordinator.commit.means import RoundMean
from fedlap.coordinator.commit.source import SourceReader
from fedlap.coordinator.commit.version_builder import BuiltRange, RevisionWriter, SourceRange
from fedlap.coordinator.state.local_blobs import LocalBlobs
from fedlap.coordinator.state.service_state import JobRecord
from fedlap.failpoints import reach_step
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.manifest import Change, Contribution, ContributorList, Manifest, ManifestChain
from fedlap.protocol.statistics import RoundStatistics
from fedlap.runtime.tasks import run_all


@dataclass(frozen=True)
class PreparedVersion:
    manifest_bytes: bytes
    manifest_digest: str
    manifest: Manifest
    contributions: tuple[Contribution, ...]
    statistics: RoundStatistics


def encode_contributors(chain: ManifestChain, contributions: Iterable[Contribution]) -> bytes:
    """Return the contributor list of the version after `chain.latest_version`."""
    round_number = chain.latest_version + 1
    return encode_message(
        ContributorList(
            job_id=chain.descriptor.job_id,
            round=round_number,
            base=chain.digests[chain.descriptor.get_base_version(round_number)],
            contributions=tuple(sorted(contributions, key=lambda contribution: contribution.client_id)),
        )
    )


async def prepare_evaluation(blobs: LocalBlobs, chain: ManifestChain, mean: RoundMean) -> PreparedVersion:
    """The manifest that ends an evaluation job changes no block."""
    manifest = replace(
        chain.manifests[-1],
        version=chain.latest_version + 1,
        parent=chain.head_digest,
        contributors=await blobs.write_blob(compress_contributors(chain, mean.contributions)),
    )
    digest = await blobs.write_blob(manifest_bytes := encode_message(manifest))
    return PreparedVersion(manifest_bytes, digest, manifest, mean.contributions, mean.statistics)


def compress_contributors(chain: ManifestChain, contributions: Iterable[Contribution]) -> bytes:
    """Return the list that the history keeps. Only the release needs the envelopes' digests."""
    items = (replace(item, envelope_digest=None) for item in contributions)
    return zlib.compress(encode_contributors(chain, items))


class VersionPreparer:
    """Prepares the version after `chain.latest_version`. Nothing is visible until a record names it."""

    def __init__(self, blobs: LocalBlobs, chain: ManifestChain, job: JobRecord) -> None:
        self._blobs = blobs
        self._chain = chain
        self._job = job
        self._round_number = chain.latest_version + 1
        self._block = chain.descriptor.get_block(self._round_number)
        self._trained = get_block_values(chain.descriptor, self._block)

    async def prepare_version(self, seal: Coroutine[None, None, RoundMean]) -> PreparedVersion:
        initial_digest, master_digest = (
            self._chain.manifests[0].blocks[self._block],
            self._job.masters.get(self._block),
        )
        source = SourceReader(self._blobs.store, self._trained, initial_digest, master_digest)
        # This also brings the source from the disk into the page cache while the seal runs.
        _, mean = await run_all(run_all(*map(self._blobs.ensure_blob, source.digests)), seal)
        with source, RevisionWriter(self._blobs.store, self._chain) as writer:
            contributors, _ = await run_all(
                asyncio.to_thread(compress_contributors, self._chain, mean.contributions),
                self._write_ranges(source, mean, writer),
            )
            change = Change(
                block=self._block,
                patch=writer.patch.digest,
                patch_size_bytes=writer.patch.size_bytes,
                master=writer.master.digest,
                contributors=compute_digest(contributors),
                snapshot=writer.snapshot.digest if writer.snapshot else None,
            )
            manifest_bytes = encode_message(manifest := self._create_manifest(change, writer.block_digest))
            # All at once, so that the commit waits for the fsyncs of only one blob.
            manifest_digest, *_ = await asyncio.gather(
                *map(self._blobs.write_blob, (manifest_bytes, contributors)),
                *map(self._blobs.finish_blob, filter(None, (writer.master, writer.patch, writer.snapshot))),
            )
        await reach_step("commit.blobs_written")
        return PreparedVersion(manifest_bytes, manifest_digest, manifest, mean.contributions, mean.statistics)

    def _create_manifest(self, change: Change, block_digest: str) -> Manifest:
        block_digests = list(self._chain.manifests[-1].blocks)
        block_digests[self._block] = block_digest
        return Manifest(
            job_id=self._job.job_id,
            version=self._round_number,
            parent=self._chain.head_digest,
            blocks=tuple(block_digests),
            change=change,
        )

    async def _write_ranges(self, source: SourceReader, mean: RoundMean, writer: RevisionWriter) -> None:
        """Read, compute, write and hash the ranges as a pipeline, with a bounded number in memory."""
        parameter_count = self._trained.parameter_count
        starts = range(0, parameter_count, mean.range_size)
        tasks: set[asyncio.Task[BuiltRange]] = set()
        queue: asyncio.Queue[asyncio.Task[BuiltRange]] = asyncio.Queue()
        slots = asyncio.Semaphore(mean.window_size + 1)

        async def build_range(part: SourceRange) -> BuiltRange:
            range_mean = await mean.compute_range(*map(self._trained.count_before, (part.start, part.stop)))
            return await asyncio.to_thread(writer.build_range, part, range_mean)

        async def read_ranges() -> None:
            for start in starts:
                await slots.acquire()
                stop = min(start + mean.range_size, parameter_count)
                part = await asyncio.to_thread(source.read_range, start, stop)
                tasks.add(task := asyncio.create_task(build_range(part)))
                queue.put_nowait(task)

        async def append_ranges() -> None:
            for _ in starts:
                built = await (task := await queue.get())
                tasks.remove(task)
                await asyncio.gather(
                    asyncio.to_thread(writer.append_range, built), asyncio.to_thread(writer.hash_range, built)
                )
                slots.release()

        try:
            await run_all(read_ranges(), append_ranges())
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
