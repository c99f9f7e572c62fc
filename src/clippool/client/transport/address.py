"""The cluster's URLs, and the credentials for it."""

import itertools
import os
import random
import ssl
from collections.abc import Sequence
from functools import cache
from ipaddress import ip_address, ip_network
from typing import NamedTuple
from urllib.parse import SplitResult, quote, urlsplit

from clippool.model.errors import Invalid, Unauthorized

_clients_made = itertools.count(random.SystemRandom().getrandbits(32))  # containers all have the same pid


class Address(NamedTuple):
    url: str
    host: str
    port: int
    tls: ssl.SSLContext | None
    proxy: SplitResult | None
    headers: list[tuple[str, str]]
    prefix: str = ""  # the path under which a reverse proxy serves the API

    def __repr__(self) -> str:  # `headers` holds the token
        return self.url


class Access(NamedTuple):
    """A client's arguments, with the environment's values filled in."""

    urls: tuple[str, ...]
    token: str
    ca: str | None

    @classmethod
    def of(
        cls, url: str | Sequence[str] | None, token: str | None, ca: str | os.PathLike[str] | None
    ) -> "Access":
        url = os.environ.get("CLIPPOOL_URL", "") if url is None else url
        urls = tuple(one.strip() for one in (url.split(",") if isinstance(url, str) else url) if one.strip())
        if not urls:
            raise Invalid("no cluster URL: set CLIPPOOL_URL (`clippool up` prints it), or pass url=")
        token = (os.environ.get("CLIPPOOL_TOKEN", "") if token is None else token).strip()
        if not token:
            raise Unauthorized("no token: set CLIPPOOL_TOKEN (`clippool up` prints it), or pass token=")
        if not (token.isascii() and token.isprintable()):
            raise Unauthorized("the token has a character that is not printable ASCII")
        return cls(urls, token, os.fspath(ca) if ca else os.environ.get("CLIPPOOL_CA") or None)

    def __repr__(self) -> str:
        return ",".join(self.urls)

    def addresses(self) -> list[Address]:
        """The nodes in this client's order of preference.

        Successive clients prefer successive nodes, and shuffle the rest so that a lost node's clients
        scatter.
        """
        addresses = [self._parse(url) for url in self.urls]
        first = addresses.pop((os.getpid() + next(_clients_made)) % len(addresses))
        # Leave the global generator alone, since a team's seeded rollouts depend on it.
        random.SystemRandom().shuffle(addresses)
        return [first, *addresses]

    def _parse(self, url: str) -> Address:
        try:
            parts = urlsplit(url)
            port = parts.port or (443 if parts.scheme == "https" else 80)
        except ValueError as error:
            raise Invalid(f"cluster URL {url!r} is not valid: {error}") from None
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.query or parts.fragment:
            raise Invalid(f"cluster URL {url!r} must look like http://HOST:PORT or https://HOST:PORT")
        tls = trusting(self.ca) if parts.scheme == "https" else None
        headers = [("Host", parts.netloc.rpartition("@")[2]), ("Authorization", f"Bearer {self.token}")]
        proxy, prefix = _proxy_for(parts) if tls else None, quote(parts.path.rstrip("/"), safe="/%:@")
        return Address(url, parts.hostname, port, tls, proxy, headers, prefix)


def _proxy_for(url: SplitResult) -> SplitResult | None:
    """As HTTPS_PROXY and NO_PROXY say. Plain http never takes a proxy, which would see the token."""
    if not (os.environ.get("HTTPS_PROXY") or os.environ.get("https_proxy")):
        return None
    from urllib.request import getproxies  # slow to import

    proxies = getproxies()
    exempt = proxies.get("no", "").lower().replace(",", " ").split()
    if not (text := proxies.get("https")) or any(_names(entry, url) for entry in exempt):
        return None
    try:
        proxy = urlsplit(text if "://" in text else f"http://{text}")
        if proxy.scheme in ("http", "https") and proxy.hostname and proxy.port != 0:
            return proxy
    except ValueError:
        pass
    raise Invalid("HTTPS_PROXY must look like http://HOST:PORT or https://HOST:PORT")


def _names(entry: str, url: SplitResult) -> bool:
    """Whether an entry of NO_PROXY covers the URL. It is `*`, an address, a CIDR range or a domain."""
    host = url.hostname or ""
    entry = entry.removesuffix(f":{url.port or 443}") if entry.count(":") == 1 or "]" in entry else entry
    try:
        return ip_address(host) in ip_network(entry.strip("[]"), strict=False)
    except ValueError:
        return entry == "*" or f".{host}".endswith(f".{entry.lstrip('*.')}")


def trusting(ca: str | None) -> ssl.SSLContext:
    if ca is None:
        return system_tls_context()
    try:
        context = ssl.create_default_context(cafile=ca)
    except OSError as error:
        raise Invalid(f"cannot read the CA certificate {ca}: {error}") from None
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # the authority need not be a root
    return context


system_tls_context = cache(ssl.create_default_context)
