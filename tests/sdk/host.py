"""A host of the native client, which uses only its C interface and the standard library.

Usage: python host.py LIBRARY DIRECTORY CONFIGURATION_JSON CHATS_JSONL [OPTIONS]

It prints each event, and exits once `--job-count` jobs have ended.
"""

import argparse
import contextlib
import ctypes
import http.client
import json
import math
import os
import socket
import ssl
import subprocess
import threading
import time
import urllib.parse
from ctypes import CFUNCTYPE, POINTER, c_char_p, c_double, c_int32, c_int64, c_void_p
from pathlib import Path

_BUFFER_SIZE_BYTES = 65536
_MAX_IDLE_SECONDS = 1.0


class Request(ctypes.Structure):
    _fields_ = (
        ("id", c_int64),
        ("method", c_char_p),
        ("url", c_char_p),
        ("headers", c_char_p),
        ("body_size_bytes", c_int64),
        ("ca_certificates", c_char_p),
        ("trusts_system_authorities", c_int32),
        ("is_idle", c_int32),
    )


class Callbacks(ctypes.Structure):
    _fields_ = (
        ("context", c_void_p),
        ("start_request", CFUNCTYPE(None, c_void_p, POINTER(Request))),
        ("cancel_request", CFUNCTYPE(None, c_void_p, c_int64)),
        ("report_event", CFUNCTYPE(None, c_void_p, c_char_p)),
        ("count_chats", CFUNCTYPE(c_int64, c_void_p)),
        ("read_chat", CFUNCTYPE(c_int64, c_void_p, c_int64, c_void_p, c_int64)),
        ("attest_device", CFUNCTYPE(c_int64, c_void_p, c_char_p, c_char_p, c_void_p, c_int64)),
    )


def load_library(path):
    library = ctypes.CDLL(path)
    library.fedlap_get_client_error.restype = c_char_p
    library.fedlap_run_client.argtypes = (c_void_p, c_double, POINTER(c_double))
    library.fedlap_read_request_body.argtypes = (c_void_p, c_int64, c_void_p, c_int64)
    library.fedlap_read_request_body.restype = c_int64
    library.fedlap_write_response_body.argtypes = (c_void_p, c_int64, c_int32, c_char_p, c_int64)
    library.fedlap_end_request.argtypes = (c_void_p, c_int64, c_int32, c_char_p)
    return library


def write_result(result, buffer, capacity_bytes):
    if len(result) <= capacity_bytes:
        ctypes.memmove(buffer, result, len(result))
    return len(result)


class Host:
    def __init__(self, arguments):
        self.arguments, self.library, self.client = arguments, load_library(arguments.library), c_void_p()
        self.chats, self.connections = arguments.chats.read_bytes().splitlines(), {}
        self.ended_job_count = 0
        self.callbacks = Callbacks(
            None, *(kind(getattr(self, name)) for name, kind in Callbacks._fields_[1:])
        )

    def check_status(self, status):
        if status:
            raise SystemExit(f"status {status}: {self.library.fedlap_get_client_error().decode()}")

    def run_client(self):
        texts = (os.fsencode(self.arguments.directory), self.arguments.configuration.read_bytes())
        pointers = (ctypes.byref(self.callbacks), ctypes.byref(self.client))
        self.check_status(self.library.fedlap_create_client(*texts, *pointers))
        while self.ended_job_count < self.arguments.job_count:
            self.check_status(self.library.fedlap_run_client(self.client, math.inf, seconds := c_double()))
            time.sleep(min(seconds.value, _MAX_IDLE_SECONDS))

    def start_request(self, _, pointer):
        request = {name: getattr(pointer.contents, name) for name, _ in Request._fields_}
        url, context = urllib.parse.urlsplit(request["url"].decode()), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=request["ca_certificates"].decode())
        context.set_alpn_protocols(["http/1.1", *["fedlap-idle"] * request["is_idle"]])
        self.connections[request["id"]] = connection = http.client.HTTPSConnection(
            url.netloc, context=context
        )
        threading.Thread(target=self.run_request, args=(request, url, connection), daemon=True).start()

    def read_body(self, request_id):
        buffer = ctypes.create_string_buffer(_BUFFER_SIZE_BYTES)
        while (
            size := self.library.fedlap_read_request_body(self.client, request_id, buffer, len(buffer))
        ) > 0:
            yield buffer.raw[:size]
        if size < 0:
            raise OSError("the request is cancelled")

    def run_request(self, request, url, connection):
        request_id, library = request["id"], self.library
        headers = dict(line.split(": ", 1) for line in request["headers"].decode().splitlines())
        headers["Content-Length"] = request["body_size_bytes"]
        try:
            if request["body_size_bytes"] > self.arguments.max_body_bytes:
                print(json.dumps({"type": "body_refused"}) + "\n", end="", flush=True)
                library.fedlap_end_request(self.client, request_id, 413, None)
                return
            path = urllib.parse.urlunsplit(("", "", *url[2:]))
            connection.request(request["method"].decode(), path, self.read_body(request_id), headers)
            response = connection.getresponse()
            while data := response.read1(_BUFFER_SIZE_BYTES):
                if library.fedlap_write_response_body(
                    self.client, request_id, response.status, data, len(data)
                ):
                    return
            if response.length:
                raise OSError("the response is incomplete")
            library.fedlap_end_request(self.client, request_id, response.status, None)
        except (OSError, http.client.HTTPException) as error:
            library.fedlap_end_request(self.client, request_id, 0, repr(error).encode())
        finally:
            self.connections.pop(request_id).close()

    def cancel_request(self, _, request_id):
        with contextlib.suppress(OSError, KeyError, TypeError):
            socket.socket.shutdown(self.connections[request_id].sock, socket.SHUT_RDWR)

    def report_event(self, _, text):
        print(text.decode(), flush=True)
        self.ended_job_count += json.loads(text)["type"] == "job_ended"

    def count_chats(self, _):
        return len(self.chats)

    def read_chat(self, _, index, buffer, capacity_bytes):
        if self.arguments.hang_chats:
            threading.Event().wait()
        return write_result(self.chats[index], buffer, capacity_bytes)

    def attest_device(self, _, statement, digest, buffer, capacity_bytes):
        result = subprocess.run([*self.arguments.attest, statement, digest], capture_output=True, check=True)
        return write_result(result.stdout, buffer, capacity_bytes)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    for name in ("library", "directory", "configuration", "chats"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--job-count", type=int, default=1)
    parser.add_argument("--hang-chats", action="store_true")
    parser.add_argument("--max-body-bytes", type=float, default=math.inf, help="Larger ones get status 413.")
    parser.add_argument("--attest", nargs="+", help="It gets the statement and its digest, and prints JSON.")
    Host(parser.parse_args()).run_client()
    os._exit(0)  # A thread of the client may be in a hanging callback.
