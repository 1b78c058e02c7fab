"""A client's choice between a job's compiled template and its Jinja template."""

import importlib.util
import math
import threading
from pathlib import Path

from fedlap.protocol.encoding import decode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.storage.scratch import require_temporary_space
from fedlap.training.chats.formats import Chat
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.compiled_template import (
    MAX_PLAIN_CHAT_CHARACTERS,
    TABLE_FILE_NAME,
    CompiledTemplate,
    TemplateTable,
    is_plain_chat,
)
from fedlap.training.encoding.examples import Example
from fedlap.training.encoding.isolated_encoder import MAX_SEGMENT_WINDOW_COUNT, IsolatedEncoder

_MISSING_JINJA = "needs Jinja, which only a client with the extra [train] runs"


def _load_jinja_encoder(directory: Path, max_length: int) -> ChatEncoder:
    require_temporary_space()
    from fedlap.training.pytorch.causal_model import load_encoder

    return load_encoder(directory, max_length)


class ClientEncoder:
    """Plain chats use the compiled template, if the job has one. Jinja never sees them then."""

    def __init__(self, directory: Path, max_length: int, isolates_jinja: bool) -> None:
        """`directory` holds the job's assets. With `isolates_jinja`, Jinja runs in a child process."""
        self._directory, self._isolates_jinja = directory, isolates_jinja
        self._has_jinja = all(map(importlib.util.find_spec, ("torch", "transformers")))
        self.cancel_event, self.deadline = threading.Event(), math.inf
        """See IsolatedEncoder."""
        self.restart_seconds = 0.0
        """The processor time that a plain chat may wait for a restart of the child process."""
        self._lock, self._is_closed = threading.Lock(), False
        self._compiled_encoder: ChatEncoder | None = None
        self._jinja_encoder: ChatEncoder | IsolatedEncoder | None = None
        if (path := directory / TABLE_FILE_NAME).is_file():
            table = decode_message(path.read_bytes(), TemplateTable)
            encoder = self._compiled_encoder = ChatEncoder(
                CompiledTemplate(table, directory),
                min(max_length, table.context_length),
                table.vocabulary_size,
                MAX_SEGMENT_WINDOW_COUNT if isolates_jinja else None,
            )
        elif self._has_jinja:
            encoder = _load_jinja_encoder(directory, max_length)
        else:
            raise InvalidInputError(f"the job has no compiled chat template, so it {_MISSING_JINJA}")
        self.max_length, self.skipped_replies = encoder.max_length, encoder.skipped_replies
        self._stop_token_ids, self._vocabulary_size = encoder.template.stop_token_ids, encoder.vocabulary_size
        if self._compiled_encoder is None:
            self._jinja_encoder = None if isolates_jinja else encoder
            if isinstance(jinja_encoder := self._open_jinja_encoder(), IsolatedEncoder):
                self.restart_seconds = jinja_encoder.wait_until_ready()

    def encode_windows(self, chat: Chat, segment: int) -> list[Example]:
        if self._compiled_encoder is not None and is_plain_chat(chat.messages, chat.template_arguments):
            return self._compiled_encoder.encode_windows(chat, segment)
        if not self._has_jinja:
            self.skipped_replies.record_cause(
                "a chat with tools, reasoning, names, a blank message, a later system message or over "
                f"{MAX_PLAIN_CHAT_CHARACTERS} characters {_MISSING_JINJA}",
                chat.line_number,
            )
            return []
        if isinstance(encoder := self._open_jinja_encoder(), IsolatedEncoder):
            encoder.cancel_event, encoder.deadline = self.cancel_event, self.deadline
        return encoder.encode_windows(chat, segment)

    def reset_failed_start(self) -> None:
        """Permit one more start of the child process. One for each chat would use up a round."""
        if isinstance(self._jinja_encoder, IsolatedEncoder):
            self._jinja_encoder.has_failed_start = False

    def close(self) -> None:
        """End the child process, and any call that waits for it. Any thread may call it."""
        with self._lock:
            self._is_closed = True
            if isinstance(self._jinja_encoder, IsolatedEncoder):
                self._jinja_encoder.close()

    def _open_jinja_encoder(self) -> ChatEncoder | IsolatedEncoder:
        if self._jinja_encoder is None and not self._isolates_jinja:
            self._jinja_encoder = _load_jinja_encoder(self._directory, self.max_length)
        with self._lock:
            if self._is_closed:
                raise RuntimeError("the encoder is closed")
            encoder = self._jinja_encoder = self._jinja_encoder or IsolatedEncoder(
                self._directory, self.max_length, self._stop_token_ids, self._vocabulary_size
            )
        encoder.skipped_replies = self.skipped_replies
        return encoder
