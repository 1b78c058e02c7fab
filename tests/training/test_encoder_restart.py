"""Rounds of a private job have steps while a killed tokenizer process restarts."""

import contextlib
import os
import resource
import threading

import psutil
import pytest

from fedlap.client.trainer import CallCancelledError
from tests.support.cluster import wait_until
from tests.training.test_crafted_templates import load_private_trainer, write_questions


def kill_encoder(trainer, should_block_restart=True):
    """With `should_block_restart` the next process never becomes ready, so a call that waits for it fails."""
    encoder = trainer.dataset._encoder
    if should_block_restart:
        encoder._command = ["sleep", "600"]
    encoder._process.kill()
    encoder._process.wait()
    return encoder


def kill_encoder_during_requests(trainer):
    send_request = trainer.dataset._encoder._send_request
    trainer.dataset._encoder._send_request = lambda request: kill_encoder(trainer) and send_request(request)


def count_steps(trainer, timeout_seconds=20):
    """Train a round on all examples. Return their number, and the event that ends the round."""
    trainer.set_cancel_event(cancel_event := threading.Event())
    (timer := threading.Timer(timeout_seconds, cancel_event.set)).start()
    try:
        trainer.start_round(0, 0)
        while trainer.train_step():
            pass
        return trainer.finish_round().example_count, cancel_event
    finally:
        timer.cancel()


def evaluate_model(trainer):
    trainer.set_cancel_event(threading.Event())
    trainer.evaluate_held_out()


def test_measurement_before_the_first_call_waits_for_the_restart(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    encoder = kill_encoder(trainer, should_block_restart=False)
    trainer.measure_steps()
    encoder._command = ["sleep", "600"]
    try:
        assert count_steps(trainer)[0] == 1
    finally:
        trainer.interrupt_call()


def test_measurement_waits_for_the_restart_after_a_kill_before_the_first_evaluation(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    encoder = kill_encoder(trainer, should_block_restart=False)
    trainer.set_cancel_event(cancel_event := threading.Event())
    cancel_event.set()  # The evaluation's scheduled time is shorter than a restart.
    with contextlib.suppress(CallCancelledError):
        trainer.evaluate_held_out()
    trainer.measure_steps()
    encoder._command = ["sleep", "600"]
    try:
        assert count_steps(trainer)[0] == 1
    finally:
        trainer.interrupt_call()


def test_restart_works_with_file_descriptors_above_1023(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(limits[0], min(8192, limits[1])), limits[1]))
    descriptors = [os.open(os.devnull, os.O_RDONLY) for _ in range(1024)]
    try:
        _, trainer = load_private_trainer(tmp_path, "", "Hello")
        kill_encoder(trainer, should_block_restart=False)
        trainer.measure_steps()
        assert count_steps(trainer)[0] == 1
    finally:
        for descriptor in descriptors:
            os.close(descriptor)
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_measurement_does_not_show_a_kill_that_a_chat_may_have_caused(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    evaluate_model(trainer)
    process = (encoder := kill_encoder(trainer, should_block_restart=False))._process
    trainer.measure_steps()

    assert encoder._process is process


@pytest.mark.parametrize("chat_count", [2, 6])
async def test_round_during_the_restart_trains_cached_examples_and_suspends_it_at_its_end(
    tmp_path, chat_count
):
    _, trainer = load_private_trainer(tmp_path, "", *(f"Hello {index}" for index in range(chat_count)))
    evaluate_model(trainer)
    encoder = kill_encoder(trainer)
    try:
        for _ in range(2):
            step_count, cancel_event = count_steps(trainer)
            assert step_count == 1 and len(trainer._history.trained_keys) == 1
            await wait_until(lambda: encoder._process.poll() is None)
            process = psutil.Process(encoder._process.pid)
            await wait_until(lambda p=process: p.status() != psutil.STATUS_STOPPED)
            cancel_event.set()
            await wait_until(lambda p=process: p.status() == psutil.STATUS_STOPPED)
    finally:
        trainer.interrupt_call()


async def test_all_chats_are_trained_after_the_restart(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b", "c")
    evaluate_model(trainer)
    encoder = kill_encoder(trainer, should_block_restart=False)
    count_steps(trainer)
    await wait_until(lambda: not encoder._is_restarting)

    assert count_steps(trainer)[0] == 3


def test_round_whose_request_the_kill_interrupts_has_a_result(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b")
    evaluate_model(trainer)
    kill_encoder_during_requests(trainer)
    try:
        assert count_steps(trainer)[0] == 1
    finally:
        trainer.interrupt_call()


def test_deleted_chat_is_not_trained_during_the_restart(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b")
    assert count_steps(trainer)[0] == 2
    write_questions(tmp_path / "chats.jsonl", "a", "new")
    kill_encoder(trainer)
    try:
        assert count_steps(trainer)[0] == 1
    finally:
        trainer.interrupt_call()


def test_process_is_not_restarted_while_every_example_is_cached(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "a", "b")
    count_steps(trainer)
    process = (encoder := kill_encoder(trainer))._process

    assert count_steps(trainer)[0] == 2 and encoder._process is process


@pytest.mark.xfail(
    strict=True, raises=CallCancelledError, reason="the client has no example without the process"
)
def test_round_has_a_step_although_the_first_chat_gets_the_process_killed(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    kill_encoder_during_requests(trainer)
    try:
        assert count_steps(trainer, timeout_seconds=0.2)[0] == 1
    finally:
        trainer.interrupt_call()
