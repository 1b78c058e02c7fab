"""A short run passes the promise check, and each falsification of its record fails it."""

import copy
import json
import subprocess
import sys
from pathlib import Path

import pytest

from benchmarks.promise_check.check import check_records
from benchmarks.promise_check.formats import hash_bytes
from benchmarks.promise_check.records import read_records

ROUND_COUNT = 12
REPOSITORY_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def original_records(tmp_path_factory):
    directory = tmp_path_factory.mktemp("promises") / "run"
    command = [sys.executable, "-m", "benchmarks.promise_check", "local", directory]
    subprocess.run([*command, f"--rounds={ROUND_COUNT}", "--fault-seconds=3"], cwd=REPOSITORY_DIRECTORY)
    return read_records(directory / "records")


def find_records(records, kind, **fields):
    return [record for record in records if (fields | {"kind": kind}).items() <= record.items()]


def replace_blob(records, digest, change_document):
    """Change a JSON blob of the final history, and return its new digest."""
    blob = next(record for record in find_records(records, "blob") if hash_bytes(record["data"]) == digest)
    document = json.loads(blob["data"])
    change_document(document)
    blob["data"] = json.dumps(document).encode()
    return hash_bytes(blob["data"])


def change_last_contributions(records, change_contributions):
    def change_manifest(manifest):
        manifest["change"]["contributors"] = replace_blob(
            records,
            manifest["change"]["contributors"],
            lambda contributors: change_contributions(contributors["contributions"]),
        )

    digests = find_records(records, "history")[0]["manifest_digests"]
    digests[-1] = replace_blob(records, digests[-1], change_manifest)


def count_client_twice(records):
    change_last_contributions(records, lambda entries: entries.append(entries[0]))


def sum_unlisted_update(records):
    change_last_contributions(records, list.pop)


def count_update_of_another_round(records):
    update = find_records(records, "answer", status="counted", round=1)[0]
    change_last_contributions(records, lambda entries: entries[0].update(digest=update["digest"]))


def count_wrong_base(records):
    digest = find_records(records, "answer", status="counted")[0]["digest"]
    for update in find_records(records, "update", digest=digest):
        update["data"] = update["data"][:24] + bytes(32) + update["data"][56:]


def lose_last_version(records):
    find_records(records, "history")[0]["manifest_digests"].pop()


def announce_another_manifest(records):
    find_records(records, "announcement")[0]["digest"] = "0" * 64


def announce_before_the_majority(records):
    find_records(records, "answer", status="counted", round=ROUND_COUNT)[0]["time"] = 0.0


def lose_writes_in_a_power_loss(records):
    for source in ("coordinator-1", "coordinator-2"):
        records.append({"kind": "disk", "source": source, "version": -1, "digest": "", "until": 1e12})


def lose_patch(records):
    records.remove(next(blob for blob in find_records(records, "blob") if blob["data"].startswith(b"FLPA")))


def deny_counted_update(records):
    find_records(records, "answer", status="counted")[0]["status"] = "stale"


def accept_stale_update(records):
    find_records(records, "answer", source="operator", round=1)[-1]["status"] = "received"


def skip_manifest(records):
    records.remove(find_records(records, "manifest", version=3)[0])


def install_version_again(records):
    record = find_records(records, "installed")[0]
    records.insert(records.index(record), record)


def train_on_wrong_tensors(records):
    find_records(records, "tensors")[-1]["digests"][0] = "0" * 64


def train_without_a_resync(records):
    training = find_records(records, "training")[-1]
    answer = find_records(records, "answer", round=1)[0] | {"source": training["source"], "status": "stale"}
    records.insert(records.index(training), answer)


def test_run_keeps_every_promise(original_records):
    violations, statistics = check_records(original_records)
    assert violations == []
    assert statistics["versions"] == ROUND_COUNT
    assert statistics["final_replays"] >= statistics["counted_updates"] >= 3 * ROUND_COUNT


@pytest.mark.parametrize(
    ("falsify_records", "expected_text"),
    [
        (count_client_twice, "counts a client twice"),
        (sum_unlisted_update, "is not the weighted mean"),
        (count_update_of_another_round, "counts 2 times"),
        (count_wrong_base, "with another base"),
        (lose_last_version, "a version that does not exist"),
        (announce_another_manifest, "is lost or altered"),
        (announce_before_the_majority, "lacked it"),
        (lose_writes_in_a_power_loss, "lacked it"),
        (lose_patch, "cannot be rebuilt"),
        (deny_counted_update, "against the contributor list"),
        (accept_stale_update, "P4: at version"),
        (skip_manifest, "got manifest 4 after 2"),
        (install_version_again, "installed version"),
        (train_on_wrong_tensors, "on a wrong block 0"),
        (train_without_a_resync, "without a resync"),
    ],
)
def test_falsified_record_is_caught(original_records, falsify_records, expected_text):
    records = copy.deepcopy(original_records)
    falsify_records(records)
    assert any(expected_text in violation for violation in check_records(records)[0])


def test_checker_imports_nothing_from_the_product():
    program = "import sys, benchmarks.promise_check.check; sys.exit('fedlap' in sys.modules)"
    subprocess.run([sys.executable, "-c", program], cwd=REPOSITORY_DIRECTORY, check=True)
