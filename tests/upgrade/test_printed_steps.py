"""What the commands and the issuer say that an operator must do next."""

import contextlib
from types import SimpleNamespace

from fedlap.issuer.server import run_issuer
from fedlap.protocol import revocation_messages
from fedlap.protocol.errors import UnavailableError
from tests.coordinator.fleet import run_tasks
from tests.issuer.fleet import Fleet, run_command
from tests.revocations.test_list import SERVERS, run_nodes
from tests.support.cluster import provision_cluster, wait_until
from tests.upgrade.archives import extract_archive


async def test_upgrade_of_release_0_5_0_names_the_steps_that_remain(tmp_path, monkeypatch):
    result = await run_command(
        "upgrade", extract_archive("release_0_5_0.tar.xz", tmp_path, monkeypatch) / "cluster"
    )
    assert result.exit_code == 0 and "up to date" not in result.output
    assert "CHANGELOG.md" in result.output and "cannot be mixed" in result.output


async def test_renewal_of_key_holders_names_the_new_grant(tmp_path):
    provision_cluster(tmp_path)
    result = await run_command("key-holder", "renew", "--directory", tmp_path / "key-holders")
    assert result.exit_code == 0 and "a new grant with `fedlap cluster renew`" in result.output


async def test_issuer_names_a_leader_of_an_earlier_release(tmp_path, monkeypatch):
    provision_cluster(tmp_path)
    fleet = Fleet(tmp_path)

    async def get_failures():
        with contextlib.suppress(UnavailableError):
            return [problem for problem in (await fleet.get_status()).problems if "no endpoint" in problem]

    # The nodes lack the issuer's endpoint, like those of release 0.5.0.
    api = SimpleNamespace(**vars(revocation_messages) | {"DEVICE_ENTRIES_PATH": "/node/v1/absent"})
    monkeypatch.setattr("fedlap.issuer.revocations.api", api)
    async with run_nodes(tmp_path, *SERVERS), run_tasks([run_issuer(fleet.issuer_directory)]):
        (problem,) = await wait_until(get_failures)
    assert "runs an earlier release" in problem
