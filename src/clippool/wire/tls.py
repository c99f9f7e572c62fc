"""A node's certificate, key and trusted authorities, which may be replaced on disk while it runs.

Each new connection uses the latest set of files that works. Open connections keep theirs.
"""

import math
import ssl
import time
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Any, NamedTuple

from clippool.model.cluster import Tls

READ_EVERY_S = 1.0  # at most, and only when a connection needs them
HANDSHAKE_TURNS = 4


class Pems(NamedTuple):
    ca: bytes
    cert: bytes
    key: bytes


def _read(tls: Tls) -> Pems:
    return Pems(*(Path(path).read_bytes() for path in (tls.ca, tls.cert, tls.key)))


def _load(tls: Tls, side: int, mutual: bool = True) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    if mutual:
        context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN  # as in etcd, the authority need not be a root
    context.load_verify_locations(tls.ca)
    context.load_cert_chain(tls.cert, tls.key, password="")  # or OpenSSL would ask the terminal for one
    return context


def _check(tls: Tls) -> None:
    """Raises `OSError` unless two nodes with these files would accept each other."""
    to_server, to_client = ssl.MemoryBIO(), ssl.MemoryBIO()
    dialling = _load(tls, ssl.PROTOCOL_TLS_CLIENT)
    dialling.check_hostname = bool(tls.host)
    client = dialling.wrap_bio(to_client, to_server, server_hostname=tls.host or None)
    server = _load(tls, ssl.PROTOCOL_TLS_SERVER).wrap_bio(to_server, to_client, server_side=True)
    for end in (client, server) * HANDSHAKE_TURNS:
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()


class Certificates:
    """Follows the files by their contents, since a swap of links need not change a file's time."""

    def __init__(self, tls: Tls) -> None:
        self._tls, self._read_at = tls, -math.inf
        self._in_use = _read(tls)
        self.problem: str | None = None  # why the files on disk are not in use
        self._contexts: dict[tuple[int, bool, str | None], tuple[Pems, ssl.SSLContext]] = {}

    @staticmethod
    def of(tls: Tls) -> "Certificates":
        """This process's one follower of those files, so that a newcomer too gets the last that worked."""
        shared = _followers(tls)
        shared._read_at = -math.inf
        return shared

    def latest(self) -> Pems:
        """Files that do not work, such as a new certificate whose key has yet to arrive, are passed over."""
        if time.monotonic() > self._read_at + READ_EVERY_S:
            self._read_at, self.problem = time.monotonic(), None
            try:
                if (found := _read(self._tls)) != self._in_use:
                    _check(self._tls)
                    if found == _read(self._tls):
                        self._in_use = found
            except OSError as error:
                self.problem = str(error)
        return self._in_use

    def context(self, side: int, mutual: bool, alpn: str | None) -> ssl.SSLContext:
        """OpenSSL loads a key only from its file, so the last context that it could load is kept."""
        pems, kept = self.latest(), self._contexts.get(kind := (side, mutual, alpn))
        if not kept or kept[0] is not pems:
            with suppress(*[OSError] * bool(kept)):  # they have changed again since they were checked
                context = _load(self._tls, side, mutual)
                if alpn:
                    context.set_alpn_protocols([alpn])
                self._contexts[kind] = pems, context
        return self._contexts[kind][1]


_followers = cache(Certificates)


class _RenewingContext(ssl.SSLContext):
    """Event loops begin each connection with `wrap_bio`, which this hands to a context of the latest files.

    One context could load a new certificate, but could never stop trusting an authority.
    """

    latest: Callable[[], ssl.SSLContext]

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        return self.latest().wrap_bio(*arguments, **options)


def tls_context(tls: Tls, side: int, *, mutual: bool = True, alpn: str | None = None) -> ssl.SSLContext:
    """A context for an event loop, which trusts only the cluster's authorities.

    A server that is not `mutual` asks for no certificate.
    """
    context = _RenewingContext(side)
    context.latest = partial(Certificates.of(tls).context, side, mutual, alpn)
    context.latest()
    return context
