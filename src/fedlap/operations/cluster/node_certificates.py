"""The certificate files of node directories. Those that the operator supplied are never overwritten."""

import contextlib
import ssl
from collections.abc import Iterable, Mapping, Sequence
from itertools import product
from pathlib import Path
from typing import Protocol

from cryptography import x509
from OpenSSL import SSL

from fedlap.issuer.chains import UNTRUSTED_CODES
from fedlap.protocol.errors import InvalidInputError
from fedlap.security.authority import Authority
from fedlap.security.certificates import encode_certificates, issue_certificate, load_certificates
from fedlap.security.manifest_signatures import get_fingerprint
from fedlap.security.pem_files import read_certificates
from fedlap.storage.durable import SECRET_FILE_MODE, write_output_files
from fedlap.transport.http_client import create_client_context
from fedlap.transport.tls.session import create_server_context

_MAX_HANDSHAKE_FLIGHTS = 4
_MAX_FLIGHT_BYTES = 2**20


class CertificateFiles(Protocol):
    """Those of a node or of an issuer."""

    @property
    def node_id(self) -> str: ...
    @property
    def ca_path(self) -> Path: ...
    @property
    def certificate_path(self) -> Path: ...
    @property
    def key_path(self) -> Path: ...


def validate_certificate_files(
    configs: Sequence[CertificateFiles], hosts: Mapping[str, Iterable[str]], authority: Authority
) -> None:
    """Raise InvalidInputError unless every node can verify each supplied certificate for its `hosts`."""
    bundle = build_trust_bundle(configs, authority)
    separate_bundles = [
        (config.ca_path, encode_certificates(_read_certificates(config.ca_path)))
        for config in configs
        if _is_replaced_by_operator(config, authority)
    ]
    for config in (config for config in configs if has_external_certificate(config, authority)):
        context = create_server_context(config.certificate_path, config.key_path)
        for host, (path, pem) in product(
            hosts[config.node_id], [(config.ca_path, bundle), *separate_bundles]
        ):
            try:
                _simulate_handshake(context, create_client_context(pem), host)
            except ssl.SSLError as error:
                cause = getattr(error, "verify_message", str(error))
                if getattr(error, "verify_code", None) in UNTRUSTED_CODES:
                    cause += f". It needs its intermediate certificates, and {path} their root"
                    cause += ", each in a block labelled CERTIFICATE"
                raise InvalidInputError(
                    f"no node could connect to {host} with {config.certificate_path}: {cause}"
                ) from error


def _simulate_handshake(server_context: SSL.Context, client_context: ssl.SSLContext, host: str) -> None:
    """Raise the SSLError with which a connection to `host` would fail."""
    request, response = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(response, request, server_hostname=host)
    server = SSL.Connection(server_context)
    server.set_accept_state()
    for _ in range(_MAX_HANDSHAKE_FLIGHTS):
        with contextlib.suppress(ssl.SSLWantReadError):
            return client.do_handshake()
        server.bio_write(request.read())
        # The client learns of the server's failure from its alert.
        with contextlib.suppress(SSL.Error):
            server.do_handshake()
        response.write(server.bio_read(_MAX_FLIGHT_BYTES))
    client.do_handshake()


def has_external_certificate(config: CertificateFiles, authority: Authority) -> bool:
    """Return whether the node has a certificate that `authority` did not issue."""
    own_names = [certificate.subject for certificate in _list_own_authorities(authority)]
    return any(leaf.issuer not in own_names for leaf in _read_certificates(config.certificate_path)[:1])


def build_trust_bundle(configs: Sequence[CertificateFiles], authority: Authority) -> str:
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
    config: CertificateFiles, hosts: Iterable[str], authority: Authority, trust_bundle: str
) -> None:
    """Issue a certificate for `hosts`, and replace the cluster's part of ca.pem with `trust_bundle`."""
    current = _read_certificates(config.ca_path)
    external = _list_external_authorities(config, authority)
    expected = [*load_certificates(trust_bundle), *external]
    copies = [each for each in expected if each not in (*external, *_list_own_authorities(authority))]
    if not _is_replaced_by_operator(config, authority) and set(current) != set(expected):
        text = "".join(map(_format_copy_marker, copies)) + encode_certificates(expected)
        write_output_files({config.ca_path: text.encode()})
    if not has_external_certificate(config, authority):
        issuer = authority.rings["certificate"].active_key
        certificate = issue_certificate(issuer, config.node_id, [*hosts, "localhost", "127.0.0.1"])
        write_output_files({config.certificate_path: certificate.public.encode()})
        write_output_files({config.key_path: certificate.private.encode()}, SECRET_FILE_MODE)


def write_authorities(path: Path, authority: Authority) -> None:
    """Write the current and the retired authorities, but none of the latter that the operator has deleted."""
    retired = load_certificates(authority.retired_certificates)
    if path.exists():
        listed = _read_certificates(path)
        retired = [each for each in retired if each in listed]
    write_output_files({path: (authority.ca_certificate + encode_certificates(retired)).encode()})


def _list_own_authorities(authority: Authority) -> list[x509.Certificate]:
    return load_certificates(authority.ca_certificate + authority.retired_certificates)


def _list_external_authorities(config: CertificateFiles, authority: Authority) -> list[x509.Certificate]:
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


def _is_replaced_by_operator(config: CertificateFiles, authority: Authority) -> bool:
    """Return whether ca.pem has only the operator's authorities, so that no command changes it."""
    return [] != _read_certificates(config.ca_path) == _list_external_authorities(config, authority)


def _read_certificates(path: Path) -> list[x509.Certificate]:
    try:
        return read_certificates(path) if path.exists() else []
    except InvalidInputError as error:
        raise InvalidInputError(f"{error}. To have the file generated again, delete it") from error
