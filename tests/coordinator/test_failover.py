from fedlap import failpoints
from fedlap.client import events
from fedlap.operations.provisioning import create_access_profile
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_servers, wait_for_phase
from tests.support.clients import Device, run_devices
from tests.support.trainer import submit_tiny_job


async def test_a_change_of_leader_costs_no_client_its_invitation_or_its_deadline(tmp_path):
    failures = []

    async def fail_once(step, round_number):
        if (step, round_number) == ("commit.announced", 4) and not failures:
            failures.append(step)
            raise OSError("injected failure, which ends the leader's epoch")

    failpoints.install_handler(fail_once)
    try:
        async with run_servers(tmp_path) as operator:
            names = [f"client-{index}" for index in range(3)]
            devices = [
                Device(create_access_profile(tmp_path, "device", name), tmp_path / name) for name in names
            ]
            async with run_devices(*devices):
                await submit_tiny_job(operator, tmp_path / "model", JobSpec(rounds=12, clients_per_round=3))
                await wait_for_phase(operator, "tiny", "finished")
    finally:
        failpoints.install_handler(None)
    first_deadlines = []
    for device in devices:
        replies = [event.reply for event in device.list_events(events.CheckInAnswered)]
        indices = [index for index, reply in enumerate(replies) if reply.assignments]
        replies = replies[indices[0] : indices[-1] + 1]
        assert all(reply.is_invited for reply in replies)
        first_reply = next(reply for reply in replies if reply.position.epoch > replies[0].position.epoch)
        first_deadlines.append(first_reply.assignments[0].deadline_seconds)
    assert None not in first_deadlines
