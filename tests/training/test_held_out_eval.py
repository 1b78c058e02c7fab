"""`fedlap eval --held-out` computes offline what the clients of a job measure."""

import json
from statistics import fmean

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.protocol.errors import InvalidInputError
from fedlap.training.chats.files import read_chats
from fedlap.training.chats.held_out import list_held_out_replies, select_held_out_chats
from fedlap.training.evaluation.models import evaluate_model
from tests.support.checkpoints import create_checkpoint, write_chats


def test_each_client_counts_equally_with_its_held_out_chats(tmp_path):
    model, path = create_checkpoint(tmp_path / "model"), tmp_path / "chats.jsonl"
    first = write_chats(tmp_path / "first.jsonl", chats_per_client=100)
    second = write_chats(tmp_path / "second.jsonl", chats_per_client=30, reply="No.")
    path.write_text(first.read_text() + second.read_text().replace("client-0", "client-1"))
    expected = [
        evaluate_model(model, list(filter(list_held_out_replies, read_chats(item))), 512)
        for item in (first, second)
    ]

    arguments = ["eval", str(model), "--data", str(path), "--held-out", "--samples", "0", "--json"]
    (evaluation,) = json.loads(CliRunner().invoke(app, arguments, catch_exceptions=False).stdout).values()

    assert evaluation["loss"] == pytest.approx(fmean(item.loss for item in expected), abs=1e-5)
    assert evaluation["token_count"] == sum(item.token_count for item in expected)
    with pytest.raises(InvalidInputError, match="no held-out chat"):
        select_held_out_chats(chat for chat in read_chats(path) if not list_held_out_replies(chat))
