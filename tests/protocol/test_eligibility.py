import os
import subprocess
import sys
import tomllib
from pathlib import Path

import msgspec
import pytest
from packaging.requirements import Requirement

from fedlap.operations.job_control.job_file import load_job_file
from fedlap.protocol.eligibility import Eligibility, describe_eligibility, is_eligible
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec


def parse_eligibility(text):
    return msgspec.convert(tomllib.loads(f"key = {{ {text} }}")["key"], Eligibility)


@pytest.mark.parametrize(
    ("condition", "accepted_values", "refused_values"),
    [
        ('["de-DE", "de-AT"]', ["de-DE", "de-AT"], ["de", "de-de", "en-US"]),
        ('"de-DE"', ["de-DE"], ["d", "de"]),
        ("[8, 12]", ["8", "8.0", "12"], ["9", "8 GB"]),
        ("true", ["true"], ["false", "1"]),
        ("{ min = 8 }", ["8", "12", "1e2"], ["7.9", "-9", "inf", "nan", "many"]),
        ("{ min = 6, max = 7.5 }", ["6", "7.5"], ["5", "8"]),
        ('{ min = "0.5.0" }', ["0.5", "0.10.0", "1", "0.5.0.dev1"], ["0.4.9", "v1"]),
        ('{ max = "17.4" }', ["17.4.0", "9.10"], ["17.10", "17.4.1"]),
    ],
)
def test_condition_accepts_only_matching_values(condition, accepted_values, refused_values):
    eligibility = parse_eligibility(f"name = {condition}")
    values = [*accepted_values, *refused_values]
    assert [value for value in values if is_eligible(eligibility, {"name": value})] == accepted_values
    assert not is_eligible(eligibility, {"other": accepted_values[0]})
    assert describe_eligibility(eligibility) == f"name = {condition}"


def test_job_file_conditions_all_apply_and_survive_json(tmp_path):
    (path := tmp_path / "job.toml").write_text(
        "rounds = 2\nclients_per_round = 2\npriority = 3\n"
        'eligibility = { locale = ["de-DE"], ram_gb = { min = 8 } }'
    )
    spec, _ = load_job_file(path)
    assert decode_message(encode_message(spec), JobSpec) == spec
    assert is_eligible(spec.eligibility, {"locale": "de-DE", "ram_gb": "8"})
    assert not is_eligible(spec.eligibility, {"locale": "de-DE", "ram_gb": "6"})


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("eligibility = { locale = [] }", "length >= 1"),
        ("eligibility = { ram_gb = {} }", "needs min, max or both"),
        ("eligibility = { ram_gb = { minimum = 8 } }", "minimum"),
        ("eligibility = { ram_gb = { min = 8, max = 4 } }", r"min \(8\) exceeds max \(4\)"),
        ("eligibility = { ram_gb = { min = nan } }", "eligibility"),
        ('eligibility = { ram_gb = { min = "8 GB" } }', "a number, or a version"),
        ('eligibility = { release = { min = 1, max = "2.0" } }', "both versions"),
        ("priority = 0", "priority"),
    ],
)
def test_invalid_settings_are_named(tmp_path, line, message):
    (path := tmp_path / "job.toml").write_text(f"rounds = 2\nclients_per_round = 2\n{line}")
    with pytest.raises(InvalidInputError, match=message):
        load_job_file(path)


def test_decoder_of_conditions_is_freed_without_memory_errors():
    """scripts/test-lowest-versions runs this with the lowest permitted msgspec."""
    code = (
        "import msgspec; from fedlap.protocol.eligibility import Eligibility\n"
        'for _ in range(2000): msgspec.json.Decoder(Eligibility).decode(\'{"a": ["x", 1.5]}\')'
    )
    subprocess.run([sys.executable, "-c", code], env=os.environ | {"PYTHONMALLOC": "debug"}, check=True)


@pytest.mark.parametrize("version", ["0.19.0", "0.22.0"])
def test_releases_of_msgspec_that_free_that_decoder_wrongly_are_excluded(version):
    project = tomllib.loads((Path(__file__).parents[2] / "pyproject.toml").read_text())["project"]
    (requirement,) = (item for item in map(Requirement, project["dependencies"]) if item.name == "msgspec")
    assert version not in requirement.specifier
