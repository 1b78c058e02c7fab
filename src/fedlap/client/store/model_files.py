"""The client's blobs. A revision is a base, in its own file or a GGUF file, or trained values on one."""

import hashlib
import logging
import os
import threading
from collections.abc import Iterable, Iterator, Mapping, Set
from pathlib import Path
from typing import Any, BinaryIO

from fedlap.client.interfaces import Download
from fedlap.client.revision import Revision
from fedlap.client.store.seed_link import SeedLink
from fedlap.client.store.values_file import ValuesHeader, iterate_compressed_file, open_values, read_header
from fedlap.codec.kernels import Bits
from fedlap.codec.patch import PATCH_CHUNK_PARAMETERS, PatchDecoder, iterate_patch
from fedlap.model.gguf.values import open_block
from fedlap.model.value_sources import FileValues, MergedValues, ValueSource
from fedlap.protocol.encoding import compute_chunks_digest
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.layout import BYTES_PER_PARAMETER, BlockLayout, ModelBase, ModelLayout
from fedlap.protocol.privacy import STRIPE_COUNT
from fedlap.storage.blobs import BlobStore, verify_file
from fedlap.storage.durable import SECRET_FILE_MODE, sync_directory, sync_files

logger = logging.getLogger(__name__)


class ModelFiles:
    """Every method blocks. One thread makes all changes, and any may call open_revision."""

    def __init__(self, directory: Path) -> None:
        self.blobs = BlobStore(directory / "blobs")
        self.seed_link = SeedLink(directory)
        self.digests: Set[str] = frozenset()
        """Of all blobs, whichever way they are stored."""
        self.superseded_revisions: Mapping[str, BlockLayout] = {}
        """Training does not read these, so their values are compressed before others are added."""
        self._values = BlobStore(directory / "values")
        self._entries: dict[str, tuple[Path, ValuesHeader]] = {}
        """The files of trained values, by the digest of their revision."""
        self._file_blocks: dict[str, tuple[str, ModelBase, BlockLayout]] = {}
        """By digest, the blocks that the stored jobs' GGUF files hold, each with the digest of its file."""
        self._selected_blocks: tuple[str, ...] = ()
        """Those of the current job."""
        self._lock = threading.Lock()

    def load_index(self) -> None:
        """Delete the trained values that are unreadable, or have a second copy."""
        digests, entries = self.blobs.list_digests(), dict[str, tuple[Path, ValuesHeader]]()
        for path in map(self._values.get_path, sorted(self._values.list_digests())):
            try:
                if (header := read_header(path)).digest not in digests | entries.keys():
                    entries[header.digest] = path, header
                    continue
            except IntegrityError as error:
                logger.warning("deleted unreadable trained values: %s", error)
            path.unlink()
        self._entries = entries
        self._update_digests()

    def add_layout(self, layout: ModelLayout) -> None:
        """Read the blocks of `layout` from its GGUF file, if any, until delete_blobs names them."""
        if (base := layout.base) and base.file:
            blocks = zip(base.blocks, layout.blocks, strict=True)
            self._file_blocks |= {digest: (base.file.digest, base, block) for digest, block in blocks}
        self._update_digests()

    def select_layout(self, layout: ModelLayout) -> None:
        """Use the GGUF file of the job with `layout`, if any, and delete trained values without a base."""
        self._selected_blocks = ()
        if (base := layout.base) and base.file:
            self.seed_link.link_blob(base.file, self.blobs)
            self._selected_blocks = base.blocks
        self.add_layout(layout)
        for digest, (_, header) in list(self._entries.items()):
            if digest not in self.digests and header.base_digest not in self._selected_blocks:
                self._replace_entry(digest, None)

    def open_revision(self, digest: str, parameter_count: int) -> Revision:
        """A manifest can name any blob, so a wrong size raises IntegrityError before a trainer reads it."""
        with self._lock:
            if digest not in self._entries:
                return Revision(digest, parameter_count, self._open_base(digest, parameter_count))
            path, header = self._entries[digest]
            if header.parameter_count != parameter_count:
                raise IntegrityError(f"blob {digest} does not hold {parameter_count} parameters")
            source = MergedValues(
                self._open_base(header.base_digest, parameter_count),
                header.trained,
                open_values(path, header),
            )
            return Revision(digest, parameter_count, source)

    def verify_blob(self, digest: str) -> bool:
        """Trained values are intact only if their whole base is too."""
        if digest in self._entries:
            _, header = self._entries[digest]
            return self._verify_revision(digest, header.parameter_count) and self.verify_blob(
                header.base_digest
            )
        if digest in self._file_blocks:
            return self._verify_revision(digest, self._file_blocks[digest][2].parameter_count)
        if (
            not (is_intact := self.blobs.verify_blob(digest))
            and (path := self.blobs.get_path(digest)).is_symlink()
        ):
            logger.warning(
                "%s is no longer the job's model, so the client needs a copy of its own", path.readlink()
            )
        return is_intact

    def add_blob(self, chunks: Iterable[Any], expected_digest: str | None = None) -> str:
        """Store the concatenated buffers durably and return their digest."""
        digest = self.blobs.write_chunks(map(memoryview, chunks), expected_digest)
        self._publish_blob(digest, None)
        return digest

    def move_blob(self, path: Path, digest: str) -> None:
        """Make the file `path` a durable blob, without the disk space for a copy."""
        if not verify_file(path, digest):
            raise IntegrityError(f"the download does not match the digest {digest}")
        path.chmod(SECRET_FILE_MODE)
        sync_files([path])
        path.replace(self.blobs.get_path(digest))
        sync_directory(self.blobs.directory)
        self._publish_blob(digest, None)

    def apply_patch(self, download: Download, patch: BinaryIO) -> None:
        """Store the revision that `download` names, and verify the checksum of its whole block."""
        count, source_digest = download.parameter_count, download.source_digest
        if source_digest is None:
            self.add_blob(iterate_patch(None, patch, count, download.dtype), download.digest)
            return
        self._compress_superseded_revisions()
        decoder = PatchDecoder(patch, count, download.dtype)
        chunks = self.open_revision(source_digest, count).iterate_chunks(PATCH_CHUNK_PARAMETERS)
        base_digest, stripe_count = source_digest, download.stripe_count
        if source_digest in self._entries:
            _, source = self._entries[source_digest]
            base_digest, stripe_count = source.base_digest, max(stripe_count, source.stripe_count)
        if stripe_count == STRIPE_COUNT:
            self.add_blob(map(decoder.decode_chunk, chunks), download.digest)
            return
        header = ValuesHeader(download.digest, base_digest, count, stripe_count, download.dtype)
        path = self._values.get_path(self._values.write_chunks(_iterate_values_file(header, decoder, chunks)))
        if download.digest in self.digests - self._entries.keys():
            path.unlink()  # The resync of a block that no round has changed.
            if not self.verify_blob(download.digest):
                raise IntegrityError(f"the stored copy of block {download.digest} is corrupt")
        else:
            self._publish_blob(download.digest, (path, header))

    def delete_blobs(self, digests: Set[str]) -> None:
        """A base stays as long as any trained values need it."""
        digests -= {
            header.base_digest
            for _, header in self._entries.values()
            if header.digest in self.digests - digests
        }
        self.digests = self.digests - digests
        for digest in digests:
            self._replace_entry(digest, None)
            self.blobs.delete_blob(digest)
        for digest in digests & self._file_blocks.keys():
            if (file_digest := self._file_blocks[digest][0]) in digests:
                continue
            # A block that an intact file does not give is downloaded in full.
            if digest not in self._selected_blocks or (
                not self.verify_blob(digest) and self.blobs.verify_blob(file_digest)
            ):
                del self._file_blocks[digest]
        self._update_digests()

    def _update_digests(self) -> None:
        bases = self.blobs.list_digests()
        bases |= {digest for digest, (file_digest, *_) in self._file_blocks.items() if file_digest in bases}
        self.digests = bases | {
            header.digest for _, header in self._entries.values() if header.base_digest in bases
        }

    def _open_base(self, digest: str, parameter_count: int) -> ValueSource:
        if (file_block := self._file_blocks.get(digest)) is None or self.blobs.has_blob(digest):
            values = FileValues(self.blobs.get_path(digest))
            if os.fstat(values.fileno()).st_size == parameter_count * BYTES_PER_PARAMETER:
                return values
        elif file_block[2].parameter_count == parameter_count:
            return open_block(self.blobs.get_path(file_block[0]), *file_block[1:])
        raise IntegrityError(f"blob {digest} does not hold {parameter_count} parameters")

    def _verify_revision(self, digest: str, parameter_count: int) -> bool:
        try:
            chunks = self.open_revision(digest, parameter_count).iterate_chunks()
            return compute_chunks_digest(chunk.data for chunk in chunks) == digest
        except (IntegrityError, NotFoundError):
            return False

    def _compress_superseded_revisions(self) -> None:
        for digest, (path, header) in list(self._entries.items()):
            if not header.is_compressed and (block := self.superseded_revisions.get(digest)):
                try:
                    self.open_revision(digest, block.parameter_count)
                    chunks = iterate_compressed_file(path, header, block)
                    compressed_path = self._values.get_path(self._values.write_chunks(chunks))
                    self._replace_entry(digest, (compressed_path, read_header(compressed_path)))
                except (IntegrityError, NotFoundError):
                    self.delete_blobs({digest})

    def _publish_blob(self, digest: str, entry: tuple[Path, ValuesHeader] | None) -> None:
        self._replace_entry(digest, entry)
        self._update_digests()

    def _replace_entry(self, digest: str, entry: tuple[Path, ValuesHeader] | None) -> None:
        with self._lock:
            previous = self._entries.pop(digest, None)
            if entry is not None:
                self._entries[digest] = entry
            if previous is not None and (entry is None or previous[0] != entry[0]):
                previous[0].unlink(missing_ok=True)


def _iterate_values_file(
    header: ValuesHeader, decoder: PatchDecoder, source_chunks: Iterable[Bits]
) -> Iterator[bytes | memoryview]:
    """The checksum covers what a read of the file will give, even if the patch changes other values too."""
    trained, checksum = header.trained, hashlib.sha256()
    yield header.encode_header()
    for index, chunk in enumerate(source_chunks):
        values = trained.gather(decoder.decode_chunk(chunk), index * PATCH_CHUNK_PARAMETERS)
        trained.scatter(values, chunk, index * PATCH_CHUNK_PARAMETERS)
        checksum.update(chunk.data)
        yield values.data
    if checksum.hexdigest() != header.digest:
        raise IntegrityError(f"the block has digest {checksum.hexdigest()}, expected {header.digest}")
