"""Generates an issuer's keys and certificate from the directories of its parties, and uses them."""

import contextlib
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import yarl

from fedlap.issuer.config import SETTINGS_FILE_NAME, IssuerCredentials, IssuerSettings, Party
from fedlap.issuer.profiles import write_profile_list
from fedlap.operations.cluster.node_certificates import (
    build_trust_bundle,
    has_external_certificate,
    validate_certificate_files,
)
from fedlap.operations.cluster.topology import Topology
from fedlap.operations.custody.key_holder_access import create_enrolment
from fedlap.operations.enrolment.enrolment_registry import iterate_client_expiries
from fedlap.protocol.errors import InvalidInputError, UnauthenticatedError
from fedlap.protocol.issuer_messages import IssuerStatus, Scope
from fedlap.protocol.privacy import Enrolment
from fedlap.runtime.config import CREDENTIALS_FILE_NAME
from fedlap.security.authority import Authority, derive_issuer_key
from fedlap.security.certificates import issue_certificate
from fedlap.security.machines import ISSUER_NAME
from fedlap.security.tokens import TokenIssuer, TokenKey
from fedlap.storage.durable import SECRET_FILE_MODE, write_output_files
from fedlap.storage.toml_files import load_toml_file, write_toml_file
from fedlap.transport.http_client import HttpClient, create_client_context


class PartyDefinition(NamedTuple):
    directory: Path
    topology: Topology
    authority: Authority
    trust_bundle: str


class _CertificateFiles(NamedTuple):
    node_id: str
    ca_path: Path
    """It exists only if the operator supplies the certificate."""
    certificate_path: Path
    key_path: Path


def get_certificate_files(directory: Path) -> _CertificateFiles:
    return _CertificateFiles(
        ISSUER_NAME, *(directory / name for name in ("ca.pem", "certificate.pem", "key.pem"))
    )


def build_issuer_bundle(directory: Path, authority: Authority) -> str:
    """Return the authorities that verify the issuer in `directory`."""
    return build_trust_bundle([get_certificate_files(directory)], authority)


async def call_issuer(
    directory: Path, authority: Authority, method: str, path: str, message: object, timeout_seconds: float
) -> IssuerStatus:
    """Send a request to the issuer that runs from `directory`, or from a copy of it."""
    url = load_toml_file(directory / SETTINGS_FILE_NAME, IssuerSettings).url + path
    key = load_toml_file(directory / CREDENTIALS_FILE_NAME, IssuerCredentials).administration_key
    token = TokenIssuer(key).issue_token("operator", "operator", 86_400)
    async with HttpClient(create_client_context(build_issuer_bundle(directory, authority)), token) as http:
        try:
            return await http.request_json(
                method, url, message, IssuerStatus, timeout_seconds=timeout_seconds
            )
        except UnauthenticatedError as error:
            raise UnauthenticatedError(
                f"the issuer refuses a token that this command has just signed ({error}). Compare its clock "
                f"with this host's. If they agree, deploy {directory}"
            ) from error


def _read_host(directory: Path, settings: IssuerSettings | None = None) -> str:
    settings = settings or load_toml_file(directory / SETTINGS_FILE_NAME, IssuerSettings)
    return (yarl.URL(settings.url).raw_host or "").rstrip(".")


def validate_issuer_files(
    directory: Path, authority: Authority, settings: IssuerSettings | None = None
) -> None:
    """Raise InvalidInputError for an invalid issuer.toml, or a supplied certificate that no device accepts.

    `settings` are about to replace issuer.toml.
    """
    hosts = {ISSUER_NAME: [_read_host(directory, settings)]}
    validate_certificate_files([get_certificate_files(directory)], hosts, authority)


def _list_credential_keys(directory: Path, key_holders: Authority) -> tuple[str, ...]:
    """Only the issuer's previous credentials.toml has the retired keys."""
    keys = [derive_issuer_key(key).public for key in key_holders.rings["token"].keys]
    with contextlib.suppress(FileNotFoundError, InvalidInputError):
        keys += load_toml_file(directory / CREDENTIALS_FILE_NAME, IssuerCredentials).list_credential_keys()
    return tuple(sorted(set(keys)))


def write_issuer_files(
    directory: Path, authority: Authority, parties: Mapping[Scope, PartyDefinition]
) -> None:
    """`directory` is the issuer's own, inside the one that has `authority`."""
    if not has_external_certificate(files := get_certificate_files(directory), authority):
        key = issue_certificate(authority.rings["certificate"].active_key, "issuer", [_read_host(directory)])
        contents = {files.certificate_path: key.public.encode(), files.key_path: key.private.encode()}
        write_output_files(contents, SECRET_FILE_MODE)
    enrolment, sample_key = Enrolment(), ""
    if (holders := parties.get("credential")) and (policy := holders.topology.key_holder_policy):
        enrolment, sample_key = create_enrolment(policy, holders.authority), holders.authority.sample_key
        write_profile_list(directory, iterate_client_expiries(holders.directory))
    credentials = IssuerCredentials(
        authority_id=authority.authority_id,
        parties={
            scope: Party(
                tuple(peer.url for peer in party.topology.coordinators),
                party.trust_bundle,
                derive_issuer_key(party.authority.rings["token"].active_key).private,
            )
            for scope, party in parties.items()
        },
        token_keys=tuple(
            TokenKey(name="cluster", public_key=key.public, roles=("viewer",))
            for key in authority.rings["token"].keys
        ),
        enrolment=enrolment,
        sample_key=sample_key,
        credential_keys=_list_credential_keys(directory, holders.authority) if holders else (),
    )
    write_toml_file(directory / CREDENTIALS_FILE_NAME, credentials)
