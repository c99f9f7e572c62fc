"""A cluster with TLS on every port, whose certificates come from a company's authority."""

import ipaddress
import json
import ssl
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import rsa
from msgspec.structs import replace

import clippool
from clippool.node.local import LocalCluster
from tests.node.harness import cli, eventually
from tests.plain_http import Reply

PEM = serialization.Encoding.PEM


def issue(folder, stem, host=None):
    """With no host, it makes the authority."""
    key = rsa.generate_private_key(65537, 2048)
    signer = serialization.load_pem_private_key((folder / "ca.key").read_bytes(), None) if host else key
    subject, issuer = (x509.Name.from_rfc4514_string(f"CN={name}") for name in (stem, "ca"))
    now, day = datetime.now(UTC), timedelta(days=1)
    builder = x509.CertificateBuilder(
        issuer, subject, key.public_key(), x509.random_serial_number(), now - day, now + day
    )
    builder = builder.add_extension(x509.BasicConstraints(not host, None), True)
    if host:
        name = x509.IPAddress(ipaddress.ip_address(host)) if host[0].isdigit() else x509.DNSName(host)
        builder = builder.add_extension(x509.SubjectAlternativeName([name]), False)
    private = key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    (folder / f"{stem}.key").write_bytes(private)
    (folder / f"{stem}.pem").write_bytes(builder.sign(signer, hashes.SHA256()).public_bytes(PEM))


class Lab(LocalCluster):
    def __init__(self, folder, nodes=3, **options):
        super().__init__(folder, reducers=1, hosts=[f"127.0.0.{n + 1}" for n in range(nodes)], **options)
        self.config.save(replace(self.config.settings, tls=True))
        issue(self.dir / "tls", "ca")
        for node in self.config.nodes:
            issue(self.dir / "tls", f"node-{node.name}", node.host)
        https = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.config.ca))
        self._opener, self._calls = urllib.request.build_opener(urllib.request.ProxyHandler({}), https), 0

    def client(self, token=None, **options):
        return clippool.Client(self.urls, token or self.token, ca=self.config.ca, **options)

    def call(self, token, method, path, body=None):
        """Each call goes to the next node."""
        self._calls += 1
        url = self.urls[self._calls % len(self.urls)] + path
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"}, method=method)
        try:
            answer = self._opener.open(request, timeout=90)
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            return Reply(answer.status, answer.headers, answer.read())

    def tokens_verb(self, verb, *arguments, code=0):
        return cli("cluster", "token", verb, self.dir, *arguments, code=code)

    def add_token(self, name, *options):
        token = self.tokens_verb("add", name, *options).stdout.strip()
        eventually(lambda: 401 not in self.statuses(token))
        return token

    def add_tokens(self, **options):
        with ThreadPoolExecutor() as threads:
            made = threads.map(lambda name: self.add_token(name, *options[name].split()), options)
            return dict(zip(options, made, strict=True))

    def statuses(self, token):
        return {self.call(token, "GET", "/v1/cluster").status for _ in self.urls}
