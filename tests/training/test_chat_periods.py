"""Only a chat's created_at decides which jobs read it."""

import time
from datetime import UTC, datetime
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.training.chats import files
from fedlap.training.chats.files import ChatFile
from fedlap.training.trainer import ChatTrainer
from tests.support.checkpoints import create_checkpoint, create_messages
from tests.support.imported_job import ImportedJob
from tests.training.test_held_out import write_records

PERIODS = ("undated", "2026-12", "2027-01", "2027-02")


@pytest.fixture(params=["Pacific/Kiritimati", "Pacific/Pago_Pago"])
def time_zone(request):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("TZ", request.param)
        time.tzset()
        yield
    time.tzset()


@pytest.mark.parametrize(
    ("created_at", "expected"),
    [
        ("2027-01-01T00:00:00Z", ["2027-01"]),
        ("2027-01-31 23:59:59.999999999", ["2027-01"]),
        ("2027-01-01", ["2027-01"]),
        ("2027-01-01T00:30:00+01:00", ["2026-12"]),
        ("2027-01-15t10:00:00z", ["2027-01"]),
        (1801439999.5, ["2027-01"]),
        (1801440000, ["2027-02"]),
        (None, ["undated"]),
        ("", ["undated"]),
        *((value, []) for value in (1801440000000, "01/02/2027", True, {}, 1e300, "0001-01-01T00:00+01:00")),
    ],
)
def test_a_chat_is_in_at_most_one_period(tmp_path, time_zone, caplog, created_at, expected):
    record = {"messages": create_messages("a", "b"), "created_at": created_at}
    file = ChatFile(write_records(tmp_path / "chats", [record]))

    def count_chats(*periods):
        file.select_periods(periods)
        return file.index["reply_count"].sum()

    assert [name for name in PERIODS if count_chats(name)] == expected
    assert ("`created_at` is neither" in caplog.text) == (not expected)
    assert count_chats() == 1


@pytest.mark.parametrize(("field_name", "is_logged"), [("created_at", False), ("createdAt", True)])
def test_a_client_logs_that_it_has_no_chat_of_the_periods(tmp_path, caplog, field_name, is_logged):
    record = {"messages": create_messages("a", "b"), field_name: "2027-01-15"}
    chat_file = ChatFile(write_records(tmp_path / "chats", [record]))
    chat_file.select_periods(("2027-01",))

    assert chat_file.index.size == (0 if is_logged else 1)
    assert ("no chat has a `created_at` in the job's periods (2027-01)" in caplog.text) == is_logged


def test_chats_of_other_periods_change_no_selected_row(tmp_path):
    def create_record(index, day):
        return {"messages": create_messages("a", f"b{index}"), "created_at": day}

    records = [create_record(index, "2027-01-15") for index in range(50)]
    file = ChatFile(path := write_records(tmp_path / "chats", records))
    file.select_periods(("2027-01", "2027-03"))
    expected = file.index.tolist()
    write_records(path, records + [create_record(index, "2027-02-15") for index in range(500)])
    file.refresh_index()

    assert file.index.tolist() == expected and len(expected) == 50


@pytest.mark.parametrize(
    ("created_at", "is_read"), [("2027-01-15", True), ("2027-02-15", False), (None, False)]
)
def test_a_client_without_a_chat_of_the_period_takes_part_with_zeros(tmp_path, created_at, is_read):
    policy = PrivacyPolicy(min_sum_size=2, budget_period="month")
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy, periods=("2027-01",))
    records = [
        {"messages": create_messages("a", f"b{index}"), "created_at": created_at} for index in range(50)
    ]
    trainer = ChatTrainer(write_records(tmp_path / "chats", records))
    trainer.select_periods(("2027-01",))

    assert job.load_trainer(trainer) == 1
    assert (trainer.evaluate_held_out() is not None) == is_read
    trainer.start_round(0, 0)
    assert trainer.train_step() == is_read == trainer.finish_round().delta.any()


def test_eval_describes_the_days_of_its_chats(tmp_path):
    times = [1801440000, "1996-01-15", 1801440000000, "2027-01-15 10:00 UTC", None]
    records = [{"messages": create_messages("a", "b"), "created_at": item} for item in times]
    arguments = create_checkpoint(tmp_path / "model"), "--data", write_records(tmp_path / "chats", records)
    result = CliRunner().invoke(app, ["eval", *map(str, arguments), "--samples", "0"], catch_exceptions=False)

    assert "2 chats from 1996-01-15 to 2027-02-01; 1 chat without `created_at`" in result.stderr
    assert "2 chats in no period, because `created_at` is neither" in result.stderr


@pytest.mark.parametrize(("epsilon", "is_skipped"), [(8.0, True), (None, False)])
def test_a_private_job_without_periods_reads_a_future_chat_only_from_the_day_before(
    tmp_path, monkeypatch, epsilon, is_skipped
):
    clock = SimpleNamespace(time=lambda: datetime(2027, 1, 30, 23, tzinfo=UTC).timestamp())
    monkeypatch.setattr(files, "time", clock)
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, DEMO_POLICY, privacy_epsilon=epsilon)
    records = [
        {"messages": create_messages("a", f"b{index}"), "created_at": "2027-02-01"} for index in range(50)
    ]
    trainer = ChatTrainer(write_records(tmp_path / "chats", records))

    assert job.load_trainer(trainer) == 50 or not is_skipped
    assert (trainer.evaluate_held_out() is None) == is_skipped
    trainer.start_round(0, 0)
    assert trainer.train_step() != is_skipped
    trainer.finish_round()
    clock.time = lambda: datetime(2027, 1, 31, tzinfo=UTC).timestamp()
    trainer.start_round(0, 0)
    assert trainer.train_step()


@pytest.mark.parametrize("periods", [("2020-01",), ()])
def test_a_private_load_selects_no_chat(tmp_path, monkeypatch, periods):
    """The operator sees the duration of a load, which costs no budget."""
    policy = PrivacyPolicy(min_sum_size=2, budget_period="month" if periods else None)
    job = ImportedJob(create_checkpoint(tmp_path / "source"), tmp_path, policy, periods=periods)
    days = ["2020-01-15"] * 30 + ["2999-01-15"] * 20
    records = [{"messages": create_messages("a", "b"), "created_at": day} for day in days]
    trainer = ChatTrainer(write_records(tmp_path / "chats", records))
    monkeypatch.setattr(files, "select_held_out_keys", select_keys := Mock(wraps=files.select_held_out_keys))

    trainer.select_periods(periods)
    job.load_trainer(trainer)
    trainer.measure_steps()
    trainer.count_examples()
    assert select_keys.call_count == 0

    for seed in range(2):
        trainer.start_round(0, seed)
    assert [call.args[0].size for call in select_keys.call_args_list] == [30]
