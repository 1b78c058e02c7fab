"""The issuer's status and metrics follow the cluster's revocations."""

import pytest

from fedlap.issuer.config import SETTINGS_FILE_NAME, IssuerSettings
from fedlap.issuer.server import run_issuer
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.errors import UnauthenticatedError, UnavailableError
from fedlap.protocol.issuer_messages import STATUS_PATH
from fedlap.storage.toml_files import load_toml_file
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.coordinator.fleet import run_tasks
from tests.issuer.fleet import Fleet
from tests.support.cluster import provision_cluster, wait_until


async def fetch_text(fleet, subject, path):
    profile = create_access_profile(fleet.directory, "viewer", subject)
    url = load_toml_file(fleet.issuer_directory / SETTINGS_FILE_NAME, IssuerSettings).url
    async with (
        HttpClient(create_client_context(profile.ca_certificate), profile.token) as http,
        http.request("GET", url + path) as response,
    ):
        return await response.text()


async def test_revoked_viewer_is_refused(fleet):
    async with fleet.run_issuer():
        assert "fedlap_issuer_devices" in await fetch_text(fleet, "stolen", "/metrics")
        await fleet.add_revocations("subject:stolen")
        for path in ("/metrics", "/metrics?fallback=health", STATUS_PATH):
            with pytest.raises(UnauthenticatedError, match="revoked"):
                await fetch_text(fleet, "stolen", path)
            assert await fetch_text(fleet, "other", path)


async def test_viewer_gets_only_the_health_without_a_leader(tmp_path):
    async def is_listening():
        try:
            return await fleet.get_status()
        except UnavailableError:
            return False

    provision_cluster(tmp_path)
    fleet = Fleet(tmp_path)
    async with run_tasks([run_issuer(fleet.issuer_directory)]):
        await wait_until(is_listening)
        with pytest.raises(UnavailableError, match="which tokens are revoked"):
            await fetch_text(fleet, "viewer", STATUS_PATH)
        metrics = await fetch_text(fleet, "viewer", "/metrics?fallback=health")
    assert "fedlap_issuer_problems 1" in metrics and "fedlap_issuer_devices" not in metrics
    assert 'fedlap_credential_expiry_timestamp_seconds{credential="certificate"}' in metrics
