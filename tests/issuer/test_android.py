"""An Android phone enrols as one client, and only with a key that its secure hardware attests for the app."""

import asyncio
import random

import pytest
from aiohttp import web
from prometheus_client import CollectorRegistry

from fedlap.client import AndroidKeystore
from fedlap.issuer import android_status
from fedlap.operations.cluster.provisioning import load_authority
from fedlap.operations.enrolment import issuers
from fedlap.protocol.errors import ForbiddenError, InvalidInputError, UnauthenticatedError, UnavailableError
from fedlap.security.certificates import encode_certificates
from fedlap.security.tokens import read_unverified_claims
from fedlap.transport.server import serve_https
from fedlap.transport.tls.session import create_server_context
from tests.issuer.fleet import run_command
from tests.support.android import PACKAGE, SIGNER, Description, Key
from tests.support.cluster import reserve_port, wait_until

ROOT = Key("CN=Platform root")
PROVISIONER = Key("CN=Droid CA3", Key("CN=Droid CA2", ROOT))
PHONE = Key("CN=phone,O=TEE", PROVISIONER)
FACTORY = Key("2.5.4.5=0123abcd", ROOT)


class StatusServer:
    def __init__(self):
        self.document = {"entries": {"abc": {"status": "REVOKED"}}}

    async def send_document(self, request):
        return web.json_response(self.document)


def write_root(fleet):
    (path := fleet.directory / "android.pem").write_text(encode_certificates(ROOT.chain))
    return path


@pytest.fixture
async def status_server(fleet, monkeypatch):
    """It runs with an issuer that trusts ROOT for PACKAGE and for the system's processes."""
    server, port, directory = StatusServer(), reserve_port(), fleet.issuer_directory
    authority = load_authority(fleet.directory).rings["certificate"].active_key
    (ca_path := fleet.directory / "status-ca.pem").write_text(authority.public)
    monkeypatch.setenv("SSL_CERT_FILE", str(ca_path))
    monkeypatch.setenv("no_proxy", "127.0.0.1")
    monkeypatch.setattr(android_status, "REFRESH_SECONDS", 0.1)
    result = await run_command(
        *("issuer", "trust", "android", write_root(fleet), "--directory", fleet.directory),
        *("--android-package", PACKAGE, "--android-package", "AndroidSystem"),
        *("--android-signer", SIGNER.hex(":").upper(), "--android-status-url", f"https://127.0.0.1:{port}/s"),
    )
    assert "1 root certificate for Android key attestation" in result.output
    context = create_server_context(directory / "certificate.pem", directory / "key.pem")
    routes = [web.get("/s", server.send_document)]
    async with serve_https(routes, ("127.0.0.1", port), context, 1, CollectorRegistry()), fleet.run_issuer():
        await wait_for_problem(fleet, None)
        yield server


async def wait_for_problem(fleet, text):
    async def is_reached():
        problems = (await fleet.get_status()).problems
        return text in str(problems) if text else not problems

    await wait_until(is_reached)


async def get_client_id(fleet, keystore):
    return read_unverified_claims((await fleet.enrol_device(keystore)).token).sub


@pytest.mark.parametrize("is_extended", [False, True])
async def test_roots_for_device_certificates_enrol_no_keystore_chain(fleet, is_extended):
    issuers.trust_attester(fleet.directory, "platform", write_root(fleet))
    key = Key("CN=install-1", PHONE, Description().encode_extension(b"x"), is_authority=is_extended)
    key = Key("CN=install-2", key, is_authority=False) if is_extended else key
    async with fleet.run_issuer():
        with pytest.raises(UnauthenticatedError, match=r"Android Keystore.*--android-package"):
            await fleet.enrol_device(key.create_device_key())
        assert (await fleet.get_status()).device_count == 0


async def test_phone_is_one_client_whatever_its_app_chooses(fleet, status_server):
    keystores = [
        PHONE.create_keystore("CN=install-1"),
        PHONE.create_keystore("CN=install-2,2.5.4.5=other", days=(-9, -8)),
        PHONE.create_keystore(levels=(2, 2), lock_byte=1),
        PHONE.create_keystore(package="AndroidSystem", signers=()),
        PHONE.create_keystore(hardware_ids=((716, b"Maker"), (714, b"IMEI"), (713, b"SERIAL1"), (999, b""))),
        Key("CN=next key of the phone", PROVISIONER).create_keystore(),
        Key("CN=batch", FACTORY, is_authority=False, days=(-9, -8)).create_keystore(),
        Key("CN=phone", Key("CN=Platform root", key=ROOT.key, days=(-9, -8))).create_keystore(),
    ]
    assert len({await get_client_id(fleet, keystore) for keystore in keystores}) == 1
    for ids in (((713, b"SERIAL2"), (716, b"Maker")), ((713, b"SERIAL1"), (716, b"Other"))):
        await fleet.enrol_device(other := PHONE.create_keystore(hardware_ids=ids))
    status = await fleet.get_status()
    assert (status.device_count, status.problems) == (3, ())
    await issuers.revoke_devices(fleet.directory, ["Maker/SERIAL1"])
    with pytest.raises(ForbiddenError, match="revoked"):
        await fleet.enrol_device(keystores[0])
    await fleet.enrol_device(other)


