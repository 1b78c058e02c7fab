"""A worker process. Its standard input is a socket to the key holder that started it, and it trusts that."""

import ctypes
import os
import pickle
import signal
import socket
import struct
import sys
import time

from fedlap.key_holder.workers.tasks import WorkerState

SIZE_FIELD = struct.Struct("<Q")
_PR_SET_PDEATHSIG = 1
_PR_SET_DUMPABLE = 4
# Heartbeats, and a coordinator on the same machine, get the processor first.
_NICENESS = 5


def encode_frame(value: object) -> bytes:
    data = pickle.dumps(value, pickle.HIGHEST_PROTOCOL)
    return SIZE_FIELD.pack(len(data)) + data


def main() -> None:
    """Send one byte when ready, and answer calls until the key holder closes the socket or dies."""
    prctl = ctypes.CDLL(None).prctl
    prctl(_PR_SET_DUMPABLE, ctypes.c_ulong(0))
    prctl(_PR_SET_PDEATHSIG, ctypes.c_ulong(signal.SIGKILL))
    # A terminal and a service manager signal the whole group, but the key holder may first finish a round.
    for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(signal_number, signal.SIG_IGN)
    os.nice(_NICENESS)
    state, connection = WorkerState(), socket.socket(fileno=sys.stdin.fileno())
    with connection.makefile("rb") as source:
        connection.sendall(b".")
        while source.read(SIZE_FIELD.size):
            start_time = time.process_time()
            function, arguments = pickle.load(source)
            connection.sendall(encode_frame((function(state, *arguments), time.process_time() - start_time)))
