"""A job from before the paired evaluation still shows the losses that it recorded."""

from fedlap.cli.display import format_round
from fedlap.coordinator.dashboard.job_view import create_job_view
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
    summary = next(item for job in jobs for item in job.history if item.held_out_loss)
    assert format_round(summary).endswith(f"loss {summary.held_out_loss:.3f}")
