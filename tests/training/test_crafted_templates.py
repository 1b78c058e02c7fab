"""Under a guarantee, what a chat template does with a chat stays invisible to the operator."""

import asyncio
import contextlib
import json
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

import psutil
import pytest

from fedlap.client import events
from fedlap.client.runner import serve_client
from fedlap.client.trainer import CallCancelledError
from fedlap.operations.job_control.jobs import submit_job_file
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.training.chats.files import read_chats
from fedlap.training.pytorch.causal_model import load_encoder
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import CHATML_TEMPLATE, create_checkpoint, create_messages, create_tokenizer
from tests.support.cluster import run_cluster, wait_until
from tests.support.imported_job import ImportedJob

HELD_OUT_QUESTIONS = "cfr"
"""write_questions makes a held-out chat of each of these letters, and of no other."""
ENDLESS_LOOP = "{% for i in range(100000) %}{% for j in range(100000) %}{% endfor %}{% endfor %}"
# One operation of the interpreter, during which no other thread of its process runs.
ENDLESS_POWER = "{% if 7 ** (messages | length * 10**9) > 0 %}{% endif %}"
HUGE_ALLOCATION = "{% if ('a' * (messages | length * 1100000000)) == '' %}{% endif %}"


def create_crafted_checkpoint(directory, statement):
    """The template runs `statement` for a chat that starts with "PIN"."""
    condition = "{% if messages[0]['content'].startswith('PIN') %}"
    create_tokenizer(condition + statement + "{% endif %}" + CHATML_TEMPLATE).save_pretrained(
        create_checkpoint(directory)
    )
    return directory


def write_questions(path, *questions):
    chats = ({"messages": create_messages(question, "I see.")} for question in questions)
    path.write_text("".join(json.dumps(chat) + "\n" for chat in chats))
    return path


def load_private_trainer(directory, statement, *questions, **options):
    checkpoint = create_crafted_checkpoint(directory / "model", statement)
    job = ImportedJob(checkpoint, directory, PrivacyPolicy(min_sum_size=2))
    trainer = ChatTrainer(write_questions(directory / "chats.jsonl", *questions), **options)
    assert job.load_trainer(trainer) == len(set(questions))
    return job, trainer


@pytest.mark.parametrize("statement", [ENDLESS_LOOP, ENDLESS_POWER], ids=["loop", "power"])
async def test_client_takes_part_in_two_jobs_although_the_template_never_returns(tmp_path, statement):
    create_crafted_checkpoint(tmp_path / "model", statement)
    job_path, history = tmp_path / "job.toml", {"PIN 7381": [], "Hello": []}
    job_path.write_text(
        'model = "model"\nrounds = 4\nclients_per_round = 2\nlocal_steps = 3\nmax_length = 96\n'
        "privacy_epsilon = 8"
    )

    async def run_client(cluster, index, question):
        trainer = ChatTrainer(write_questions(tmp_path / f"{index}.jsonl", question))
        profile, observer = cluster.create_profile("device", f"client-{index}"), history[question].append
        await serve_client(profile, tmp_path / f"client-{index}", trainer, observer=observer)

    def list_events(question, event_type):
        return [event for event in history[question] if isinstance(event, event_type)]

    async with run_cluster(tmp_path / "cluster") as cluster, asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_client(cluster, *item)) for item in enumerate(history)]
        for job_count in (1, 2):
            job_id = (await submit_job_file(cluster.operator, job_path)).job_id
            await wait_until(lambda n=job_count: len(list_events("PIN 7381", events.JobCompleted)) == n)
            status = await cluster.operator.get_job(job_id)
            assert [summary.counted_count for summary in status.history] == [2] * 4
        for task in tasks:
            task.cancel()

    assert {event.metadata.weight for event in list_events("PIN 7381", events.UpdateEncoded)} == {0}
    assert any(event.metadata.weight for event in list_events("Hello", events.UpdateEncoded))


def test_loading_counting_and_measuring_render_no_chat(tmp_path):
    _, trainer = load_private_trainer(tmp_path, ENDLESS_LOOP, *(f"PIN {index}" for index in range(5)))
    times = trainer.measure_steps()

    assert trainer.count_examples() == 5 and times.step_seconds > 0 and times.longest_step_seconds > 0


