"""Real training on marker sentences: no chat text leaves a client, and no update outlives its round."""

import asyncio
import base64
import contextlib
import ssl
from collections import defaultdict
from pathlib import Path

import numpy as np

from fedlap.aggregation.sizing.planning import describe_privacy
from fedlap.client.runner import serve_client
from fedlap.operations.job_control.jobs import submit_job_file
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint, create_tokenizer, write_chats
from tests.support.cluster import run_cluster, wait_until
from tests.support.imported_job import ImportedJob

MARKERS = ("Zebulon's passphrase is quartz-9174", "Where is order")
UPDATE_MAGIC = b"FLUP"


def list_marker_encodings():
    """Return the markers as text and as token ids, in the encodings that a leak would plausibly use."""
    encodings = []
    for marker in MARKERS:
        token_ids = create_tokenizer().encode(marker)
        encodings += [marker.encode(), marker.encode("utf-16-le"), marker.encode().hex().encode()]
        encodings += [base64.b64encode(marker[offset:].encode())[:12] for offset in range(3)]
        encodings += [separator.join(map(str, token_ids)).encode() for separator in (",", ", ", " ")]
        encodings += [np.array(token_ids, dtype).tobytes() for dtype in ("u1", "<u2", "<u4", "<u8", "<f4")]
    return encodings


def find_leaks(contents):
    encodings = list_marker_encodings()
    return [name for name, content in contents.items() if any(encoding in content for encoding in encodings)]


def read_files(directory):
    return read_paths(directory.rglob("*"))


def read_open_files(cluster):
    """Read the nodes' open files, which include the unlinked spool files."""
    return read_paths(
        path for node in cluster.processes.values() for path in Path(f"/proc/{node.pid}/fd").iterdir()
    )


def read_paths(paths):
    contents = {}
    for path in paths:
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                contents[path] = path.read_bytes()
    return contents


async def test_no_chat_text_leaves_a_client_and_no_update_is_kept(tmp_path, monkeypatch):
    sent_streams = defaultdict(bytearray)
    write_plaintext = ssl.SSLObject.write

    def record_plaintext(connection, data):
        size_bytes = write_plaintext(connection, data)
        sent_streams[connection] += data[:size_bytes]
        return size_bytes

    monkeypatch.setattr(ssl.SSLObject, "write", record_plaintext)
    create_checkpoint(tmp_path / "model")
    chat_path = write_chats(tmp_path / "chats.jsonl", client_count=2, reply=MARKERS[0])
    job_path = tmp_path / "job.toml"
    job_path.write_text(
        'model = "model"\nrounds = 4\nclients_per_round = 2\nlocal_steps = 3\nmax_length = 96'
    )

    async with run_cluster(tmp_path / "cluster", aggregator_count=2) as cluster:
        job_id = (await submit_job_file(cluster.operator, job_path, None, lambda *progress: None)).job_id
        async with asyncio.TaskGroup() as clients:
            for name in ("client-0", "client-1"):
                profile, trainer = (
                    cluster.create_profile("device", name),
                    ChatTrainer(chat_path, name),
                )
                clients.create_task(serve_client(profile, tmp_path / name, trainer, stop_after_job=True))
        status = await cluster.operator.get_job(job_id)
        assert [summary.counted_count for summary in status.history] == [2] * 4
        assert any(summary.train_loss for summary in status.history)

        # Its first kilobyte identifies an update in any file.
        updates = {
            bytes(part[64:1024])
            for stream in sent_streams.values()
            for part in stream.split(UPDATE_MAGIC)[1:]
        }
        assert len(updates) >= 8

        def is_every_update_deleted():
            contents = read_files(cluster.directory) | read_open_files(cluster)
            return not any(update in content for content in contents.values() for update in updates)

        await wait_until(is_every_update_deleted)
        server_files = read_files(cluster.directory) | read_open_files(cluster)

    assert any(path.suffix == ".log" and content for path, content in server_files.items())
    assert find_leaks(sent_streams) == []
    assert find_leaks(server_files) == []
    assert find_leaks(read_files(tmp_path / "client-0")) == []


def test_the_search_finds_planted_text_and_token_ids():
    token_ids = create_tokenizer().encode(f"Reply: {MARKERS[0]}.")
    contents = {
        "text": f"Reply: {MARKERS[0]}.".encode(),
        "base64": base64.b64encode(f"Reply: {MARKERS[0]}.".encode()),
        "json": str(token_ids).encode(),
        "tensor": np.array(token_ids).tobytes(),
    }

    assert find_leaks(contents) == list(contents)


def test_no_epsilon_is_claimed_for_a_job_whose_model_is_an_export(tmp_path):
    policy = PrivacyPolicy(min_sum_size=2)
    checkpoint = create_checkpoint(tmp_path / "source")
    assert "epsilon 8" in describe_privacy(ImportedJob(checkpoint, tmp_path / "source", policy).descriptor)
    noiseless_job = ImportedJob(checkpoint, tmp_path)
    noiseless_job.append_version(0.01)
    export = noiseless_job.export_version(1, tmp_path / "export")

    statement = describe_privacy(ImportedJob(export, export, policy).descriptor)

    assert "No formal guarantee for the model: it continues job@1" in statement and "epsilon" not in statement
