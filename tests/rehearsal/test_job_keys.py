"""A rehearsal models each key of a job file or refuses it, and its own options do not change the result."""

import json

import pytest

from fedlap.protocol.errors import InvalidInputError
from fedlap.rehearsal import rehearse_job
from fedlap.rehearsal.settings import list_runs
from tests.rehearsal.test_command import job_path as job_path
from tests.rehearsal.test_parts import SPEC, simulate_fleet
from tests.support.checkpoints import create_messages, write_chats


def run_sweep(job_path, sweep=None, process_count=1, **overrides):
    overrides = {"trained_clients": 2, "evaluation_count": 1} | overrides
    return rehearse_job(
        job_path, "chats.jsonl", overrides=overrides, sweep=sweep, process_count=process_count
    )


def test_result_depends_on_neither_evaluation_count_nor_processes(job_path):
    results = run_sweep(job_path, {"evaluation_count": [1, 6]})
    results += run_sweep(job_path, process_count=2, evaluation_count=3)

    assert results[0].final_loss < results[0].initial_loss - 0.2
    assert len({(item.initial_loss, item.final_loss, item.drift) for item in results}) == 1


def test_hours_without_noise_follow_the_length_of_the_examples(job_path):
    write_chats(job_path.with_name("chats.jsonl"), 4, 20, reply="It is on its way. " * 23)

    [result] = run_sweep(job_path, privacy_epsilon="inf", rounds=2)

    # The tokenizer has one token per byte, so an example has about 450.
    assert 0.9 < result.hours / (2 * 4 * 450 / 16 / 3600) < 1.6


@pytest.mark.parametrize("epsilon", ["inf", 8])
def test_round_seconds_sets_the_duration_and_the_trained_tokens(job_path, epsilon):
    short, long = run_sweep(job_path, {"round_seconds": [10, 3000]}, privacy_epsilon=epsilon, rounds=3)

    assert 0.9 < long.hours / (3 * 3000 / 3600) < 1.3 and short.hours < 3 * 30 / 3600
    assert long.final_loss != short.final_loss


def test_raw_download_transfers_whole_blocks():
    (_, patched), (_, raw) = simulate_fleet(), simulate_fleet(download="raw")

    assert raw.download_bytes > 10 * patched.download_bytes
    assert raw.download_bytes / raw.phone_count > 2 * 10**8
    assert raw.commit_seconds[-1] > patched.commit_seconds[-1]


def test_only_the_chats_of_the_periods_are_trained_and_evaluated(job_path):
    def write_months(*months):
        records = (
            {"client_id": str(index % 4), "messages": create_messages(f"q{index}", month * 2)}
            | {"created_at": f"{month}-05"}
            for month in months
            for index in range(80)
        )
        job_path.with_name("chats.jsonl").write_text("".join(json.dumps(item) + "\n" for item in records))

    results = []
    for months in (["2026-02"], ["2026-01", "2026-02"]):
        write_months(*months)
        results += run_sweep(job_path, periods=["2026-02"], privacy_epsilon=8, rounds=2)

    assert results[0] == results[1]
    with pytest.raises(InvalidInputError, match=r"no chat .* periods \(2026-03\)"):
        run_sweep(job_path, periods=["2026-03"], privacy_epsilon=8)


def test_clients_without_chats_of_the_periods_dilute_the_mean(job_path):
    gains = []
    for client_count in (2, 12):
        records = (
            {"client_id": str(client), "messages": create_messages(f"q{client}-{index}", "It is on its way.")}
            | {"created_at": "2026-02-05" if client < 2 else "2026-01-05"}
            for client in range(client_count)
            for index in range(40)
        )
        job_path.with_name("chats.jsonl").write_text("".join(json.dumps(item) + "\n" for item in records))
        [result] = run_sweep(job_path, periods=["2026-02"], privacy_epsilon=100, rounds=2)
        gains.append(result.initial_loss - result.final_loss)

    assert 0 < gains[1] < gains[0] / 2


@pytest.mark.parametrize(
    ("key", "value"),
    [("divergence_factor", 1.5), ("gain_clip", 0.5), ("priority", 2), ("eligibility", {"region": ["eu"]})],
)
def test_key_that_is_not_modelled_is_refused(key, value):
    with pytest.raises(InvalidInputError, match=f"does not model {key}"):
        list_runs(SPEC, {key: value}, {})
    assert list_runs(SPEC, {"eligibility": {"region": ["eu"]}, "fleet_size": 100}, {})
