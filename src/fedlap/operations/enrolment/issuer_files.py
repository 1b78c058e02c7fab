"""Generates an issuer's keys and certificate from the directories of the parties that it serves."""

from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import yarl

from fedlap.issuer.config import SETTINGS_FILE_NAME, IssuerCredentials, IssuerSettings, Party
from fedlap.operations.cluster.topology import Topology
from fedlap.operations.custody.key_holder_access import create_enrolment
from fedlap.protocol.issuer_messages import Scope
from fedlap.protocol.privacy import Enrolment
from fedlap.runtime.config import CREDENTIALS_FILE_NAME
from fedlap.security.authority import Authority, derive_issuer_key
from fedlap.security.certificates import issue_certificate
from fedlap.security.tokens import TokenKey
from fedlap.storage.durable import SECRET_FILE_MODE, write_output_files
from fedlap.storage.toml_files import load_toml_file, write_toml_file


class PartyDefinition(NamedTuple):
    directory: Path
    topology: Topology
    authority: Authority
    trust_bundle: str


def write_issuer_files(
    directory: Path, authority: Authority, parties: Mapping[Scope, PartyDefinition]
) -> None:
    """`directory` is the issuer's own, inside the one that has `authority`."""
    host = yarl.URL(load_toml_file(directory / SETTINGS_FILE_NAME, IssuerSettings).url).raw_host or ""
    certificate = issue_certificate(authority.rings["certificate"].active_key, "issuer", [host.rstrip(".")])
    contents = {"certificate.pem": certificate.public, "key.pem": certificate.private}
    write_output_files({directory / name: text.encode() for name, text in contents.items()}, SECRET_FILE_MODE)
    enrolment, sample_key = Enrolment(), ""
    if (holders := parties.get("credential")) and (policy := holders.topology.key_holder_policy):
        enrolment, sample_key = create_enrolment(policy, holders.authority), holders.authority.sample_key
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
    )
    write_toml_file(directory / CREDENTIALS_FILE_NAME, credentials)
