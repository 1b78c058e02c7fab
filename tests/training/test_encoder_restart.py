"""Rounds of a private job have steps although the tokenizer process is killed."""

import itertools
import os
import resource

import psutil
import pytest

from tests.support.cluster import wait_until
from tests.training.test_crafted_templates import load_private_trainer, write_questions


def kill_encoder(trainer):
    encoder = trainer._encoder._jinja_encoder
    encoder._process.kill()
    encoder._process.wait()
    return encoder


def kill_encoder_during_request(trainer, request_index):
    send_request, indexes = trainer._encoder._jinja_encoder._send_request, itertools.count()

    def kill_and_send_request(request):
        if next(indexes) == request_index:
            kill_encoder(trainer)
        return send_request(request)

    trainer._encoder._jinja_encoder._send_request = kill_and_send_request


def count_examples(trainer):
    """Train a round on all examples."""
    trainer.start_round(0, 0)
    while trainer.train_step():
        pass
    return trainer.finish_round().example_count


def test_restart_works_with_file_descriptors_above_1023(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(limits[0], min(8192, limits[1])), limits[1]))
    descriptors = [os.open(os.devnull, os.O_RDONLY) for _ in range(1024)]
    try:
        _, trainer = load_private_trainer(tmp_path, "", "Hello")
        kill_encoder(trainer)
        trainer.measure_steps()
        assert count_examples(trainer) == 1
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_measurement_does_not_show_a_kill_that_a_chat_may_have_caused(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    count_examples(trainer)
    process = (encoder := kill_encoder(trainer))._process
    trainer.measure_steps()

    assert encoder._process is process


async def test_restart_is_suspended_at_the_timeout_of_its_step(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    trainer.measure_steps()
    (encoder := kill_encoder(trainer))._command = ["sleep", "600"]
    trainer.set_step_timeout(0.5)
    try:
        assert count_examples(trainer) == 0
        await wait_until(lambda: encoder._process.poll() is None)
        await wait_until(lambda: psutil.Process(encoder._process.pid).status() == psutil.STATUS_STOPPED)
    finally:
        trainer.interrupt_call()


@pytest.mark.parametrize("request_index", range(3))
def test_round_trains_all_chats_although_one_gets_the_process_killed(tmp_path, request_index):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b", "d")
    process = trainer._encoder._jinja_encoder._process
    kill_encoder_during_request(trainer, request_index)

    assert count_examples(trainer) == 3 and process.poll() is not None


def test_longest_step_covers_the_start_of_the_process_which_loads_no_pytorch(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    process = psutil.Process(trainer._encoder._jinja_encoder._process.pid)

    times = trainer.measure_steps()
    assert 5 * times.step_seconds + times.longest_step_seconds > process.cpu_times().user
    assert not any("libtorch" in mapping.path for mapping in process.memory_maps())


def test_deleted_chat_is_not_trained_after_the_restart(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b")
    assert count_examples(trainer) == 2
    write_questions(tmp_path / "chats.jsonl", "new")
    kill_encoder(trainer)

    assert count_examples(trainer) == 1


def test_process_is_not_restarted_while_every_example_is_cached(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b")
    count_examples(trainer)
    process = (encoder := kill_encoder(trainer))._process

    assert count_examples(trainer) == 2 and encoder._process is process
