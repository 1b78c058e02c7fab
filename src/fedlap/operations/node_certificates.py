"""The certificate files of node directories. Those that the operator supplied are never overwritten."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from cryptography import x509

from fedlap.protocol.errors import InvalidInputError
from fedlap.runtime.config import NodeConfig
from fedlap.security.authority import Authority
from fedlap.security.certificates import encode_certificates, issue_certificate, load_certificates
from fedlap.security.manifest_signatures import get_fingerprint
from fedlap.storage.durable import SECRET_FILE_MODE, write_file_durably


def validate_certificate_files(config: NodeConfig) -> None:
    """Raise InvalidInputError if ca.pem or the node's certificate exists and cannot be parsed."""
    for path in (config.ca_path, config.certificate_path):
        _read_certificates(path)


def has_external_certificate(config: NodeConfig, authority: Authority) -> bool:
    """Return whether the node has a certificate that `authority` did not issue."""
    own_names = [certificate.subject for certificate in _list_own_authorities(authority)]
    return any(leaf.issuer not in own_names for leaf in _read_certificates(config.certificate_path)[:1])


def has_legacy_certificate(config: NodeConfig, authority: Authority) -> bool:
    """Return whether the node's certificate is one of `authority` without a token id."""
    return not has_external_certificate(config, authority) and any(
        not leaf.subject.get_attributes_for_oid(x509.NameOID.ORGANIZATIONAL_UNIT_NAME)
        for leaf in _read_certificates(config.certificate_path)[:1]
    )


def build_trust_bundle(configs: Sequence[NodeConfig], authority: Authority) -> str:
    """Return the authorities that verify all nodes: the cluster's, and those beside external certificates.

    An authority that every node trusts is included too, because certificates from it are about to follow.
    """
    certificates = load_certificates(authority.ca_certificate)
    trusted_lists = [trusted for config in configs if (trusted := _read_certificates(config.ca_path))]
    for config in configs:
        is_used = has_external_certificate(config, authority)
        for each in _list_external_authorities(config, authority):
            if is_used or all(each in trusted for trusted in trusted_lists):
                certificates.append(each)
    return encode_certificates(certificates)


def write_node_certificates(
    config: NodeConfig, hosts: Iterable[str], authority: Authority, trust_bundle: str
) -> None:
    """Issue a certificate for `hosts`, and replace the cluster's part of ca.pem with `trust_bundle`."""
    current = _read_certificates(config.ca_path)
    external = _list_external_authorities(config, authority)
    expected = [*load_certificates(trust_bundle), *external]
    copies = [each for each in expected if each not in (*external, *_list_own_authorities(authority))]
    is_replaced_by_operator = bool(current) and current == external
    if not is_replaced_by_operator and set(current) != set(expected):
        text = "".join(map(_format_copy_marker, copies)) + encode_certificates(expected)
        write_file_durably(config.ca_path, text.encode())
    if not has_external_certificate(config, authority):
        issuer = authority.rings["certificate"].active_key
        certificate = issue_certificate(
            issuer,
            config.node_id,
            hosts,
            token_id=authority.get_token_id(config.node_id),
        )
        write_file_durably(config.certificate_path, certificate.public.encode())
        write_file_durably(config.key_path, certificate.private.encode(), mode=SECRET_FILE_MODE)


def write_authorities(path: Path, authority: Authority) -> None:
    """Write the current and the retired authorities, but none of the latter that the operator has deleted."""
    retired = load_certificates(authority.retired_certificates)
    if path.exists():
        listed = _read_certificates(path)
        retired = [each for each in retired if each in listed]
    write_file_durably(path, (authority.ca_certificate + encode_certificates(retired)).encode())


def _list_own_authorities(authority: Authority) -> list[x509.Certificate]:
    return load_certificates(authority.ca_certificate + authority.retired_certificates)


def _list_external_authorities(config: NodeConfig, authority: Authority) -> list[x509.Certificate]:
    """Return those that the operator put into this node's ca.pem, and the issuers of its certificate."""
    own_authorities, certificates = _list_own_authorities(authority), _read_certificates(config.ca_path)
    text = config.ca_path.read_text(errors="replace") if certificates else ""
    issuer_names = {each.issuer for each in _read_certificates(config.certificate_path)}
    for _ in certificates:  # An intermediate authority needs its own issuer.
        issuer_names |= {each.issuer for each in certificates if each.subject in issuer_names}

    def is_unused_copy(certificate: x509.Certificate) -> bool:
        is_copy = _format_copy_marker(certificate) in text and certificates.count(certificate) == 1
        return is_copy and certificate.subject not in issuer_names

    return [each for each in certificates if each not in own_authorities and not is_unused_copy(each)]


def _format_copy_marker(certificate: x509.Certificate) -> str:
    return f"# Kept while another node's ca.pem has it: {get_fingerprint(certificate)}\n"


def _read_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return load_certificates(path.read_text(errors="replace")) if path.exists() else []
    except InvalidInputError as error:
        raise InvalidInputError(f"{path}: {error}; delete the file to have it generated again") from error
