"""A cluster with an issuer, as tasks of the test's event loop."""

import contextlib

from fedlap.client import load_bootstrap
from fedlap.client.bootstrap import request_profile
from fedlap.issuer.server import run_issuer
from fedlap.operations import open_operator_client
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import UnavailableError
from tests.coordinator.fleet import run_tasks
from tests.support.attestation import CertifiedKey, Service
from tests.support.cluster import reserve_port, wait_until

ROOT, SERVICE = CertifiedKey(), Service()
FACTORY = CertifiedKey("factory", ROOT)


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
        async def has_started():
            with contextlib.suppress(UnavailableError):
                return "cannot check yet" not in str((await self.get_status()).problems)

        issuers.configure_issuer(self.directory, **settings)
        async with run_tasks([run_issuer(self.issuer_directory)]):
            await wait_until(has_started)
            yield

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
