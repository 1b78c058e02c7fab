"""Answers to uploads that arrive while their client ends, or after it has left the job."""

import asyncio
from types import SimpleNamespace

from fedlap.client import events
from fedlap.client.client import Client
from fedlap.client.interfaces import PendingUpdate
from fedlap.protocol.device_messages import UploadReply
from fedlap.protocol.job import JobSpec
from fedlap.simulation.fleet.recorder import Recorder
from fedlap.simulation.fleet.session import Session
from fedlap.simulation.fleet.spec import Behaviour
from fedlap.simulation.history import BlockResynced
from tests.support.cluster import wait_until
from tests.support.fleet import open_model_store, run_fleet
from tests.support.trainer import create_tiny_model

SPEC = JobSpec(rounds=8, clients_per_round=3, min_updates=3, local_steps=4)


async def test_answer_between_the_cancellation_and_the_shutdown_causes_a_resync(tmp_path, monkeypatch):
    run_client = Client.run

    async def answer_after_cancellation(client):
        task = asyncio.create_task(run_client(client))
        try:
            await asyncio.shield(task)
        finally:
            task.cancel()
            client.apply_upload_reply(PendingUpdate("fleet", 1, 0, "", None), UploadReply("stale", ""))
            await asyncio.wait([task])

    monkeypatch.setattr(Client, "run", answer_after_cancellation)
    model = create_tiny_model(open_model_store(tmp_path))
    async with run_fleet(tmp_path, model, SPEC, Behaviour(train_seconds=0.1)) as run:
        await run.wait_for_install(1, 3)
        run.apply_fault("phone-0", "kill")
    assert ("phone-0", 0) in {(item.client_id, item.block) for item in run.list_records(BlockResynced)}


async def test_background_upload_ends_before_its_client(tmp_path, monkeypatch):
    run_client, uploads, open_counts = Client.run, {}, []

    async def hold_upload(session, update, kind):
        if session._context.phone.client_id == "phone-0" and not open_counts:
            uploads[asyncio.current_task()] = session._client
            await asyncio.Future()

    async def count_open_uploads(client):
        try:
            await run_client(client)
        finally:
            if client in uploads.values():
                open_counts.append(sum(not task.cancelling() for task in uploads))

    monkeypatch.setattr(Client, "run", count_open_uploads)
    monkeypatch.setattr(Session, "_deliver_late", hold_upload)
    model = create_tiny_model(open_model_store(tmp_path))
    async with run_fleet(tmp_path, model, SPEC, Behaviour(train_seconds=0.1, delayed_fraction=1)) as run:
        monkeypatch.setattr("fedlap.simulation.fleet.session._REPEATED_SHARE", 1)
        await wait_until(lambda: uploads)
        run.apply_fault("phone-0", "kill")
        await wait_until(lambda: open_counts)
    assert open_counts[0] == 0


def test_answer_after_a_move_to_another_job_is_recorded_for_the_job_of_its_update():
    records = []
    recorder = Recorder("phone-0", records.append, set())
    update = PendingUpdate("first", 1, 0, "", SimpleNamespace(digest="0" * 64))
    recorder.record_event(events.JobOpened("second", 0, 0))
    recorder.record_event(events.UploadStarted(update, "aggregator-1", 0))
    recorder.record_event(events.UploadEnded(update, "aggregator-1", 0, UploadReply("counted", "")))
    assert (records[-1].status, records[-1].job_id) == ("counted", "first")


async def test_answer_before_the_start_causes_a_resync(tmp_path, monkeypatch):
    run_client, started_ids = Client.run, set()

    async def answer_before_restart(client):
        if (client_id := client._identity[0]) in started_ids:
            client.apply_upload_reply(PendingUpdate("fleet", 1, 0, "", None), UploadReply("stale", ""))
        started_ids.add(client_id)
        await run_client(client)

    monkeypatch.setattr(Client, "run", answer_before_restart)
    model = create_tiny_model(open_model_store(tmp_path))
    async with run_fleet(tmp_path, model, SPEC, Behaviour(train_seconds=0.1)) as run:
        await run.wait_for_install(1, 3)
        run.apply_fault("phone-0", "kill")
    assert ("phone-0", 0) in {(item.client_id, item.block) for item in run.list_records(BlockResynced)}
