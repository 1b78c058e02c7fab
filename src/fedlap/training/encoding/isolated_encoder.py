"""Runs a job's chat template and tokenizer in a child process.

They are programs from the operator. In the client's process they could hold the interpreter lock, exhaust
the memory or crash, depending on a chat, and the operator would see the effect.
"""

import contextlib
import json
import math
import os
import pickle
import queue
import resource
import signal
import subprocess
import sys
import threading
import time
import weakref
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import psutil

from fedlap.client.trainer import CallCancelledError
from fedlap.training.chats.files import SkippedReplies
from fedlap.training.chats.formats import Chat
from fedlap.training.encoding.chat_encoder import ChatEncoder
from fedlap.training.encoding.examples import Example

MAX_ENCODING_BYTES = 2**30
"""The address space that the child process may add to that of the loaded tokenizer."""
_BASE_ENCODING_BYTES = 32 * 2**20
_ENCODING_BYTES_PER_CHAT_BYTE = 2048
"""Within MAX_ENCODING_BYTES, one request may add _BASE_ENCODING_BYTES, and this much per byte of its chat."""
_MAX_ATTEMPT_COUNT = 3
_MAX_PENDING_REQUEST_COUNT = 16
_CANCEL_POLL_SECONDS = 0.01
MAX_SEGMENT_WINDOW_COUNT = 512
"""The client's process converts each window of a segment while it holds the interpreter lock."""
_CHILD_ENVIRONMENT = {
    "TOKENIZERS_PARALLELISM": "false",
    "OPENBLAS_NUM_THREADS": "1",
    "TRANSFORMERS_VERBOSITY": "error",
}
# A suspended process cannot read EOF. PR_SET_PDEATHSIG (1) precedes the imports.
# Transformers would import PyTorch, which takes five times as long as the rest of the start.
_CHILD_PROGRAM = f"""
import ctypes, runpy, signal, sys
if sys.platform == "linux":
    ctypes.CDLL(None).prctl(1, ctypes.c_ulong(signal.SIGKILL))
sys.modules["torch"] = None
runpy.run_module("{__name__}", run_name="__main__", alter_sys=True)
"""


class EncoderStartError(Exception):
    """The child process cannot start now. The chat is not the cause, so a later call may encode it."""


class IsolatedEncoder:
    """Encodes like a ChatEncoder with the tokenizer in `directory`."""

    def __init__(
        self, directory: Path, max_length: int, eos_token_ids: Sequence[int], vocabulary_size: float
    ) -> None:
        self.max_length, self.skipped_replies = max_length, SkippedReplies()
        arguments = json.dumps([str(directory), max_length, eos_token_ids, vocabulary_size])
        self._command = [sys.executable, "-P", "-c", _CHILD_PROGRAM, arguments]
        self.cancel_event = threading.Event()
        """Once it is set, encode_windows suspends the child process and raises CallCancelledError."""
        self.deadline = math.inf
        """A monotonic time with the same effect."""
        self.has_failed_start = False
        """Until the caller resets it, requests raise EncoderStartError without starting a process."""
        self._has_started = False
        self._lock, self._is_closed, self._is_suspended = threading.Lock(), False, False
        self._pipe_thread = ThreadPoolExecutor(1, "fedlap-encoder")
        self._replies: dict[bytes, Future[Any]] = {}
        """By request. That of a cancelled call stays, so that a chat may take longer than one call."""
        self._pipe_thread.submit(self._start_process).result()  # The process dies with its starting thread.

    def wait_until_ready(self) -> float:
        """Return the processor time of the start in seconds, which a restart after a kill also takes."""
        self._confirm_start()
        return float(sum(psutil.Process(self._process.pid).cpu_times()[:2]))

    def encode_windows(self, chat: Chat, segment: int) -> list[Example]:
        # After a failed start each reply is immediate, so _wait_for_reply would never check the deadline.
        if self.cancel_event.is_set() or (self.has_failed_start and time.monotonic() > self.deadline):
            raise CallCancelledError
        request = pickle.dumps((chat, segment))
        if request not in self._replies:
            if len(self._replies) >= _MAX_PENDING_REQUEST_COUNT:
                del self._replies[next(iter(self._replies))]
            self._replies[request] = self._pipe_thread.submit(self._fetch_reply, request)
        self._wait_for_reply(request)
        windows, causes = self._replies.pop(request).result()
        for cause in causes:
            self.skipped_replies.record_cause(cause, chat.line_number)
        return list(windows)

    def close(self) -> None:
        """Make the running and all later calls raise RuntimeError. Any thread may call it."""
        with self._lock:
            self._is_closed = True
            self._process.kill()

    def _wait_for_reply(self, request: bytes) -> None:
        """The process runs only during this call, also if the request of a cancelled call is pending."""
        reply = self._replies[request]
        if reply.done():
            return
        self._set_suspended(False)
        while not wait([reply], _CANCEL_POLL_SECONDS).done:
            if self.cancel_event.is_set() or time.monotonic() > self.deadline:
                self._set_suspended(True)
                if reply.cancel():
                    del self._replies[request]
                raise CallCancelledError
        # Requests are served in order, and no cancelled one stays queued, so none is running now.

    def _set_suspended(self, is_suspended: bool) -> None:
        """A template that ran outside its call would slow down the measurement of the device's speed."""
        with self._lock:
            self._is_suspended = is_suspended
            self._process.send_signal(signal.SIGSTOP if is_suspended else signal.SIGCONT)

    def _fetch_reply(self, request: bytes) -> Any:
        """Repeat `request` if the process was killed, as by the OOM killer, rather than having crashed."""
        cause = f"the tokenizer's process was killed {_MAX_ATTEMPT_COUNT} times, as for lack of memory"
        for _ in range(0 if self.has_failed_start else _MAX_ATTEMPT_COUNT):
            try:
                if self._process.poll() is not None:
                    self._start_process()
                self._confirm_start()
                return self._send_request(request)
            except (OSError, EOFError, pickle.UnpicklingError):
                self._process.kill()  # This does not change the status of a process that is exiting.
                exit_status = self._process.wait()
            if self._is_closed:
                raise RuntimeError("the encoder is closed")
            if -exit_status not in (signal.SIGKILL, signal.SIGTERM):
                cause = "the chat template or the tokenizer crashes, or exceeds its memory limit"
                break
        if self._has_started:
            return [], [cause]
        self.has_failed_start = True
        raise EncoderStartError("the tokenizer's process cannot start, as with a full temporary directory")

    def _confirm_start(self) -> None:
        """A process that exits before it has answered an empty request has read no chat."""
        if not self._has_started:
            self._send_request(b"")
            self._has_started = True

    def _start_process(self) -> None:
        self._has_started = False
        with self._lock:
            if self._is_closed:
                raise RuntimeError("the encoder is closed")
            if hasattr(self, "_process"):
                self._finalizer()
            self._process: subprocess.Popen[bytes] = subprocess.Popen(
                self._command,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                env=os.environ | _CHILD_ENVIRONMENT | {"PYTHONPATH": os.pathsep.join(sys.path)},
                process_group=0,  # A terminal's SIGINT is for the client.
            )
            self._finalizer: Any = weakref.finalize(self, _stop_process, self._process)
            if self._is_suspended:
                self._process.send_signal(signal.SIGSTOP)

    def _send_request(self, request: bytes) -> Any:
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


