"""Set-up and control of an issuer. Each `directory` is that of a cluster, or of separate key holders."""

import asyncio
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from msgspec.structs import replace

from fedlap.issuer import config
from fedlap.issuer.attestation import derive_client_id
from fedlap.issuer.chains import validate_root
from fedlap.operations.cluster import provisioning
from fedlap.operations.cluster.addresses import choose_listen_host
from fedlap.operations.cluster.host_names import normalise_url, parse_address
from fedlap.operations.enrolment.client_lists import validate_device_name
from fedlap.operations.enrolment.enrolment_registry import load_enrolments
from fedlap.operations.enrolment.issuer_files import build_issuer_bundle, call_issuer, validate_issuer_files
from fedlap.operations.operator_client import open_operator_client
from fedlap.protocol import issuer_messages as api
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedlap.protocol.revocation_messages import MAX_BATCH_LENGTH
from fedlap.protocol.wording import format_count
from fedlap.runtime.config import CREDENTIALS_FILE_NAME, format_public_url, format_url
from fedlap.security.certificates import encode_certificates
from fedlap.security.generations import DEVICE_PREFIX
from fedlap.security.machines import ISSUER_NAME
from fedlap.security.pem_files import read_certificates, read_public_keys
from fedlap.security.tokens import load_public_key
from fedlap.storage.durable import write_output_files
from fedlap.storage.toml_files import convert_document, load_toml_file, read_toml_file, write_toml_file
from fedlap.transport.config import BootstrapFile, IssuerAddress, KeyHolderSection, OperatorSection

_PORT_OFFSETS = {"token": 29, "credential": 28}
_TIMEOUT_SECONDS = 20.0


def find_issuer_directory(directory: Path) -> Path:
    if (path := provisioning.find_issuer(directory)) is None:
        raise NotFoundError(f"{directory} has no issuer; create one with `fedlap issuer init`")
    return path


def find_profile_registry(directory: Path) -> Path | None:
    """Return the directory of the issuer's key holders, if they have enrolled any client by a profile."""
    find_issuer_directory(directory)
    holders = provisioning.load_parties(provisioning.get_issuer_owner(directory)).get("credential")
    return holders.directory if holders and load_enrolments(holders.directory).count else None


@provisioning.serialise_changes
def create_issuer(directory: Path, address: str = "127.0.0.1", **settings: Any) -> Path:
    """Write the directory of an issuer at HOST[:PORT], and return it. `settings` are keys of issuer.toml."""
    directory = provisioning.get_issuer_owner(directory)
    path, topologies = (
        provisioning.get_node_directory(directory, ISSUER_NAME),
        provisioning.list_topologies(directory),
    )
    if (path / CREDENTIALS_FILE_NAME).exists():
        raise ConflictError(f"{path} already holds an issuer; change it with `fedlap issuer set`")
    host, port = parse_address(address)
    port = port or topologies[0].get_base_port() + _PORT_OFFSETS[max(provisioning.load_parties(directory))]
    if any(peer.host == host and port in peer.ports for item in topologies for peer in item.peers):
        raise InvalidInputError(f"two listeners share port {port} on host {host}")
    address_settings = {"listen_host": choose_listen_host(host), "port": port, "url": format_url(host, port)}
    _write_settings(directory, path, address_settings | settings)
    return path


@provisioning.serialise_changes
def configure_issuer(directory: Path, **settings: Any) -> None:
    """Replace keys of issuer.toml. None removes a cap."""
    _change_settings(directory, **settings)


def _change_settings(directory: Path, **settings: Any) -> None:
    path = find_issuer_directory(directory)
    _write_settings(directory, path, read_toml_file(path / config.SETTINGS_FILE_NAME) | settings)


def _write_settings(directory: Path, path: Path, document: dict[str, Any]) -> None:
    settings = convert_document(document, config.IssuerSettings, path / config.SETTINGS_FILE_NAME)
    has_cap = (settings.max_devices, settings.max_devices_per_hour) != (None, None)
    if has_cap and "credential" not in provisioning.load_parties(provisioning.get_issuer_owner(directory)):
        raise InvalidInputError(
            "only the key holders' issuer has caps, because only they replicate its count"
        )
    settings = replace(settings, url=normalise_url(settings.url))
    validate_issuer_files(
        path, provisioning.load_authority(provisioning.get_issuer_owner(directory)), settings
    )
    write_toml_file(path / config.SETTINGS_FILE_NAME, settings)
    provisioning.refresh_issuer(directory)


