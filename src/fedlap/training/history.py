"""What a client has trained on, as hashes. It outlives loads of the model and, with a file, restarts."""

import hashlib
import logging
import math
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import msgspec

from fedlap.client.store.checked_files import encode_with_checksum, read_checked_file
from fedlap.protocol.encoding import compute_digest, encode_message
from fedlap.protocol.errors import IntegrityError, NotFoundError
from fedlap.protocol.job import JobDescriptor
from fedlap.storage.durable import SECRET_FILE_MODE, replace_file
from fedlap.training.chat_formats import Chat

logger = logging.getLogger(__name__)


class TrainingHistory(msgspec.Struct):
    format_version: Literal[1] = 1
    held_out_key: int | None = None
    trained_keys: set[int] = msgspec.field(default_factory=set)
    """Chats that were drawn in any job, and so cannot be held out."""
    job_digest: str = ""
    first_relative_losses: dict[bytes, float] = msgspec.field(default_factory=dict)
    """The memorisation guard's, in the job `job_digest` and those that it continues."""
    model_digest: str = ""
    """Identifies the imported model from which that job descends."""
    held_out_reference: tuple[bytes, float] | None = None
    """The key of the example to which first_relative_losses are relative, and its lowest loss so far."""
    job_ids: list[str] = msgspec.field(default_factory=list)
    """The job `job_digest`, after those that it continues."""
    first_rounds: dict[bytes, tuple[int, int]] = msgspec.field(default_factory=dict)
    """The index in job_ids and the round at which each of first_relative_losses was recorded."""
    trained_reply_keys: set[int] = msgspec.field(default_factory=set)
    """The replies of all drawn chats. Unlike trained_keys they survive an edit of the record."""
    reported_example_keys: dict[str, bytes] = msgspec.field(default_factory=dict)
    """By job digest, the only held-out example whose loss that job gets. A paused job may return."""

    def select_job(self, job: JobDescriptor) -> None:
        """A continuation's model has already learnt the examples, so their first losses still apply."""
        job_digest = compute_digest(encode_message(job))
        model_digest = compute_digest(encode_message((job.layout.weight_rms, job.layout.assets)))
        is_continuation = job.origin is not None and model_digest == self.model_digest
        if job_digest != self.job_digest and not is_continuation:
            self.first_relative_losses, self.held_out_reference = {}, None
            self.job_ids, self.first_rounds = [], {}
        if job.job_id not in self.job_ids:
            if job.origin is not None:
                self._discard_later_losses(job.origin)
            self.job_ids.append(job.job_id)
        self.job_digest, self.model_digest = job_digest, model_digest

    def record_first_round(self, key: bytes, round_number: int) -> None:
        self.first_rounds[key] = len(self.job_ids) - 1, round_number

    def _discard_later_losses(self, origin: str) -> None:
        """The version `origin` has not learnt these examples."""
        job_id, _, version = origin.rpartition("@")
        if job_id not in self.job_ids or not version.isdecimal():
            return
        index = self.job_ids.index(job_id)
        for key, first_round in list(self.first_rounds.items()):
            if first_round > (index, int(version)):
                del self.first_rounds[key]
                self.first_relative_losses.pop(key, None)
        del self.job_ids[index + 1 :]


def compute_reply_keys(chat: Chat) -> dict[int, int]:
    """Map the hash of each reply and the messages before it to its index. A greeting has no key."""
    keys, digest, reply_indexes, has_question = {}, hashlib.sha256(), set(chat.reply_indexes), False
    for index, message in enumerate(chat.messages):
        digest.update(msgspec.json.encode((message["role"], message["content"])))
        has_question |= message["role"] == "user"
        if has_question and index in reply_indexes:
            keys[int.from_bytes(digest.digest()[:8], signed=True)] = index
    return keys


def load_history(path: Path) -> TrainingHistory:
    try:
        return read_checked_file(path, TrainingHistory)[0]
    except NotFoundError:
        return TrainingHistory()
    except IntegrityError as error:
        if isinstance(error.__cause__, OSError):  # The file may be intact.
            raise IntegrityError(
                f"{path} cannot be read ({error.__cause__.strerror}). Start the client again once it is "
                "readable, or delete it to choose the held-out chat again"
            ) from error
        logger.warning("%s is unreadable, so the held-out chat is chosen again: %s", path, error)
        return TrainingHistory()


class HistoryWriter:
    """Writes on its own thread, which the interpreter joins at exit."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._thread = ThreadPoolExecutor(1, "fedlap-history")
        self._write: Future[None] = Future()

    def save_history(self, history: TrainingHistory) -> Future[None]:
        """Queue a snapshot of `history`, in place of an earlier one whose write has not started."""
        losses = {key: loss for key, loss in history.first_relative_losses.items() if math.isfinite(loss)}
        data = encode_with_checksum(msgspec.structs.replace(history, first_relative_losses=losses))
        self._write.cancel()
        self._write = self._thread.submit(_write_history_file, self._path, data)
        return self._write


def _write_history_file(path: Path, data: bytes) -> None:
    """A failure is only logged, because the round's update is valid without the file."""
    try:
        replace_file(path, data, mode=SECRET_FILE_MODE, is_synced=True)
    except OSError as error:
        logger.warning("%s was not saved: %s", path, error)
