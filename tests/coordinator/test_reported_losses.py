"""The losses in a job's status, and its self-pause, with real servers and real clients."""

import dataclasses

import numpy as np
import pytest

from fedlap.codec.floats import convert_to_float32
from fedlap.protocol.job import JobSpec
from tests.coordinator.fleet import run_clients, run_servers, wait_for_status
from tests.support.trainer import TinyTrainer, submit_tiny_job


class ScriptedTrainer(TinyTrainer):
    """`get_loss` gets the number of rounds so far. The held-out loss adds the distance from version 0."""

    def __init__(self, get_loss, weight_step=0.0, step_seconds=0.01, first_step_round=1):
        super().__init__(step_seconds=step_seconds)
        self._get_loss, self._weight_step, self.round_count = get_loss, weight_step, 0
        self.first_step_round = first_step_round

    def load_model(self, *arguments):
        example_count = super().load_model(*arguments)
        self._initial_weights = self._read_weights()
        return example_count

    def finish_round(self):
        result = super().finish_round()
        self.round_count += 1
        delta = np.full_like(result.delta, self._weight_step * (self.round_count >= self.first_step_round))
        return dataclasses.replace(result, delta=delta, train_loss=self._get_loss(self.round_count))

    def evaluate_held_out(self):
        distance = abs(float(np.mean(self._read_weights() - self._initial_weights)))
        return (self._get_loss(self.round_count) or 0) + 1000 * distance

    def _read_weights(self):
        return convert_to_float32(np.concatenate(self.blocks), self._job.layout.dtype)


async def run_job(tmp_path, trainers, **settings):
    """Return the status once the job has paused or finished."""
    spec = JobSpec(**{"clients_per_round": len(trainers), "local_steps": 4, "update_rms": 0.01} | settings)
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        await submit_tiny_job(operator, tmp_path / "model", spec)
        return await wait_for_status(operator, "tiny", lambda status: status.phase in ("paused", "finished"))


async def test_training_loss_is_the_mean_and_is_only_displayed(tmp_path):
    trainers = [ScriptedTrainer(lambda count: 1.0), ScriptedTrainer(lambda count: 4.0 if count < 6 else 30.0)]
    status = await run_job(tmp_path, trainers, rounds=14)
    assert [summary.train_loss for summary in status.history] == [2.5] * 5 + [15.5] * 9
    assert status.reason_code == "finished"


async def test_replacements_with_higher_losses_do_not_pause_the_job(tmp_path):
    first, later = ([ScriptedTrainer(lambda count, loss=loss: loss) for _ in range(2)] for loss in (2.0, 3.3))
    async with run_servers(tmp_path) as operator:
        async with run_clients(tmp_path, first):
            spec = JobSpec(rounds=10_000, clients_per_round=2, local_steps=4, update_rms=0.01)
            await submit_tiny_job(operator, tmp_path / "model", spec)
            await wait_for_status(operator, "tiny", lambda status: status.latest_version >= 5)

        def has_outcome(status):
            return status.phase == "paused" or sum((item.train_loss or 0) > 3 for item in status.history) >= 8

        async with run_clients(tmp_path, later, first_index=2):
            status = await wait_for_status(operator, "tiny", has_outcome)
    assert status.phase == "running"


async def test_members_with_lower_losses_that_go_offline_do_not_pause_the_job(tmp_path):
    leaving, staying = (
        [ScriptedTrainer(lambda count, loss=loss: loss) for _ in range(2)] for loss in (0.9, 3.3)
    )
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, staying):
        async with run_clients(tmp_path, leaving, first_index=2):
            spec = JobSpec(rounds=10_000, clients_per_round=4, local_steps=4, update_rms=0.01)
            await submit_tiny_job(operator, tmp_path / "model", spec)
            await wait_for_status(
                operator,
                "tiny",
                lambda status: [item.counted_count for item in status.history[-8:]] == [4] * 8,
            )

        def has_outcome(status):
            counts = [item.counted_count for item in status.history[-8:]]
            return status.phase == "paused" or counts == [2] * 8

        status = await wait_for_status(operator, "tiny", has_outcome)
    assert status.phase == "running"


