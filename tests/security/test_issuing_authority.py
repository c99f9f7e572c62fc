"""`ca.pem` may hold only the authority that issued the certificates, as cert-manager's `ca.crt` can."""

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from tests.backup.site import finish
from tests.security.lab import PEM, Lab

pytestmark = pytest.mark.integration


def test_nodes_and_clients_trust_an_authority_that_is_no_root(tmp_path):
    lab = Lab(tmp_path)
    own, root = (
        x509.load_pem_x509_certificate(lab.config.ca.read_bytes()),
        x509.Name.from_rfc4514_string("CN=root"),
    )
    times = own.not_valid_before_utc, own.not_valid_after_utc
    builder = x509.CertificateBuilder(root, own.subject, own.public_key(), own.serial_number, *times)
    builder = builder.add_extension(x509.BasicConstraints(True, None), True)
    lab.config.ca.write_bytes(
        builder.sign(ec.generate_private_key(ec.SECP256R1()), hashes.SHA256()).public_bytes(PEM)
    )
    with lab, lab.client() as client:
        finish(client, "job")
