"""A temporary directory that is full for a while costs a trainer no import, no chat and no exit."""

import contextlib
import errno
import json
import os
import pickle
import resource
import subprocess
import sys
import tempfile
from unittest import mock

import pytest

from fedlap.client.trainer import CallCancelledError
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.backend_choice import BackendOptions
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint, create_messages
from tests.support.imported_job import ImportedJob
from tests.training.test_crafted_templates import HELD_OUT_QUESTIONS, load_private_trainer
from tests.training.test_encoder_restart import count_examples, kill_encoder

# A new process, because the test's own has imported PyTorch. The disk is full again during the import.
LOAD_PROGRAM = """
import errno, os, pickle, resource, sys
from fedlap.training.backend_choice import BackendOptions, open_backend

def fail_mkdir(event, arguments):
    if event == "os.mkdir" and "torch" in sys.modules and not os.path.exists(arguments[0]):
        raise OSError(errno.ENOSPC, "No space left on device")

sys.addaudithook(fail_mkdir)
descriptor, asset_directory, blocks = pickle.load(sys.stdin.buffer)
limits = resource.getrlimit(resource.RLIMIT_FSIZE)
for limit_bytes in (0, limits[0]):
    resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limits[1]))
    try:
        open_backend(descriptor, asset_directory, blocks.__getitem__, BackendOptions("pytorch"))
        print("loaded")
    except OSError as error:
        print(error.errno)
"""


@contextlib.contextmanager
def fail_file_writes(limit_bytes=0):
    """Also in child processes. As in a new process, tempfile has not chosen its directory.

    Python 3.11 would keep a .pyc file that `limit_bytes` truncates, so none is written.
    """
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limits[1]))
    try:
        with (
            mock.patch.object(tempfile, "tempdir", None),
            mock.patch.object(sys, "dont_write_bytecode", True),
            mock.patch.dict(os.environ, PYTHONDONTWRITEBYTECODE="1"),
        ):
            yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def load_trainer(directory, policy):
    """Of its two chats only the one with reasoning needs Jinja."""
    job = ImportedJob(create_checkpoint(directory / "model"), directory, policy)
    chats = ({"messages": create_messages("Hello", reply)} for reply in ("Hi", "<think>Greet.</think>Hi"))
    (path := directory / "chats.jsonl").write_text("".join(json.dumps(chat) + "\n" for chat in chats))
    job.load_trainer(trainer := ChatTrainer(path, backend_options=BackendOptions("pytorch")))
    return trainer


def test_pytorch_loads_once_there_is_space(tmp_path):
    job = ImportedJob(create_checkpoint(tmp_path / "model"), tmp_path)
    environment = {name: value for name, value in os.environ.items() if name != "TORCHINDUCTOR_CACHE_DIR"}
    result = subprocess.run(
        [sys.executable, "-B", "-c", LOAD_PROGRAM],
        input=pickle.dumps((job.descriptor, job.asset_directory, job.blocks)),
        env=environment | {"TMPDIR": str(tmp_path)},
        capture_output=True,
    )

    assert result.stdout.decode().split() == [str(errno.ENOSPC), "loaded"], result.stderr.decode()


def test_first_chat_that_needs_jinja_reports_a_full_disk(tmp_path):
    trainer = load_trainer(tmp_path, None)
    with fail_file_writes(), pytest.raises(OSError, match="temporary directory") as failure:
        count_examples(trainer)

    assert failure.value.errno == errno.ENOSPC and count_examples(trainer) == 2


def test_private_job_skips_a_chat_that_needs_jinja_only_while_the_disk_is_full(tmp_path):
    trainer = load_trainer(tmp_path, PrivacyPolicy(min_sum_size=2))
    with fail_file_writes():
        example_count = count_examples(trainer)

    assert (example_count, count_examples(trainer)) == (1, 2)
    trainer.unload_model()


def test_private_job_keeps_its_chats_if_the_encoder_cannot_restart(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b", *HELD_OUT_QUESTIONS)
    kill_encoder(trainer)
    with fail_file_writes():
        example_count, loss = count_examples(trainer), trainer.evaluate_held_out()

    assert (example_count, loss, count_examples(trainer)) == (0, None, 2)
    assert trainer.evaluate_held_out() is not None
    trainer.unload_model()


def test_encoder_starts_although_the_temporary_directory_of_its_parent_is_unusable(tmp_path):
    trainer = load_trainer(tmp_path, PrivacyPolicy(min_sum_size=2))
    with mock.patch.object(tempfile, "tempdir", str(tmp_path / "deleted")):
        assert count_examples(trainer) == 2
    trainer.unload_model()


def test_nearly_full_disk_costs_one_start_per_round_and_no_chat(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b", "d")
    kill_encoder(trainer)
    with fail_file_writes(16), mock.patch.object(subprocess, "Popen", wraps=subprocess.Popen) as popen:
        example_counts = [count_examples(trainer) for _ in range(2)]

    assert (example_counts, popen.call_count, count_examples(trainer)) == ([0, 0], 2, 3)
    trainer.unload_model()


def test_chat_of_a_private_job_does_not_select_the_temporary_directory(tmp_path):
    """The operator sees whether a later load fails in the cached directory."""
    trainer = load_trainer(tmp_path, PrivacyPolicy(min_sum_size=2))
    with mock.patch.object(tempfile, "tempdir", None):
        assert (count_examples(trainer), tempfile.tempdir) == (2, None)
    trainer.unload_model()


def test_chats_are_not_skipped_beyond_the_deadline_after_a_failed_start(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b")
    kill_encoder(trainer)
    with fail_file_writes():
        assert count_examples(trainer) == 0
    trainer.set_step_timeout(-1)

    with pytest.raises(CallCancelledError):
        trainer.dataset._load_example(0)
    trainer.unload_model()


def test_a_skipped_chat_does_not_open_every_later_round(tmp_path):
    """A failed start can use up a short round."""
    trainer = load_trainer(tmp_path, PrivacyPolicy(min_sum_size=2))
    with fail_file_writes():
        assert count_examples(trainer) == 1
    with fail_file_writes(), mock.patch.object(subprocess, "Popen", wraps=subprocess.Popen) as popen:
        for seed in range(4):
            trainer.dataset.start_round(seed)
            assert trainer.dataset.draw_batch(1)

    assert popen.call_count < 4
    trainer.unload_model()


@pytest.mark.xfail(strict=True, raises=CallCancelledError, reason="a step waits for each further start")
def test_a_repeated_failed_start_leaves_a_short_step_its_plain_chat(tmp_path):
    trainer = load_trainer(tmp_path, PrivacyPolicy(min_sum_size=2))
    with fail_file_writes(), contextlib.ExitStack() as stack:
        stack.callback(trainer.unload_model)
        assert count_examples(trainer) == 1
        trainer.dataset.start_round(0)
        trainer.set_step_timeout(0.01)
        assert len(trainer.dataset.draw_batch(2)) == 1