def test_chats_without_a_reply_are_not_counted(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    records = [{"messages": [{"role": "user", "content": "Hello"}]}] * 2
    (tmp_path / "chats.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))

    assert trainer.count_examples() == 0


def test_chat_that_exceeds_the_memory_limit_is_skipped(tmp_path):
    _, trainer = load_private_trainer(tmp_path, HUGE_ALLOCATION, "PIN 7381", "Hello")
    trainer.start_round(0, 0)

    assert len(trainer.dataset.draw_batch(2)) == 1


def test_client_process_receives_a_bounded_number_of_windows(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    messages = create_messages("Hello", "a " * 50_000)
    (tmp_path / "long.jsonl").write_text(json.dumps({"messages": messages}) + "\n")
    [chat], encoder = read_chats(tmp_path / "long.jsonl"), trainer.dataset._encoder

    assert len(encoder.encode_windows(chat, 0)) == 512
    assert "over 512 windows" in encoder.skipped_replies.list_causes()[0]


def test_examples_equal_those_of_the_client_process_also_after_a_kill(tmp_path):
    previous_children = set(psutil.Process().children())
    job, trainer = load_private_trainer(tmp_path, "", "Hello " * 30)
    [chat], encoder = read_chats(tmp_path / "chats.jsonl"), trainer.dataset._encoder
    expected_keys = [item.key for item in load_encoder(job.asset_directory, 64).encode_windows(chat, 0)]
    assert [item.key for item in encoder.encode_windows(chat, 0)] == expected_keys != []

    [child] = set(psutil.Process().children()) - previous_children
    child.kill()

    assert [item.key for item in encoder.encode_windows(chat, 0)] == expected_keys


def test_chat_is_encoded_again_if_the_process_is_killed_while_it_works(tmp_path):
    previous_children = set(psutil.Process().children())
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    [chat], encoder = read_chats(tmp_path / "chats.jsonl"), trainer.dataset._encoder
    [child] = set(psutil.Process().children()) - previous_children
    send_request = encoder._jinja_encoder._send_request

    def kill_and_send_request(request):
        encoder._jinja_encoder._send_request = send_request
        child.kill()
        return send_request(request)

    encoder._jinja_encoder._send_request = kill_and_send_request

    assert len(encoder.encode_windows(chat, 0)) == 1 and not child.is_running()


async def test_cancelled_call_frees_the_thread_and_suspends_the_template(tmp_path):
    previous_children = set(psutil.Process().children())
    _, trainer = load_private_trainer(tmp_path, ENDLESS_LOOP, "PIN 7381")
    [child] = set(psutil.Process().children()) - previous_children
    trainer.set_cancel_event(cancel_event := threading.Event())
    trainer.start_round(0, 0)
    step = asyncio.create_task(asyncio.to_thread(trainer.train_step))
    try:
        await wait_until(lambda: trainer.dataset._encoder._jinja_encoder._replies)
        cancel_event.set()
        assert not await step
        await wait_until(lambda: child.status() == psutil.STATUS_STOPPED)
    finally:
        trainer.interrupt_call()


async def test_stored_reply_does_not_resume_the_template_of_another_chat(tmp_path):
    previous_children = set(psutil.Process().children())
    _, trainer = load_private_trainer(tmp_path, ENDLESS_LOOP, "Hello", "PIN 7381")
    [child], encoder = set(psutil.Process().children()) - previous_children, trainer.dataset._encoder
    chats = read_chats(tmp_path / "chats.jsonl")
    child.suspend()
    try:
        # The process gets no SIGCONT, so both calls are cancelled while their requests run.
        for count, chat in enumerate(chats, 1):
            with mock.patch.object(encoder._jinja_encoder, "_set_suspended"):
                trainer.set_cancel_event(cancel_event := threading.Event())
                call = asyncio.create_task(asyncio.to_thread(encoder.encode_windows, chat, 0))
                await wait_until(
                    lambda: any(reply.running() for reply in list(encoder._jinja_encoder._replies.values()))
                )
                cancel_event.set()
                with pytest.raises(CallCancelledError):
                    await call
            if count == 1:
                child.resume()
                await wait_until(
                    lambda: all(reply.done() for reply in encoder._jinja_encoder._replies.values())
                )
        child.suspend()
        await wait_until(lambda: child.status() == psutil.STATUS_STOPPED)
        trainer.set_cancel_event(threading.Event())

        assert encoder.encode_windows(chats[0], 0) and child.status() == psutil.STATUS_STOPPED
    finally:
        trainer.interrupt_call()


async def test_suspended_tokenizer_process_ends_with_its_killed_client(tmp_path):
    program = (
        "import sys; from fedlap.training.encoding.isolated_encoder import IsolatedEncoder; "
        "encoder = IsolatedEncoder(sys.argv[1], 64, [], 999); encoder.wait_until_ready(); "
        "print(flush=True); input()"
    )
    # PR_SET_CHILD_SUBREAPER, as in a container: the kernel then sends no SIGHUP to the orphan.
    reaper_program = (
        "import ctypes, subprocess, sys; ctypes.CDLL(None).prctl(36, ctypes.c_ulong(1)); "
        "subprocess.run([sys.executable, '-c', *sys.argv[1:]]); input()"
    )
    arguments = reaper_program, program, create_crafted_checkpoint(tmp_path / "model", "")
    pipes = dict.fromkeys(("stdin", "stdout"), asyncio.subprocess.PIPE)
    reaper = await asyncio.create_subprocess_exec(sys.executable, "-c", *arguments, **pipes)
    assert await reaper.stdout.readline()
    client, child = psutil.Process(reaper.pid).children(recursive=True)
    try:
        child.suspend()
        await wait_until(lambda: child.status() == psutil.STATUS_STOPPED)
        client.kill()
        await wait_until(lambda: child.status() == psutil.STATUS_ZOMBIE)
    finally:
        with contextlib.suppress(psutil.NoSuchProcess):
            child.kill()
        await reaper.communicate(b"\n")


def test_cancelled_choice_of_the_held_out_chat_is_repeated(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", *"abde", HELD_OUT_QUESTIONS[0])
    trainer.set_cancel_event(cancel_event := threading.Event())
    cancel_event.set()
    with pytest.raises(CallCancelledError):
        trainer.evaluate_held_out()
    cancel_event.clear()
    trainer.start_round(0, 0)

    assert len(trainer.dataset.draw_batch(5)) == 4 and trainer.evaluate_held_out() > 0


def test_error_of_the_model_fails_the_measurement(tmp_path):
    _, trainer = load_private_trainer(tmp_path, "", "Hello")
    trainer.backend.accumulate_gradients = mock.Mock(side_effect=MemoryError)

    with pytest.raises(MemoryError):
        trainer.measure_steps()


def test_interruption_ends_a_step_that_waits_for_the_template(tmp_path):
    _, trainer = load_private_trainer(tmp_path, ENDLESS_LOOP, "PIN 7381")
    trainer.start_round(0, 0)
    with ThreadPoolExecutor(1) as thread:
        step = thread.submit(trainer.train_step)
        trainer.interrupt_call()

        assert isinstance(step.exception(), RuntimeError)


def test_peak_memory_of_the_tokenizer_process_does_not_depend_on_the_chat(tmp_path):
    previous_children = set(psutil.Process().children())
    allocation = "{% if ('a' * (messages | length * 100000000)) == '' %}{% endif %}"
    _, trainer = load_private_trainer(tmp_path, allocation, "Hello", "PIN 7381")
    peak_sizes_kib = []
    for chat in read_chats(tmp_path / "chats.jsonl"):
        trainer.dataset._encoder.encode_windows(chat, 0)
        [child] = set(psutil.Process().children()) - previous_children
        status = Path(f"/proc/{child.pid}/status").read_text()
        peak_sizes_kib.append(int(status.partition("VmHWM:")[2].split()[0]))

    assert peak_sizes_kib[1] - peak_sizes_kib[0] < 50_000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a template's processor time is only limited")
def test_processor_time_of_the_tokenizer_process_does_not_depend_on_the_chat(tmp_path):
    previous_children = set(psutil.Process().children())
    loop = "{% for i in range(100) %}{% for j in range(100000) %}{% endfor %}{% endfor %}"
    _, trainer = load_private_trainer(tmp_path, loop * 5, "Hello", "PIN 7381")
    [child], durations = set(psutil.Process().children()) - previous_children, []
    for chat in read_chats(tmp_path / "chats.jsonl"):
        start_seconds = child.cpu_times().user
        trainer.dataset._encoder.encode_windows(chat, 0)
        durations.append(child.cpu_times().user - start_seconds)

    assert durations[1] - durations[0] < 0.05
