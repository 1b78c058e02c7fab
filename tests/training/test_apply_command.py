"""`fedlap apply` on a device: with the small installation, and after the signer's certificate has expired."""

import datetime
import subprocess
import time
from pathlib import Path

import pytest

from fedlap.protocol.errors import IntegrityError
from tests.support.checkpoints import create_checkpoint
from tests.support.gguf_files import write_gguf
from tests.support.small_client import create_small_client_command
from tests.training import test_job_commands
from tests.training.test_job_commands import run_command
from tests.training.test_small_client import PROGRAM

APPLY_ARGUMENTS = ("apply", "base.gguf", "tuned.delta", "tuned.gguf", "--authority", "ca.pem")
cluster = test_job_commands.cluster


async def export_delta(cluster):
    write_gguf(create_checkpoint(Path("source")), Path("base.gguf"))
    Path("job.toml").write_text('model = "base.gguf"\nrounds = 2\nclients_per_round = 2\n')
    job_id = (await run_command("job", "submit", "job.toml")).strip()
    await run_command("job", "export", f"{job_id}@0", "tuned.delta", "--delta")
    Path("ca.pem").write_text(cluster.create_profile("viewer", "viewer").ca_certificate)


async def test_small_installation_applies_and_verifies_a_delta(cluster, tmp_path_factory):
    await export_delta(cluster)
    command = create_small_client_command(tmp_path_factory, PROGRAM)

    for arguments in (APPLY_ARGUMENTS, ("verify", "tuned.gguf", "--authority", "ca.pem")):
        result = subprocess.run([*command, *arguments], capture_output=True, text=True, check=False)
        assert result.returncode == 0, result.stderr
        assert "(trusted)" in result.stdout


async def test_delta_of_an_expired_signer_is_applied_with_the_date_of_its_receipt(cluster, monkeypatch):
    await export_delta(cluster)
    today, later_unix_seconds = datetime.date.today(), time.time() + 1000 * 86_400
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: later_unix_seconds)
        for options in ((), ("--received", today + datetime.timedelta(days=900))):
            with pytest.raises(IntegrityError, match="certificate expired"):
                await run_command(*APPLY_ARGUMENTS, *options)
        assert not Path("tuned.gguf").exists()

        assert "(trusted)" in await run_command(*APPLY_ARGUMENTS, "--received", today)
