"""Clients that enrol themselves finish a job on real processes, with each party's own issuer."""

import logging
import shutil

import pytest

from fedlap.client import events, serve_client
from fedlap.client.bootstrap import ProfileRenewer
from fedlap.operations.custody import key_holders
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.protocol.job import JobSpec
from fedlap.runtime.tasks import run_all
from tests.issuer.fleet import SERVICE, Fleet
from tests.support.cluster import LocalCluster, provision_cluster, reserve_port, wait_until
from tests.support.trainer import TinyTrainer, submit_tiny_job


async def test_job_outlasts_renewals_and_an_outage_of_both_issuers(tmp_path, caplog):
    caplog.set_level(logging.INFO, "fedlap.client")
    directories, bootstrap_path = [tmp_path / "cluster", tmp_path / "holders"], tmp_path / "fleet.toml"
    provision_cluster(directories[0], key_holder_count=0)
    key_holders.create_separate_key_holders(
        directories[1], f"127.0.0.1:{reserve_port()}", key_holders.PolicyOptions()
    )
    key_holders.write_grant(directories[1], tmp_path / "grant.toml")
    key_holders.connect_key_holders(directories[0], tmp_path / "grant.toml")
    fleet = Fleet(directories[0], bootstrap_path, lifetime_seconds=4)
    with pytest.raises(InvalidInputError, match="adds the section of the key holders"):
        fleet.load_bootstrap("a")
    Fleet(directories[1], bootstrap_path)
    groups, received = list(map(LocalCluster, directories)), []
    bootstraps = {"a": fleet.load_bootstrap("a"), "b": fleet.load_bootstrap(SERVICE.attest_device("b"))}

    def run_device(name):
        return serve_client(
            bootstraps[name], tmp_path / name, TinyTrainer(), observer=received.append, stop_after_job=True
        )

    async def wait_for_renewals(text):
        await wait_until(lambda: all(f"enrolled as {name} for {text} h" in caplog.text for name in "ab"))

    async def run_job_without_issuers():
        await wait_for_renewals("0.00111111")
        issuers.configure_issuer(directories[0], lifetime_seconds=3600)
        await groups[0].restart_node("issuer")
        await wait_for_renewals("1")
        await fleet.wait_for_enrolled_count(2)
        for group in groups:
            group.kill_node("issuer")
        await submit_tiny_job(
            groups[0].operator,
            tmp_path / "blobs",
            JobSpec(rounds=3, clients_per_round=2, local_steps=2, privacy_epsilon=8),
        )

    try:
        for group in groups:
            for path in group.directory.glob("nodes/*"):
                group.start_node(path.name)
        await run_all(*(group.wait_until_ready() for group in groups))
        await run_all(run_device("a"), run_device("b"), run_job_without_issuers())
        assert [event.version for event in received if isinstance(event, events.JobCompleted)] == [3, 3]
        assert (await ProfileRenewer(bootstraps["a"], tmp_path / "a").load_profile()).privacy.credential
        groups[1].start_node("issuer")
        await wait_until(
            lambda: "listening" in groups[1].get_log_path("issuer").read_text().partition("listening")[2]
        )
        await issuers.revoke_devices(directories[1], ["a"])
        shutil.rmtree(tmp_path / "a")
        with pytest.raises(UnauthenticatedError, match="device a is revoked"):
            await run_device("a")
    finally:
        for group in groups:
            for node_id in list(group.processes):
                group.kill_node(node_id)
            await group.operator.http.close_connections()
