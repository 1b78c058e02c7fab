"""Runs a job's chat template and tokenizer in a child process.

They are programs from the operator. In the client's process they could hold the interpreter lock, exhaust
the memory or crash, depending on a chat, and the operator would see the effect.
"""

import contextlib
import os
import pickle
import queue
import resource
import subprocess
import sys
import threading
import weakref
from pathlib import Path
from typing import Any

import psutil
import torch

from fedlap.training.causal_model import load_encoder
from fedlap.training.chat_formats import Chat
from fedlap.training.chats import SkippedReplies
from fedlap.training.examples import Example

MAX_ENCODING_BYTES = 2**30
"""The address space that the child process may add to that of the loaded tokenizer."""
MAX_SEGMENT_WINDOW_COUNT = 512
"""The client's process converts each window of a segment while it holds the interpreter lock."""


class IsolatedEncoder:
    """Encodes like the ExampleEncoder of `directory`. `max_length` is within the model's context length."""

    def __init__(self, directory: Path, max_length: int) -> None:
        self.max_length, self.skipped_replies = max_length, SkippedReplies()
        self._command = [sys.executable, "-P", "-m", __name__, str(directory), str(max_length)]
        self._lock, self._is_closed = threading.Lock(), False
        self._start_process()

    def wait_until_ready(self) -> None:
        self._send_request(None)

    def encode_segment(self, chat: Chat, segment: int) -> list[Example]:
        try:
            windows, causes = self._send_request((chat, segment))
        except (EOFError, OSError, pickle.UnpicklingError):
            self._start_process()
            windows, causes = [], ["the chat template or the tokenizer crashes, or exceeds its memory limit"]
        for cause in causes:
            self.skipped_replies.record_cause(cause, chat.line_number)
        return [Example(*map(torch.tensor, window)) for window in windows]

    def close(self) -> None:
        """Make the running and all later calls raise RuntimeError. Any thread may call it."""
        with self._lock:
            self._is_closed = True
            self._process.kill()

    def _start_process(self) -> None:
        with self._lock:
            if self._is_closed:
                raise RuntimeError("the encoder is closed")
            if hasattr(self, "_process"):
                self._finalizer()
            self._process: subprocess.Popen[bytes] = subprocess.Popen(
                self._command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=os.environ | {"TOKENIZERS_PARALLELISM": "false", "PYTHONPATH": os.pathsep.join(sys.path)},
                process_group=0,  # A terminal's SIGINT is for the client.
            )
            self._finalizer: Any = weakref.finalize(self, _stop_process, self._process)

    def _send_request(self, request: tuple[Chat, int] | None) -> Any:
        assert self._process.stdin is not None and self._process.stdout is not None
        pickle.dump(request, self._process.stdin)
        self._process.stdin.flush()
        return pickle.load(self._process.stdout)


def _stop_process(process: subprocess.Popen[bytes]) -> None:
    with contextlib.suppress(BrokenPipeError), process:
        process.kill()


class _CauseRecorder(SkippedReplies):
    def __init__(self) -> None:
        self.causes: list[str] = []

    def record_cause(self, cause: str, line_number: int) -> None:
        self.causes.append(cause)


def _read_requests(requests: queue.SimpleQueue[tuple[Chat, int] | None]) -> None:
    """End the process with its parent, also during a template's endless loop."""
    try:
        while True:
            requests.put(pickle.load(sys.stdin.buffer))
    finally:
        os._exit(0)


def _serve_requests(directory: Path, max_length: int) -> None:
    replies, sys.stdout = sys.stdout.buffer, sys.stderr
    encoder = load_encoder(directory, max_length)
    requests: queue.SimpleQueue[tuple[Chat, int] | None] = queue.SimpleQueue()
    threading.Thread(target=_read_requests, args=(requests,), daemon=True).start()
    limit_bytes = psutil.Process().memory_info().vms + MAX_ENCODING_BYTES
    with contextlib.suppress(ValueError):  # The inherited limit is lower.
        resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    while True:
        encoder.skipped_replies = recorder = _CauseRecorder()
        examples = encoder.encode_segment(*request) if (request := requests.get()) else []
        if len(examples) > MAX_SEGMENT_WINDOW_COUNT:
            del examples[MAX_SEGMENT_WINDOW_COUNT:]
            recorder.causes.append(
                f"consecutive replies need over {MAX_SEGMENT_WINDOW_COUNT} windows of max_length tokens, "
                "so their end is omitted"
            )
        windows = [(item.token_ids.numpy(), item.target_positions.numpy()) for item in examples]
        pickle.dump((windows, recorder.causes), replies)
        replies.flush()


if __name__ == "__main__":
    try:
        _serve_requests(Path(sys.argv[1]), int(sys.argv[2]))
    except BaseException as error:  # A traceback could quote a chat.
        print(f"the encoder's process failed with {type(error).__name__}", file=sys.stderr, flush=True)
        os._exit(1)