def load_issuer_settings(directory: Path) -> config.IssuerSettings:
    return load_toml_file(find_issuer_directory(directory) / config.SETTINGS_FILE_NAME, config.IssuerSettings)


@provisioning.serialise_changes
def trust_attester(
    directory: Path,
    name: str,
    pem_path: Path,
    id_field: str | None = None,
    audience: str | None = None,
    claims: Mapping[str, str] | None = None,
    *,
    android_packages: Sequence[str] = (),
    android_signers: Sequence[str] = (),
    android_status_url: str | None = None,
) -> str:
    """Trust the roots or an attestation service's public keys in `pem_path` as `name`, and describe them.

    If `name` exists, it keeps the options and the claims that are omitted.
    """
    trusted = msgspec.to_builtins(load_issuer_settings(directory).trusted)
    previous = trusted.get(name, {})
    options = {
        "id_field": id_field,
        "audience": audience,
        "claims": {**previous.get("claims", {}), **(claims or {})},
    }
    android_options = {
        "packages": list(android_packages),
        "signers": [digest.replace(":", "").lower() for digest in android_signers],
        "status_url": android_status_url,
    }
    attester: dict[str, object] = previous | {
        key: value for key, value in (options | android_options).items() if value
    }
    if b"PUBLIC KEY-----" in pem_path.read_bytes():
        if any(android_options.values()):
            raise InvalidInputError(f"Android's options need root certificates, but {pem_path} has keys")
        keys = read_public_keys(pem_path)
        algorithms = sorted({load_public_key(key).algorithm_name for key in keys})
        attester |= {"type": "service", "public_key": "".join(keys)}
        description = f"{format_count(len(keys), 'public key')} for tokens with {' or '.join(algorithms)}"
    elif audience or claims:
        raise InvalidInputError(f"an audience and claims need a service's public key, which {pem_path} lacks")
    else:
        roots = _read_roots(pem_path)
        is_android = bool(attester.keys() & android_options.keys())
        if is_android and "packages" not in attester:
            raise InvalidInputError("Android key attestation needs the app's name: add --android-package")
        attester |= {
            "type": "android" if is_android else "certificate",
            "certificates": encode_certificates(roots),
        }
        purpose = "Android key attestation" if is_android else "devices' chains"
        description = f"{format_count(len(roots), 'root certificate')} for {purpose}"
    remedy = f"To do that anyway, first run `fedlap issuer distrust {name}`"
    if previous and attester["type"] != previous["type"]:
        raise ConflictError(f"{pem_path} would change the type of {name}, and its devices' ids. {remedy}")
    if previous and attester["id_field"] != previous["id_field"]:
        raise ConflictError(
            f"the id_field of {name} is {previous['id_field']}. With {id_field}, its devices get new ids, "
            f"without their revocations and privacy costs. {remedy}"
        )
    _change_settings(directory, trusted=trusted | {name: attester})
    return description


def _read_roots(path: Path) -> list[x509.Certificate]:
    for index, root in enumerate(roots := read_certificates(path), start=1):
        try:
            validate_root(root)
        except (ValueError, UnsupportedAlgorithm, x509.DuplicateExtension) as error:
            raise InvalidInputError(
                f"certificate {index} of {path} can enrol no device, so remove it: {error}"
            ) from error
    return roots


@provisioning.serialise_changes
def distrust_attester(directory: Path, name: str) -> None:
    if (trusted := load_issuer_settings(directory).trusted).pop(name, None) is None:
        raise NotFoundError(f"the issuer trusts nothing called {name!r}")
    _change_settings(directory, trusted=msgspec.to_builtins(trusted))


def _load_address(directory: Path) -> IssuerAddress:
    authority = provisioning.load_authority(provisioning.get_issuer_owner(directory))
    bundle = build_issuer_bundle(find_issuer_directory(directory), authority)
    return IssuerAddress(load_issuer_settings(directory).url, bundle)


