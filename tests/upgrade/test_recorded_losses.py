"""A job from before the paired evaluation still shows the losses that it recorded."""

import msgspec

from fedlap.cli.display import format_round
from fedlap.coordinator.dashboard.job_view import create_job_view
from fedlap.protocol.operator_messages import RoundSummary
from tests.upgrade.archives import extract_archive, run_nodes


async def test_status_and_dashboard_show_the_losses_of_release_0_4_0_and_claim_no_gain(tmp_path, monkeypatch):
    async with run_nodes(extract_archive("release_0_4_0.tar.xz", tmp_path, monkeypatch)) as operator:
        jobs = [await operator.get_job(job_id) for job_id in ("finished", "plain")]
    for job in jobs:
        view, first = create_job_view(job, 0), job.history[0]
        assert view.charts["loss"]["training"][0] == (1, first.train_loss)
        assert view.charts["loss"]["held out"][0][1] == first.initial_held_out_loss > 0
        assert f" {first.train_loss:.3f} " in format_round(first)
        assert (job.quality.gain, view.answers["quality"].headline) == (None, "Not measured")
    # These jobs measured no later version.
    detail = {"error": 0.4, "bins": [1.5, 0.5], "reporter_digest": "0" * 12}
    fields = msgspec.to_builtins(first) | {"held_out_loss": 2.5, "held_out_detail": detail}
    assert format_round(msgspec.convert(fields, RoundSummary)).endswith("loss 2.50 ±0.40")
