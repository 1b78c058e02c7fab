"""Certificates of an authority other than the cluster's."""

from fedlap.security.certificates import create_certificate_authority, issue_certificate


def install_own_certificate(node_directory, authority=None):
    authority = authority or create_certificate_authority()
    certificate = issue_certificate(authority, "company host", ["127.0.0.1"])
    (node_directory / "certificate.pem").write_text(certificate.public)
    (node_directory / "key.pem").write_text(certificate.private)
    with (node_directory / "ca.pem").open("a") as file:
        file.write(authority.public)
