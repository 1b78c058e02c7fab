"""The count of a private job's examples, on a virtual clock."""

import asyncio
import time

import pytest

from tests.client.scheduled_client import MeasuredTrainer, load_client
from tests.client.virtual_threads import use_virtual_clock


class CountingTrainer(MeasuredTrainer):
    stored_count, count_seconds, count_error, call_count = 0, 0.0, None, 0

    def load_model(self, *arguments):
        super().load_model(*arguments)
        return self.stored_count

    def count_examples(self):
        self.call_count += 1
        time.sleep(self.count_seconds)
        if self.count_error:
            raise self.count_error
        return self.stored_count


@use_virtual_clock
async def test_duration_of_a_count_does_not_depend_on_the_trainer(tmp_path):
    async with load_client(tmp_path, trainer := CountingTrainer(), privacy_epsilon=8.0) as client:
        durations = []
        for settings in [(0.0, None), (0.0, ValueError()), *[(20.0, None)] * 3]:
            trainer.count_seconds, trainer.count_error = settings
            start_time = time.monotonic()
            assert await client.learner.count_examples() == 0
            durations.append(time.monotonic() - start_time)
        assert durations == pytest.approx(durations[:1] * 5, abs=0.005)

        await asyncio.sleep(100)
        assert trainer.call_count == 4  # Only the last of the queued calls runs.
        trainer.count_seconds, trainer.stored_count = 0.0, 7
        assert await client.learner.count_examples() == 7