def write_bootstrap_file(directory: Path, path: Path) -> BootstrapFile:
    """Write the sections of the parties in `directory`. Another party's section in `path` is kept."""
    directory = provisioning.get_issuer_owner(directory)
    content = load_toml_file(path, BootstrapFile) if path.exists() else BootstrapFile()
    issuer = _load_address(directory)
    for _, topology, _, trust_bundle in provisioning.load_parties(directory).values():
        if topology.key_holder_policy is not None:
            content = replace(content, key_holders=KeyHolderSection(issuer, topology.key_holder_policy))
        else:
            public_url = topology.public_url
            urls = tuple(
                format_public_url(public_url, peer.node_id, peer.url) for peer in topology.coordinators
            )
            content = replace(
                content, operator=OperatorSection(urls, "" if public_url else trust_bundle, issuer)
            )
    write_toml_file(path, content)
    path.chmod(0o644)
    return content


async def get_issuer_status(directory: Path) -> api.IssuerStatus:
    return await _call_issuer(directory, "GET", api.STATUS_PATH)


async def revoke_devices(directory: Path, client_ids: Sequence[str]) -> api.IssuerStatus:
    """Make the parties in `directory` refuse every token of these devices, and the issuer their renewals.

    Each of `client_ids` may also be the name in a device's attestation.
    """
    client_ids = await asyncio.to_thread(_derive_client_ids, client_ids)
    await asyncio.to_thread(_record_revoked_ids, directory, client_ids)
    entries = [DEVICE_PREFIX + client_id for client_id in client_ids]
    parties = provisioning.load_parties(provisioning.get_issuer_owner(directory))

    async def send_entries(scope: api.Scope) -> None:
        party_directory = parties[scope].directory
        async with open_operator_client(party_directory / provisioning.OPERATOR_PROFILE_NAME) as client:
            await client.send_revocations(entries)
        if scope == "credential":
            await asyncio.to_thread(provisioning.send_enrolled_count, party_directory)

    # One party's outage must not keep the revocation from the other, or from the issuer.
    errors = list(filter(None, await asyncio.gather(*map(send_entries, parties), return_exceptions=True)))
    try:
        status = await _send_revoked_ids(directory, client_ids)
    except UnavailableError as error:
        message = "the nodes refuse the devices, but the issuer did not answer"
        errors.append(UnavailableError(f"{message}. It learns of them from the nodes: {error}"))
    if errors:
        raise errors[0]
    return status


def find_other_party(directory: Path) -> api.Scope | None:
    """Return the scope of the party whose list `revoke_devices` cannot reach from `directory`."""
    directory = provisioning.get_issuer_owner(directory)
    if "token" not in provisioning.load_parties(directory):
        return "token"
    return "credential" if provisioning.load_grant(directory) else None


def _derive_client_ids(names: Sequence[str]) -> list[str]:
    for name in names:
        validate_device_name(name)
    return list(map(derive_client_id, names))


async def _send_revoked_ids(directory: Path, client_ids: Sequence[str]) -> api.IssuerStatus:
    status, unknown_count = await get_issuer_status(directory), 0
    for start in range(0, len(client_ids), MAX_BATCH_LENGTH):
        message = api.RevokedDevices(tuple(client_ids[start : start + MAX_BATCH_LENGTH]))
        status = await _call_issuer(directory, "POST", api.REVOKED_DEVICES_PATH, message)
        unknown_count += status.unknown_count
    return replace(status, unknown_count=unknown_count)


@provisioning.serialise_changes
def _record_revoked_ids(directory: Path, client_ids: Sequence[str]) -> None:
    path = find_issuer_directory(directory)
    earlier_ids, later_ids = config.read_revoked_ids(path)
    lines = dict.fromkeys((*earlier_ids, config.LATER_IDS_MARKER, *later_ids, *client_ids))
    write_output_files({path / config.REVOKED_FILE_NAME: "".join(f"{line}\n" for line in lines).encode()})


async def _call_issuer(directory: Path, method: str, path: str, message: object = None) -> api.IssuerStatus:
    authority = provisioning.load_authority(provisioning.get_issuer_owner(directory))
    return await call_issuer(
        find_issuer_directory(directory), authority, method, path, message, _TIMEOUT_SECONDS
    )
