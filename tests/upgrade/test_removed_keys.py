"""Job files and policies with the keys of plain jobs and of the range checks."""

import msgspec
import pytest

from fedlap.operations.job_control.job_file import load_job_file
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.privacy import Enrolment, PrivacyPolicy


def load_spec(tmp_path, lines):
    (path := tmp_path / "job.toml").write_text(f"rounds = 2\nclients_per_round = 2\n{lines}\n")
    return load_job_file(path)[0]


def test_job_file_with_the_former_defaults_loads(tmp_path):
    spec = load_spec(tmp_path, 'secure_aggregation = true\nrange_check = "full"')
    assert spec == JobSpec(rounds=2, clients_per_round=2)


@pytest.mark.parametrize(
    "line", ["secure_aggregation = false", 'range_check = "sampled"', "max_update_rms = 0.1"]
)
def test_job_file_with_another_value_is_refused_with_the_upgrade_step(tmp_path, line):
    with pytest.raises(InvalidInputError, match=f"job.toml.*remove {line.split()[0]}"):
        load_spec(tmp_path, line)


@pytest.mark.parametrize("policy_type", [PrivacyPolicy, Enrolment])
def test_policy_with_the_former_default_equals_a_new_one_and_is_written_without_it(policy_type):
    policy = msgspec.convert({"allow_plain_updates": False}, policy_type)
    assert policy == policy_type() and "allow_plain_updates" not in msgspec.to_builtins(policy)
