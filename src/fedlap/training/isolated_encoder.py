"""Runs a job's chat template and tokenizer in a child process.

They are programs from the operator. In the client's process they could hold the interpreter lock, exhaust
the memory or crash, depending on a chat, and the operator would see the effect.
"""

import contextlib
import multiprocessing.connection
import os
import pickle
import queue
import resource
import signal
import subprocess
import sys
import threading
import weakref
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from typing import Any

import psutil
import torch

from fedlap.client.trainer import CallCancelledError
from fedlap.training.causal_model import load_encoder
from fedlap.training.chat_formats import Chat
from fedlap.training.chats import SkippedReplies
from fedlap.training.examples import Example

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
# A suspended process cannot read EOF. PR_SET_PDEATHSIG (1) precedes the imports, which take seconds.
_CHILD_PROGRAM = f"""
import ctypes, runpy, signal, sys
if sys.platform == "linux":
    ctypes.CDLL(None).prctl(1, ctypes.c_ulong(signal.SIGKILL))
runpy.run_module("{__name__}", run_name="__main__", alter_sys=True)
"""


class EncoderRestartError(Exception):
    """The child process has ended, and its replacement is not ready yet."""


class IsolatedEncoder:
    """Encodes like the ExampleEncoder of `directory`. `max_length` is within the model's context length."""

    def __init__(self, directory: Path, max_length: int) -> None:
        self.max_length, self.skipped_replies = max_length, SkippedReplies()
        self._command = [sys.executable, "-P", "-c", _CHILD_PROGRAM, str(directory), str(max_length)]
        self.cancel_event = threading.Event()
        """Once it is set, encode_segment suspends the child process and raises CallCancelledError."""
        self._lock, self._is_closed, self._is_suspended = threading.Lock(), False, False
        self._is_restarting = False
        self._pipe_thread = ThreadPoolExecutor(1, "fedlap-encoder")
        self._replies: dict[bytes, Future[Any]] = {}
        """By request. That of a cancelled call stays, so that a chat may take longer than one call."""
        self._pipe_thread.submit(self._start_process).result()  # The process dies with its starting thread.

    @property
    def has_exited(self) -> bool:
        return self._process.poll() is not None

    def wait_until_ready(self) -> None:
        self._send_request(b"")

    def complete_restart(self) -> None:
        """Replace a killed process, and wait for seconds until it is ready. Only before the first chat."""
        self.cancel_event = threading.Event()  # That of an ended call would suspend the restart.
        self._pipe_thread.submit(self._fetch_reply, b"").result()

    def encode_segment(self, chat: Chat, segment: int, should_await_restart: bool = True) -> list[Example]:
        if self.cancel_event.is_set():
            raise CallCancelledError
        request = pickle.dumps((chat, segment))
        if request not in self._replies:
            if len(self._replies) >= _MAX_PENDING_REQUEST_COUNT:
                del self._replies[next(iter(self._replies))]
            self._replies[request] = self._pipe_thread.submit(self._fetch_reply, request)
        self._wait_for_reply(request, should_await_restart)
        windows, causes = self._replies.pop(request).result()
        for cause in causes:
            self.skipped_replies.record_cause(cause, chat.line_number)
        return [Example(*map(torch.tensor, window)) for window in windows]

    def close(self) -> None:
        """Make the running and all later calls raise RuntimeError. Any thread may call it."""
        with self._lock:
            self._is_closed = True
            self._process.kill()

    def _wait_for_reply(self, request: bytes, should_await_restart: bool) -> None:
        """The process runs only during this call, also if the request of a cancelled call is pending."""
        reply = self._replies[request]
        if reply.done():
            return
        self._set_suspended(False)
        while not wait([reply], _CANCEL_POLL_SECONDS).done:
            is_cancelled = self.cancel_event.is_set()
            if is_cancelled or (self._is_restarting and not should_await_restart):
                self._set_suspended(True)
                if reply.cancel():
                    del self._replies[request]
                raise CallCancelledError if is_cancelled else EncoderRestartError
        # Requests are served in order, and no cancelled one stays queued, so none is running now.

    def _set_suspended(self, is_suspended: bool) -> None:
        """A template that ran outside its call would slow down the measurement of the device's speed."""
        with self._lock:
            self._is_suspended = is_suspended
            self._process.send_signal(signal.SIGSTOP if is_suspended else signal.SIGCONT)

    def _fetch_reply(self, request: bytes) -> Any:
        """Repeat `request` if the process was killed, as by the OOM killer, rather than having crashed."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            try:
                self._replace_ended_process()
                return self._send_request(request)
            except (OSError, EOFError, pickle.UnpicklingError):
                self._process.kill()  # This does not change the status of a process that is exiting.
                exit_status = self._process.wait()
            if self._is_closed:
                raise RuntimeError("the encoder is closed")
            if -exit_status not in (signal.SIGKILL, signal.SIGTERM):
                return [], ["the chat template or the tokenizer crashes, or exceeds its memory limit"]
        return [], [f"the tokenizer's process was killed {_MAX_ATTEMPT_COUNT} times, as for lack of memory"]

    def _replace_ended_process(self) -> None:
        """The start takes seconds. It runs during all calls, also those that do not wait for it."""
        if self._process.poll() is None:
            return
        self._is_restarting = True
        try:
            self._start_process()
            self._write_request(b"")
            assert self._process.stdout is not None
            while not multiprocessing.connection.wait([self._process.stdout.fileno()], _CANCEL_POLL_SECONDS):
                self._process.send_signal(signal.SIGSTOP if self.cancel_event.is_set() else signal.SIGCONT)
            pickle.load(self._process.stdout)
            with self._lock:
                self._process.send_signal(signal.SIGSTOP if self._is_suspended else signal.SIGCONT)
        finally:
            self._is_restarting = False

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

    def _send_request(self, request: bytes) -> Any:
        self._write_request(request)
        assert self._process.stdout is not None
        return pickle.load(self._process.stdout)

    def _write_request(self, request: bytes) -> None:
        assert self._process.stdin is not None
        pickle.dump(request, self._process.stdin)
        self._process.stdin.flush()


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


def _serve_requests(directory: Path, max_length: int) -> None:
    replies, sys.stdout = sys.stdout.buffer, sys.stderr
    encoder = load_encoder(directory, max_length)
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
            examples = encoder.encode_segment(*pickle.loads(request)) if request else []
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
