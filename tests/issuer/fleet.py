"""A cluster with an issuer, as tasks of the test's event loop."""

import asyncio
import contextlib
import shutil
import sqlite3

import pytest
from typer.testing import CliRunner

from fedlap.cli.main import app
from fedlap.client import load_bootstrap
from fedlap.client.bootstrap import request_profile
from fedlap.issuer.registry import compute_row_key
from fedlap.issuer.server import run_issuer
from fedlap.operations import open_operator_client
from fedlap.operations.cluster.provisioning import get_node_directory, load_authority
from fedlap.operations.enrolment import issuers
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import FedlapError, UnavailableError
from fedlap.runtime.config import load_node_config
from fedlap.transport.http_client import HttpClient, create_client_context
from tests.coordinator.fleet import run_tasks
from tests.support.attestation import CertifiedKey, Service
from tests.support.cluster import reserve_port, wait_until

ROOT, SERVICE = CertifiedKey(), Service()
FACTORY = CertifiedKey("factory", ROOT)


async def list_accepting_nodes(directory, profile):
    """A device that a node authenticates gets 403 for the metrics."""
    statuses = {}
    for node_id, token in (("aggregator-1", profile.token), ("key-holder-1", profile.privacy.credential)):
        config = load_node_config(get_node_directory(directory, node_id))
        async with HttpClient(create_client_context(config.ca_path.read_text()), token) as http:
            with pytest.raises(FedlapError) as caught:
                await http.request_json("GET", config.url + "/metrics", timeout_seconds=60)
        statuses[node_id] = caught.value.http_status
    assert set(statuses.values()) <= {401, 403}
    return [node_id for node_id, status in statuses.items() if status == 403]


async def wait_until_refused(directory, profile):
    async def is_refused():
        return not await list_accepting_nodes(directory, profile)

    await wait_until(is_refused)


async def run_command(*arguments):
    return await asyncio.to_thread(CliRunner().invoke, app, list(map(str, arguments)), catch_exceptions=False)


def write_release_0_5_0_registry(issuer_directory, revoked_ids):
    """Write the table of revoked devices as release 0.5.0 left it."""
    (issuer_directory / "data").mkdir()
    with contextlib.closing(sqlite3.connect(issuer_directory / "data/devices.sqlite")) as database, database:
        database.execute("CREATE TABLE revoked_v1 (hash INTEGER PRIMARY KEY)")
        database.executemany("INSERT INTO revoked_v1 VALUES (?)", zip(map(compute_row_key, revoked_ids)))
        database.execute("CREATE TABLE counters_v1 (id INTEGER PRIMARY KEY, content BLOB)")
        counters = dict.fromkeys(
            ("revoked_count", "retired_generation", "pending_generation"), len(revoked_ids)
        )
        database.execute("INSERT INTO counters_v1 VALUES (1, ?)", (encode_message(counters),))


class Fleet:
    def __init__(self, directory, bootstrap_path=None, **settings):
        self.directory, self.bootstrap_path = directory, bootstrap_path or directory / "fleet.toml"
        self.issuer_directory = issuers.create_issuer(directory, f"127.0.0.1:{reserve_port()}", **settings)
        (pem_path := directory / "trusted.pem").write_text(ROOT.certificate)
        issuers.trust_attester(directory, "maker", pem_path)
        pem_path.write_text(SERVICE.key.public)
        issuers.trust_attester(directory, "service", pem_path, claims={"is_genuine": "true"})
        issuers.write_bootstrap_file(directory, self.bootstrap_path)

    @contextlib.asynccontextmanager
    async def run_issuer(self, **settings):
        issuers.configure_issuer(self.directory, **settings)
        async with run_tasks([run_issuer(self.issuer_directory)]):
            await wait_until(self.has_issuer_started)
            yield

    async def has_issuer_started(self):
        with contextlib.suppress(UnavailableError):
            return "cannot check yet" not in str((await self.get_status()).problems)

    def delete_issuer_state(self):
        shutil.rmtree(self.issuer_directory / "data", ignore_errors=True)
        (self.issuer_directory / "revoked.txt").unlink(missing_ok=True)

    def get_generation_id(self, generation):
        """Release 0.5.0 named it in its tokens and entries."""
        return f"issuer.{load_authority(self.directory).authority_id}.{generation}"

    async def add_revocations(self, *entries):
        for directory in (self.directory, self.directory / "key-holders"):
            async with open_operator_client(directory / "operator.toml") as operator:
                await operator.add_revocation(*entries)

    def load_bootstrap(self, device):
        return load_bootstrap(
            self.bootstrap_path, FACTORY.certify_device(device) if isinstance(device, str) else device
        )

    async def enrol_device(self, device, previous_credential=""):
        """`device` is an attestation, or a name for a new key."""
        return (await request_profile(self.load_bootstrap(device), previous_credential))[0]

    async def get_status(self):
        return await issuers.get_issuer_status(self.directory)

    async def wait_for_enrolled_count(self, count):
        async with open_operator_client(self.directory / "operator.toml") as operator:

            async def has_count():
                return (await operator.get_policy()).enrolled_count == count

            await wait_until(has_count)