async def test_replacements_during_a_pause_do_not_pause_the_job_again(tmp_path):
    first, later = ([ScriptedTrainer(lambda count, loss=loss: loss) for _ in range(2)] for loss in (2.0, 3.3))
    async with run_servers(tmp_path) as operator:
        async with run_clients(tmp_path, first):
            spec = JobSpec(rounds=10_000, clients_per_round=2, local_steps=4, update_rms=0.01)
            await submit_tiny_job(operator, tmp_path / "model", spec)
            await wait_for_status(operator, "tiny", lambda status: status.latest_version >= 5)
            await operator.control_job("tiny", "pause")

        def has_outcome(status):
            return status.phase == "paused" or sum((item.train_loss or 0) > 3 for item in status.history) >= 8

        async with run_clients(tmp_path, later, first_index=2):
            await operator.control_job("tiny", "resume")
            status = await wait_for_status(operator, "tiny", has_outcome)
    assert status.phase == "running"


async def test_the_finished_job_states_the_gain_that_its_clients_measured(tmp_path):
    class DecayTrainer(TinyTrainer):
        """Its update is the same for every step count, because a deadline can cut the steps."""

        def finish_round(self):
            return dataclasses.replace(super().finish_round(), delta=-0.15 * self._start)

    class RecordingTrainer(DecayTrainer):
        def evaluate_held_out(self):
            losses.append(super().evaluate_held_out())
            return losses[-1]

    losses = []
    trainers = [RecordingTrainer(step_seconds=0.002), *(DecayTrainer(step_seconds=0.002) for _ in range(2))]
    status = await run_job(tmp_path, trainers, rounds=12, local_steps=20, min_updates=3)
    assert [summary.gain.version for summary in status.history if summary.gain] == [1, 5, 10]
    gain = status.quality.gain
    assert gain.value > gain.error and gain.value == pytest.approx(np.ptp(losses[-2:]), abs=1e-3)
    assert f"version 10 gains {gain.format_value()} nats of held-out loss over version 0" in status.reason


async def test_counted_steps_are_those_that_ran_and_the_reason_names_a_missing_check(tmp_path):
    class ShortTrainer(TinyTrainer):
        def train_step(self):
            return self._step_count < 1 and super().train_step()

        def evaluate_held_out(self):
            return None

    status = await run_job(tmp_path, [ShortTrainer() for _ in range(2)], rounds=4, local_steps=7)
    assert [summary.counted_steps for summary in status.history] == [2] * 4
    assert status.history[0].scheduled_steps == 14
    assert status.reason.endswith("report a held-out loss, so the self-pause cannot detect a rise")


async def test_held_out_loss_excludes_the_clients_own_update(tmp_path):
    trainers = [ScriptedTrainer(lambda count: 2.0, step, step_seconds=0.001) for step in (0.005, -0.005)]
    status = await run_job(tmp_path, trainers, rounds=8, local_steps=100)
    assert status.reason_code == "finished"
    assert [summary.gain.value for summary in status.history[2:]] == pytest.approx([0.0] * 6, abs=0.05)


async def test_only_a_resumption_after_a_divergence_accepts_the_risen_loss(tmp_path):
    trainers = [ScriptedTrainer(lambda count: 1.0, 0.01, 0.0005, first_step_round=10_000) for _ in range(2)]
    async with run_servers(tmp_path) as operator, run_clients(tmp_path, trainers):
        spec = JobSpec(rounds=10_000, clients_per_round=2, local_steps=50, update_rms=0.01)
        await submit_tiny_job(operator, tmp_path / "model", spec)
        await wait_for_status(operator, "tiny", lambda status: status.latest_version >= 5)
        version = (await operator.control_job("tiny", "pause")).latest_version
        for first_step_round, expected_phase in ((1, "paused"), (10_000, "running")):
            for trainer in trainers:
                trainer.first_step_round = first_step_round
            await operator.control_job("tiny", "resume")
            status = await wait_for_status(
                operator,
                "tiny",
                lambda status, limit=version + 12: status.phase == "paused" or status.latest_version > limit,
            )
            assert status.phase == expected_phase
            version = status.latest_version


async def test_a_cohort_of_30_is_evaluated_in_three_sets(tmp_path):
    trainers = [TinyTrainer() for _ in range(30)]
    status = await run_job(tmp_path, trainers, rounds=2, local_steps=20, min_updates=30, overlap=False)
    counts = [sums.evaluated_count for sums in status.history[-1].statistics.set_sums]
    # The key holders withhold a set of one client.
    assert len(counts) == 3 and max(counts) < 29 <= sum(counts)
    assert status.quality.gain.value > status.quality.gain.error
