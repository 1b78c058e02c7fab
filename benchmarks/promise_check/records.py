"""The record of a run: one JSON Lines file per process, which survives SIGKILL of its writer."""

import base64
import gzip
import json
import os
import time
from pathlib import Path


class Recorder:
    def __init__(self, directory: Path, source: str) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.directory = directory
        self.source = source
        self._descriptor = os.open(directory / f"{source}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

    def write_record(self, kind: str, **fields: object) -> None:
        record = {"kind": kind, "source": self.source, "time": time.time(), **fields}
        text = json.dumps(record, default=lambda data: base64.b64encode(data).decode())
        # The leading newline separates this record from one that a kill truncated.
        os.write(self._descriptor, f"\n{text}".encode())


def read_records(directory: Path) -> list[dict]:
    """Return the records of all files under `directory`, each file's in order. `data` is decoded."""
    records = []
    for path in sorted(directory.rglob("*.jsonl*")):
        content = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
        for line in content.splitlines():
            if line.endswith(b"}"):
                records.append(record := json.loads(line))
                if "data" in record:
                    record["data"] = base64.b64decode(record["data"])
    return records
