"""Without noise, the audit fails if the key holders alter a set's statistics, or release too many sets."""

import pytest

from fedlap.aggregation.evaluation.evaluation_sets import SALT_SUMS, STATISTICS_SUMS
from fedlap.key_holder import mask_sums, round_sum
from fedlap.protocol.privacy import DEMO_POLICY
from tests.audit.test_privacy_checks import list_details, run_job


async def test_statistics_that_the_key_holders_alter(tmp_path, monkeypatch):
    def alter_statistics(sums, start, *arguments):
        if start == 0:
            sums[STATISTICS_SUMS[0, -1] :][:1] += 1
        mask_sums.finish_sums(sums, start, *arguments)

    monkeypatch.setattr(round_sum, "finish_sums", alter_statistics)
    (detail,) = list_details(await run_job(tmp_path, policy=DEMO_POLICY), "P6")
    assert detail.endswith("expected 0")


@pytest.mark.parametrize("is_planted", [False, True])
async def test_set_below_the_minimum_sum_size(tmp_path, monkeypatch, is_planted):
    if is_planted:
        monkeypatch.setattr(mask_sums, "list_withheld_sums", lambda *_: SALT_SUMS.ravel())
    findings = (await run_job(tmp_path, policy=DEMO_POLICY)).findings
    assert {finding.promise for finding in findings} == ({"P5"} if is_planted else set())
