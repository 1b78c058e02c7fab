"""Emulated phones against real servers."""

import asyncio
import sys

import numpy as np

from fedlap.model.importer import import_checkpoint
from fedlap.operations.cluster.provisioning import load_authority
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.job import JobSpec
from fedlap.simulation.fleet.spec import READY_LINE, START_LINE, Behaviour, ClientFault, WorkerSpec
from fedlap.simulation.history import (
    DownloadFinished,
    PresenceChanged,
    RevisionSampled,
    UpdateCreated,
    UploadAnswered,
)
from fedlap.simulation.history_files import History
from fedlap.simulation.results import FaultObserved
from fedlap.simulation.run_directory import RunDirectory
from tests.support.checkpoints import create_checkpoint, write_chats
from tests.support.cluster import wait_until
from tests.support.fleet import audit_run, open_model_store, run_fleet
from tests.support.scenarios import create_plan
from tests.support.trainer import create_tiny_model


async def test_misbehaving_phones_finish_a_job_that_passes_the_audit(tmp_path):
    model = create_tiny_model(open_model_store(tmp_path), parameter_count=70_001)
    spec = JobSpec(rounds=14, clients_per_round=16, min_updates=2, local_steps=4)
    behaviour = Behaviour(
        train_seconds=0.3,
        reconnect_fraction=0.4,
        delayed_fraction=0.2,
        dropout_fraction=0.1,
        invalid_fraction=0.1,
        online_rounds=20,
        offline_rounds=2,
    )
    async with run_fleet(tmp_path, model, spec, behaviour, spare_phone_count=8) as run:
        pass

    answers = run.list_records(UploadAnswered)
    defective_digests = {update.digest for update in run.list_records(UpdateCreated) if update.defect}
    assert {answer.digest for answer in answers if answer.status == "invalid"} <= defective_digests
    outcomes = {(answer.misbehaviour, answer.status) for answer in answers}
    assert outcomes >= {("cut", "failed"), ("cut", "partial"), ("cut", "received"), (None, "invalid")}
    assert {"held_back", "repeat"} <= {answer.misbehaviour for answer in answers}
    assert {"start", "window", "dropout"} <= {item.cause for item in run.list_records(PresenceChanged)}
    assert audit_run(tmp_path) == []


async def test_phones_recover_from_every_client_fault(tmp_path):
    model = create_tiny_model(open_model_store(tmp_path))
    actions = ("kill", "pause", "wipe_disk", "restore_old_disk", "corrupt_disk", "fill_disk", "hang_load")
    spec = JobSpec(rounds=10, clients_per_round=7, min_updates=7, local_steps=4)
    async with run_fleet(tmp_path, model, spec, Behaviour(train_seconds=0.1)) as run:
        await run.wait_for_install(3)
        for index, action in enumerate(actions):
            run.apply_fault(f"phone-{index}", action, 3600 if action == "hang_load" else 0.2)
        await wait_until(lambda: len(run.list_records(FaultObserved)) == len(actions))
        run.apply_fault("phone-6", "hang_load", 1e-9)  # This restarts the client and ends the hang.
        await run.wait_for_install(spec.rounds, len(actions))

    restarted_ids = {item.client_id for item in run.list_records(PresenceChanged) if item.cause == "fault"}
    assert restarted_ids >= {"phone-0", "phone-2", "phone-3", "phone-4"}
    assert len(run.list_records(FaultObserved)) == len(actions)
    assert "phone-4" in {
        item.client_id for item in run.list_records(DownloadFinished) if item.full_block is not None
    }
    assert audit_run(tmp_path) == []


async def test_large_blocks_share_the_decoding_and_pass_the_sampled_audit(tmp_path):
    model = create_tiny_model(open_model_store(tmp_path), block_count=2, parameter_count=10_000_001)
    spec = JobSpec(rounds=3, clients_per_round=3, min_updates=3, local_steps=4)
    async with run_fleet(tmp_path, model, spec, Behaviour(train_seconds=0.2, reconnect_fraction=0.5)) as run:
        await run.wait_for_install(spec.rounds, 3)

    assert len(run.list_records(RevisionSampled)) == spec.rounds
    assert audit_run(tmp_path) == []


async def test_real_training_phones_survive_disk_faults_and_pass_the_audit(tmp_path):
    blobs = open_model_store(tmp_path)
    model = import_checkpoint(
        create_checkpoint(tmp_path / "checkpoint"), lambda parts: blobs.write_blob(b"".join(parts))
    )
    spec = JobSpec(rounds=6, clients_per_round=3, min_updates=3, local_steps=2, max_length=64)
    behaviour = Behaviour(train_seconds=0.1, reconnect_fraction=0.5)
    async with run_fleet(
        tmp_path, model, spec, behaviour, chat_path=write_chats(tmp_path / "chats.jsonl")
    ) as run:
        await run.wait_for_install(2)
        for index, action in enumerate(("wipe_disk", "restore_old_disk", "corrupt_disk")):
            run.apply_fault(f"phone-{index}", action)

    assert {update.seed for update in run.list_records(UpdateCreated)} == {None}
    assert audit_run(tmp_path) == []


async def test_worker_reports_readiness_takes_faults_and_stops_at_the_end_of_its_input(tmp_path):
    plan, run = create_plan(tmp_path), RunDirectory(tmp_path / "run")
    create_tiny_model(open_model_store(tmp_path))
    spec = WorkerSpec(
        seed=1,
        coordinator_urls=plan.list_urls("coordinator"),
        ca_certificate=load_authority(run.cluster_directory).ca_certificate,
        behaviour=Behaviour(train_seconds=1),
        history_directory=str(tmp_path / "history"),
        initial_blob_directory=str(tmp_path / "model"),
        scratch_directory=str(tmp_path / "scratch"),
        arrival_seconds=1e9,  # The plan's servers do not run.
    )
    (spec_path := tmp_path / "worker.json").write_bytes(encode_message(spec))
    np.save(table_path := tmp_path / "phones.npy", plan.create_phone_table()[:2])
    worker = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "fedlap.simulation.fleet.worker", run.root, spec_path, table_path),
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
    )
    try:
        assert (await worker.stdout.readline()).decode().strip() == READY_LINE
        fault = ClientFault(action="kill", client_ids=("phone-1", "phone-2"), duration_seconds=0)
        worker.stdin.write(b"%s\n%s\n" % (START_LINE.encode(), encode_message(fault)))
        offline_ids = await wait_until(
            lambda: [
                record.client_id
                for record in History(tmp_path / "history").get_records(PresenceChanged)
                if not record.is_online
            ]
        )
    finally:
        worker.stdin.close()
        await worker.wait()
    assert (offline_ids, worker.returncode) == (["phone-1"], 0)