async def test_each_violated_rule_is_refused_with_its_cause(fleet, status_server):
    attested_key = Key("CN=app", PHONE, Description().encode_extension(b"x"))
    forged_key = Key("CN=phone", Key("CN=Droid CA2", Key("CN=Platform root")))
    forged_key.chain[-1:] = ROOT.chain
    maker, serial = (716, b"Maker"), (713, b"SERIAL1")
    other_key = PHONE.create_keystore().generate_key(b"x")
    cases = [
        (PHONE.create_keystore(challenge=bytes(32)), "replay"),
        (PHONE.create_keystore(levels=(0, 0)), "security level"),
        (PHONE.create_keystore(levels=(1, 0)), "security level"),
        (PHONE.create_keystore(origin=2), "imported"),
        (PHONE.create_keystore(lock_byte=0), "unlocked"),
        *((PHONE.create_keystore(boot_state=state), "not verified") for state in (1, 2, 3)),
        (PHONE.create_keystore(package="com.example.other"), "belongs to a package"),
        (PHONE.create_keystore(signers=(bytes(32),)), "signer"),
        (PHONE.create_keystore(signers=()), "signer"),
        (PHONE.create_keystore(hardware_ids=(maker,), software_ids=(serial,)), "one attestationIdSerial"),
        (PHONE.create_keystore(hardware_ids=(serial, (713, b"2"), maker)), "one attestationIdSerial"),
        (PHONE.create_keystore(hardware_ids=(serial,)), "one attestationIdManufacturer"),
        (PHONE.create_keystore(hardware_ids=((713, b""), maker)), "empty"),
        (attested_key.create_keystore(), "below the attested key"),
        (Key("CN=below", attested_key).create_device_key(), "below the attested key"),
        (Key("CN=no description", PHONE).create_device_key(), "no valid chain"),
        (Key("CN=phone", Key("CN=Platform root")).create_keystore(), "leads to no root"),
        (forged_key.create_keystore(), "not signed by the next"),
        (ROOT.create_keystore(), "no attestation key"),
        (Key("CN=phone", PROVISIONER, days=(-9, -8)).create_keystore(), "expired"),
        (Key("CN=batch", FACTORY, days=(8, 9)).create_keystore(), "not yet valid"),
        (Key("CN=phone", PROVISIONER, is_authority=False).create_keystore(), "no authority"),
        (Key("CN=below", Key("CN=batch", FACTORY, is_authority=False)).create_keystore(), "no authority"),
        (
            AndroidKeystore(lambda value: PHONE.create_keystore()[0](value)._replace(sign=other_key.sign)),
            "signature is not",
        ),
    ]
    for attestation, cause in cases:
        with pytest.raises(UnauthenticatedError, match=cause):
            await fleet.enrol_device(attestation)
    assert (await fleet.get_status()).device_count == 0


async def test_malformed_key_description_is_no_server_error(fleet, status_server):
    generator, refusal_count = random.Random(1), 0

    def generate_key(challenge):
        extension = bytearray(Description().encode_extension(challenge))
        extension[generator.randrange(len(extension))] = generator.randrange(256)
        return Key("CN=app", PHONE, bytes(extension), is_authority=False).create_device_key()

    for _ in range(150):
        try:
            await fleet.enrol_device(AndroidKeystore(generate_key))
        except UnauthenticatedError:
            refusal_count += 1
    assert refusal_count > 60


@pytest.mark.parametrize("index", [0, 1])
async def test_later_revocation_of_any_certificate_refuses_the_phone(fleet, status_server, index):
    await fleet.enrol_device(PHONE.create_keystore())
    status_server.document = {"entries": {f"{PHONE.chain[index].serial_number:x}": {"status": "SUSPENDED"}}}
    with pytest.raises(UnauthenticatedError, match="revoked or suspended"):
        async with asyncio.timeout(60):
            while True:
                await fleet.enrol_device(PHONE.create_keystore())
    await fleet.enrol_device(Key("CN=batch", FACTORY).create_keystore())


async def test_phones_retry_while_the_status_list_is_outdated(fleet, status_server, monkeypatch):
    status_server.document = {"message": "a proxy's page"}
    await fleet.enrol_device(PHONE.create_keystore())
    monkeypatch.setattr(android_status, "MAX_AGE_SECONDS", 0.0)
    await wait_for_problem(fleet, "did not answer")
    with pytest.raises(UnavailableError, match="no current list"):
        await fleet.enrol_device(PHONE.create_keystore())
    await fleet.enrol_device("device-with-a-certificate")


async def test_trust_requires_the_identity_of_the_app_and_keeps_it(fleet):
    path = write_root(fleet)
    for options, cause in (
        ({"android_packages": [PACKAGE]}, "signers"),
        ({"android_signers": [SIGNER.hex()]}, "--android-package"),
        ({"android_packages": [PACKAGE], "android_signers": ["abc"]}, "signers"),
        ({"android_packages": ["AndroidSystem"], "id_field": "commonName"}, "id_field"),
    ):
        with pytest.raises(InvalidInputError, match=cause):
            issuers.trust_attester(fleet.directory, "android", path, **options)
    issuers.trust_attester(fleet.directory, "android", path, android_packages=["AndroidSystem"])
    issuers.trust_attester(fleet.directory, "android", path)
    assert issuers.load_issuer_settings(fleet.directory).trusted["android"].packages == ("AndroidSystem",)
