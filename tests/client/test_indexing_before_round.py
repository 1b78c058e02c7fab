"""The indexing of a changed chat file before a private job's first round, on a virtual clock."""

import asyncio
import time

import pytest

from tests.client.scheduled_client import LOCAL_STEPS, MeasuredTrainer, load_client
from tests.client.virtual_threads import use_virtual_clock


class IndexingTrainer(MeasuredTrainer):
    """Like ChatTrainer, it indexes a changed file in the first count or round, and not in load_model."""

    indexing_seconds = 0.0

    def _refresh_index(self):
        duration_seconds, self.indexing_seconds = self.indexing_seconds, 0.0
        time.sleep(duration_seconds)

    def count_examples(self):
        self._refresh_index()
        return 1

    def start_round(self, *arguments):
        self._refresh_index()
        super().start_round(*arguments)


@pytest.mark.parametrize(
    "indexing_seconds",
    [0.0, pytest.param(20.0, marks=pytest.mark.xfail(strict=True, reason="UNFIXED: the round indexes"))],
)
@use_virtual_clock
async def test_first_round_has_a_result_after_a_change_of_the_chat_file(tmp_path, indexing_seconds):
    trainer = IndexingTrainer()
    trainer.indexing_seconds = indexing_seconds
    async with load_client(tmp_path, trainer, privacy_epsilon=8.0) as client:
        await asyncio.sleep(1.0)
        assert (await client.train_round()).step_count == LOCAL_STEPS