def _read_requests(requests: queue.SimpleQueue[bytes]) -> None:
    """End the process with its parent, also during a template's endless loop."""
    try:
        while True:
            requests.put(pickle.load(sys.stdin.buffer))
    finally:
        os._exit(0)


@contextlib.contextmanager
def _limit_memory_growth(size_bytes: int) -> Iterator[None]:
    limits = resource.getrlimit(resource.RLIMIT_AS)
    limit_bytes = psutil.Process().memory_info().vms + size_bytes
    with contextlib.suppress(ValueError):  # The hard limit is lower.
        resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limits[1]))
    yield
    with contextlib.suppress(ValueError):
        resource.setrlimit(resource.RLIMIT_AS, limits)


def _serve_requests(
    directory: str, max_length: int, eos_token_ids: list[int], vocabulary_size: float
) -> None:
    from fedlap.training.encoding.templates import ChatTemplate
    from fedlap.training.encoding.tokenizer import load_tokenizer

    replies, sys.stdout = sys.stdout.buffer, sys.stderr
    template = ChatTemplate(load_tokenizer(Path(directory)), eos_token_ids)
    encoder = ChatEncoder(template, max_length, vocabulary_size, MAX_SEGMENT_WINDOW_COUNT)
    requests: queue.SimpleQueue[bytes] = queue.SimpleQueue()
    threading.Thread(target=_read_requests, args=(requests,), daemon=True).start()
    limit_bytes = psutil.Process().memory_info().vms + MAX_ENCODING_BYTES
    with contextlib.suppress(ValueError):  # The inherited limit is lower.
        resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    while True:
        encoder.skipped_replies = recorder = _CauseRecorder()
        request = requests.get()
        with _limit_memory_growth(_BASE_ENCODING_BYTES + _ENCODING_BYTES_PER_CHAT_BYTE * len(request)):
            windows = encoder.encode_windows(*pickle.loads(request)) if request else []
        pickle.dump((windows, recorder.causes), replies)
        replies.flush()


if __name__ == "__main__":
    try:
        _serve_requests(*json.loads(sys.argv[1]))
    except BaseException as error:  # A traceback could quote a chat.
        print(f"the encoder's process failed with {type(error).__name__}", file=sys.stderr, flush=True)
        os._exit(1)
