"""Downloads of blobs from peers that outlive the requests which need them."""

import asyncio
import logging
from collections.abc import Collection

from fedlap.protocol.errors import IntegrityError, NotFoundError, UnavailableError
from fedlap.replication.environment import Disk, Membership, Network
from fedlap.replication.messages import VerifyBlob
from fedlap.replication.quorum import try_request

MAX_DOWNLOADS_PER_SOURCE = 6
"""As many as a commit adds, so that it needs one round trip."""
MAX_QUEUED_DOWNLOADS = 1024
"""Per call. A replica that recovers from an empty disk may lack hundreds of thousands of blobs."""
SOURCE_RETRY_SECONDS = 10.0
"""A failed source is asked first by one download per interval. Only a success clears its failure."""

logger = logging.getLogger(__name__)


class BlobFetcher:
    def __init__(self, membership: Membership, disk: Disk, network: Network) -> None:
        self._peer_ids = membership.peer_ids
        self._majority_count = membership.majority_count
        self._disk = disk
        self._network = network
        # Keyed by source too, so that downloads from a paused leader do not delay those from its successor.
        self._downloads: dict[tuple[str, str], asyncio.Task[bool]] = {}
        self._semaphores = {
            node_id: asyncio.Semaphore(MAX_DOWNLOADS_PER_SOURCE) for node_id in membership.node_ids
        }
        self.fetched_count = 0
        self.failed_peer_ids: set[str] = set()
        """Peers that were unreachable at the latest attempt to download from them."""
        self._retry_times: dict[str, float] = {}
        """By failed peer, the loop's time from which it is asked first again."""
        self.pending_blobs: set[str] = set()
        """Those that the running calls of `fetch_blobs` still await."""
        self.denied_blobs: set[str] = set()
        """Blobs that a majority of the replicas reported absent, while the download from another failed."""
        self.possible_holder_ids: dict[str, tuple[str, ...]] = {}
        """By blob that every reachable replica lacks, if those are a majority: the unreachable peers."""

    @property
    def is_downloading(self) -> bool:
        return bool(self._downloads)

    async def fetch_blobs(self, digests: Collection[str], source_id: str) -> set[str]:
        """Download `digests`, from `source_id` if possible. Return those that every peer reports absent.

        Raise UnavailableError or OSError if another download fails. Cancellation stops no download.
        """
        sorted_digests = sorted(digests)
        lost_blobs: set[str] = set()
        self.pending_blobs.update(sorted_digests)
        try:
            for start in range(0, len(sorted_digests), MAX_QUEUED_DOWNLOADS):
                batch = sorted_digests[start : start + MAX_QUEUED_DOWNLOADS]
                downloads = {digest: self._start_download(digest, source_id) for digest in batch}
                lost_blobs |= {
                    digest for digest, download in downloads.items() if not await asyncio.shield(download)
                }
        finally:
            self.pending_blobs.difference_update(sorted_digests)
        return lost_blobs

    def cancel_downloads(self) -> None:
        for download in self._downloads.values():
            download.cancel()

    def _start_download(self, digest: str, source_id: str) -> asyncio.Task[bool]:
        key = digest, source_id

        def forget_download(download: asyncio.Task[bool]) -> None:
            del self._downloads[key]
            self.pending_blobs.discard(digest)
            if not download.cancelled() and (error := download.exception()):
                logger.debug("download of blob %s failed: %s", digest, error)

        if key not in self._downloads:
            self._downloads[key] = asyncio.create_task(self._download_blob(digest, source_id))
            self._downloads[key].add_done_callback(forget_download)
        return self._downloads[key]

    def _order_peers(self, source_id: str) -> list[str]:
        """Each attempt at a silent peer costs a timeout, so failed peers come last."""
        failed_ids, now = self.failed_peer_ids, asyncio.get_running_loop().time()
        if source_id in failed_ids and now >= self._retry_times[source_id]:
            failed_ids, self._retry_times[source_id] = failed_ids - {source_id}, now + SOURCE_RETRY_SECONDS
        return sorted(self._peer_ids, key=lambda item: (item in failed_ids, item != source_id))

    async def _download_blob(self, digest: str, source_id: str) -> bool:
        failure: Exception | None = None
        denial_count, unreachable_ids = 0, list[str]()
        async with self._semaphores[source_id]:
            if not await self._disk.find_missing_blobs([digest]):
                return True
            for peer_id in self._order_peers(source_id):
                try:
                    await self._network.download_blob(peer_id, digest)
                except NotFoundError:
                    denial_count += 1
                except UnavailableError as error:
                    self.failed_peer_ids.add(peer_id)
                    self._retry_times[peer_id] = asyncio.get_running_loop().time() + SOURCE_RETRY_SECONDS
                    unreachable_ids.append(peer_id)
                    failure = error
                except IntegrityError as error:
                    failure = error
                    await try_request(self._network, peer_id, VerifyBlob(digest))
                else:
                    self.failed_peer_ids.discard(peer_id)
                    self.denied_blobs.discard(digest)
                    self.possible_holder_ids.pop(digest, None)
                    self.fetched_count += 1
                    return True
        self.possible_holder_ids.pop(digest, None)
        if failure is not None:
            is_denied_by_reachable_peers = denial_count + len(unreachable_ids) == len(self._peer_ids)
            if is_denied_by_reachable_peers and 1 + denial_count >= self._majority_count:
                self.possible_holder_ids[digest] = tuple(sorted(unreachable_ids))
            if denial_count >= self._majority_count:
                self.denied_blobs.add(digest)
            raise UnavailableError(f"no reachable coordinator has an intact copy of blob {digest}: {failure}")
        return False
