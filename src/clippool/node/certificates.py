"""A cluster's own certificate authority."""

import ipaddress
import secrets
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from clippool.model.cluster import Node
from clippool.model.errors import Conflict, Invalid
from clippool.model.files import write_whole

BACKDATED_BY = timedelta(days=366)  # a machine whose clock is behind must still accept them
VALID_FOR = timedelta(days=20 * 366)
PEM = serialization.Encoding.PEM


def create_authority(folder: Path, cluster_id: str, trusted: bytes = b"") -> None:
    """`trusted` has the certificates of other authorities, which stay in `ca.pem`."""
    key = ec.generate_private_key(ec.SECP256R1())
    name = _name(f"clippool {cluster_id} {secrets.token_hex(4)}")
    usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)  # signs certificates
    builder = (
        _builder(name, name, key)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
    )
    _write(folder, "ca", key, builder.sign(key, hashes.SHA256()), trusted)


class Authority:
    """The one of the authorities in `ca.pem` whose key is `ca.key`. Building it checks that it can sign."""

    def __init__(self, folder: Path) -> None:
        advice = (
            "With a company's authority, have no ca.key there, and add the node-NAME.pem and "
            "node-NAME.key that it has issued. A new node then needs --name NAME"
        )
        if not (folder / "ca.key").exists():
            raise Invalid(
                f"{folder / 'ca.key'} is missing: run this where the cluster's config was first written. "
                + advice
            )
        signer = serialization.load_pem_private_key((folder / "ca.key").read_bytes(), None)
        if not isinstance(signer, ec.EllipticCurvePrivateKey):
            raise Invalid(f"{folder / 'ca.key'} is not a key that `clippool init` wrote. {advice}")
        trusted = x509.load_pem_x509_certificates((folder / "ca.pem").read_bytes())
        if not (own := [one for one in trusted if one.public_key() == signer.public_key()]):
            raise Invalid(f"{folder / 'ca.key'} is not the key of any authority in ca.pem. {advice}")
        self._folder, self._signer, self._certificate = folder, signer, own[0]
        self._subject = self._certificate.subject

    def drop_others(self, nodes: Sequence[Node]) -> None:
        """Leave only this authority in `ca.pem`."""
        for node in nodes:
            if not (issued := _certificate_of(self._folder, node)) or issued.issuer != self._subject:
                raise Conflict(
                    f"{node.name} has no certificate from the newest authority: first run "
                    "`clippool cluster tls renew`, and copy the certificates to the nodes"
                )
        write_whole(self._folder / "ca.pem", self._certificate.public_bytes(PEM), 0o644)

    def issue(self, node: Node, other_names: Sequence[str] = ()) -> None:
        names = map(_alternative_name, dict.fromkeys([node.host, *other_names]))
        key, signer = ec.generate_private_key(ec.SECP256R1()), self._signer
        uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = (
            _builder(_name(node.name), self._subject, key)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(x509.ExtendedKeyUsage(uses), critical=False)
            .add_extension(
                x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), critical=False
            )
        )
        _write(self._folder, f"node-{node.name}", key, builder.sign(signer, hashes.SHA256()))


def is_issued(folder: Path, node: Node) -> bool:
    """Whether the folder has a certificate for this node's host, with its key."""
    try:
        key = serialization.load_pem_private_key((folder / f"node-{node.name}.key").read_bytes(), None)
    except (FileNotFoundError, ValueError):
        return False
    if not (certificate := _certificate_of(folder, node)):
        return False
    return (
        _alternative_name(node.host) in _names_in(certificate)
        and certificate.public_key() == key.public_key()
    )


def shared_names(folder: Path, nodes: Sequence[Node]) -> list[str]:
    """The names that all of these nodes' certificates have beside their hosts, such as a load balancer's."""
    found = [set(_names_in(one)) for node in nodes if (one := _certificate_of(folder, node))]
    shared = set.intersection(*found or [set()]) - {_alternative_name(node.host) for node in nodes}
    return sorted(str(name.value) for name in shared)


def _certificate_of(folder: Path, node: Node) -> x509.Certificate | None:
    try:
        return x509.load_pem_x509_certificate((folder / f"node-{node.name}.pem").read_bytes())
    except (FileNotFoundError, ValueError):
        return None


def _names_in(certificate: x509.Certificate) -> list[x509.GeneralName]:
    values = (extension.value for extension in certificate.extensions)
    return [name for value in values if isinstance(value, x509.SubjectAlternativeName) for name in value]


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


def _write(
    folder: Path,
    stem: str,
    key: ec.EllipticCurvePrivateKey,
    certificate: x509.Certificate,
    others: bytes = b"",
) -> None:
    private = key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    write_whole(folder / f"{stem}.key", private)
    write_whole(folder / f"{stem}.pem", certificate.public_bytes(PEM) + others, 0o644)
