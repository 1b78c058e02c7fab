"""Several jobs on real server and worker processes."""

import json
import subprocess
import sys

import pytest

from fedlap.protocol.errors import InvalidInputError
from fedlap.simulation.audit.checks import AuditResult
from fedlap.simulation.history import AssignmentReceived, ManifestAccepted, VersionInstalled
from fedlap.simulation.history_files import History, HistoryWriter
from fedlap.simulation.report.figures import create_report
from fedlap.simulation.results import JobSubmitted
from fedlap.simulation.scenario import load_scenario
from tests.support.scenarios import create_plan, format_fault, write_scenario

OTHER_JOB = """
[[fleet.groups]]
share = 0.5
attributes = { locale = "de-DE" }
[[other_jobs]]
start_round = 1
rounds = 4
clients_per_round = 4
eligibility = { locale = ["de-DE"] }
"""


def test_other_job_runs_on_its_eligible_phones_and_passes_the_audit(tmp_path):
    path = write_scenario(tmp_path, OTHER_JOB + format_fault(3, "upload", "kill", "aggregator"))
    command = [sys.executable, "-m", "fedlap", "simulate", path, "--output-dir", tmp_path / "run"]
    subprocess.run([*command, "--set", "rounds=20", "--set", "fleet.population=40"], check=True)

    report = json.loads((tmp_path / "run" / "report.json").read_text())
    assert report["violations"] == report["errors"] == []
    job = report["jobs"]["other-1"]
    assert (report["rounds_committed"], job["rounds_committed"]) == (20, 4)
    assert report["max_other_job_ratio"] == job["effective_ratio"] > 0 < job["counted_work"]
    assert "other-1" in (tmp_path / "run" / "report.html").read_text()


@pytest.mark.parametrize(("round_count", "is_behind"), [(8, True), (9, False)])
def test_other_job_must_commit_90_percent_of_the_rounds_that_fit(tmp_path, round_count, is_behind):
    plan = create_plan(tmp_path, OTHER_JOB.replace("rounds = 4", "rounds = 40"))
    HistoryWriter(tmp_path / "history", "test").flush_records(
        AssignmentReceived(1, "phone-0", 3, job_id="simulation"),
        ManifestAccepted(6, "phone-0", 3, "", job_id="simulation"),
        VersionInstalled(7, "phone-0", 3, "", job_id="simulation"),
        JobSubmitted(2, "other-1"),
        ManifestAccepted(6, "phone-1", round_count, "", job_id="other-1"),
        ManifestAccepted(8, "phone-1", round_count + 1, "", job_id="other-1"),
    )
    audit = AuditResult(None, [], other_ledgers={"other-1": None})
    report = create_report(plan, History(tmp_path / "history"), audit, (None, None))
    assert (report.rounds_committed, report.jobs["other-1"].rounds_committed) == (3, round_count)
    assert any(error.startswith("job other-1 committed") for error in report.errors) == is_behind


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("start_round = 1", "start_round = 4", r"other_jobs\[0\].start_round \(4\) must be from 1 to"),
        ("rounds = 4", "rounds = 4\nlocal_step = 1", r"other_jobs\[0\]: .*local_step"),
        ("[[other_jobs]]", "[[fleet.groups]]\nshare = 0.6\nattributes = {}\n[[other_jobs]]", "add up to 1.1"),
        ('locale = "de-DE"', 'release = "1"', "cannot be set"),
    ],
)
def test_invalid_group_or_other_job_is_refused(tmp_path, old, new, message):
    with pytest.raises(InvalidInputError, match=message):
        load_scenario(write_scenario(tmp_path, OTHER_JOB.replace(old, new)))
