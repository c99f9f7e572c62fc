"""A cluster's own certificate authority."""

import ipaddress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from clippool.model.cluster import Node
from clippool.model.errors import Invalid
from clippool.model.files import write_whole

BACKDATED_BY = timedelta(days=366)  # a machine whose clock is behind must still accept them
VALID_FOR = timedelta(days=20 * 366)


def create_authority(folder: Path, cluster_id: str) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name(f"clippool {cluster_id}")
    usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # signs certificates
    builder = (
        _builder(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
    )
    _write(folder, "ca", key, builder.sign(key, hashes.SHA256()))


class Authority:
    """Building one checks that the folder can sign."""

    def __init__(self, folder: Path) -> None:
        if not (folder / "ca.key").exists():
            raise Invalid(
                f"{folder / 'ca.key'} is missing: run this where the cluster's config was first written"
            )
        signer = serialization.load_pem_private_key((folder / "ca.key").read_bytes(), None)
        if not isinstance(signer, ec.EllipticCurvePrivateKey):
            raise Invalid(f"{folder / 'ca.key'} is not a key that `clippool init` wrote")
        self._folder, self._signer = folder, signer
        self._subject = x509.load_pem_x509_certificate((folder / "ca.pem").read_bytes()).subject

    def issue(self, node: Node) -> None:
        key, signer = ec.generate_private_key(ec.SECP256R1()), self._signer
        uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = (
            _builder(_name(node.name), self._subject, key)
            .add_extension(x509.SubjectAlternativeName([_alternative_name(node.host)]), critical=False)
            .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False
            )
        )
        _write(self._folder, f"node-{node.name}", key, builder.sign(signer, hashes.SHA256()))


def is_issued(folder: Path, node: Node) -> bool:
    """Whether the folder has a certificate for this node's host, with its key."""
    try:
        certificate = x509.load_pem_x509_certificate((folder / f"node-{node.name}.pem").read_bytes())
        key = serialization.load_pem_private_key((folder / f"node-{node.name}.key").read_bytes(), None)
    except (FileNotFoundError, ValueError):
        return False
    hosts = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    return _alternative_name(node.host) in hosts and certificate.public_key() == key.public_key()


def _name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _builder(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - BACKDATED_BY)
        .not_valid_after(now + VALID_FOR)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _write(folder: Path, stem: str, key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate) -> None:
    pem = serialization.Encoding.PEM
    private = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_whole(folder / f"{stem}.key", private)
    write_whole(folder / f"{stem}.pem", certificate.public_bytes(pem), 0o644)
