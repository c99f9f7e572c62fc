"""Whether the other end of a TLS connection is one of the cluster's machines.

A valid certificate does not show that, since a company's authority also signs those of other services.
"""

import asyncio
import base64
import ipaddress
import logging
import math
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path

from clippool.model.cluster import Node, Tls

LOG_EVERY_S = 10

log = logging.getLogger(__name__)


class PeerNames:
    """Checks callers' certificates on one port. `nodes` gives the cluster's nodes, as now known."""

    def __init__(self, tls: Tls, nodes: Callable[[], Iterable[Node]]) -> None:
        self._tls, self._nodes, self._logged_at = tls, nodes, -math.inf

    def is_named(self, transport: asyncio.BaseTransport) -> bool:
        """Whether the certificate names a node's host exactly. A wildcard may be any service's."""
        return not _names_in(transport).isdisjoint(_canonical(node.host) for node in self._nodes())

    def admits(self, transport: asyncio.BaseTransport) -> bool:
        if self.is_named(transport) or self._is_own(transport):
            return True
        if time.monotonic() > self._logged_at + LOG_EVERY_S:
            self._logged_at = time.monotonic()
            extra = {"names": sorted(_names_in(transport)), "peer": transport.get_extra_info("peername")}
            log.warning("refused a certificate that names no node's host", extra=extra)
        return False

    def _is_own(self, transport: asyncio.BaseTransport) -> bool:
        """Whether the caller has this node's own certificate, as when all nodes share one for a wildcard."""
        connection = transport.get_extra_info("ssl_object")
        with suppress(OSError, ValueError):
            theirs = connection and connection.getpeercert(binary_form=True)
            ours = b"".join(Path(self._tls.cert).read_bytes().split())
            return bool(theirs) and base64.b64encode(theirs) in ours
        return False


def _names_in(transport: asyncio.BaseTransport) -> set[str]:
    listed = (transport.get_extra_info("peercert") or {}).get("subjectAltName", ())
    return {_canonical(name) for kind, name in listed if kind in ("DNS", "IP Address")}


@lru_cache(maxsize=4096)
def _canonical(name: str) -> str:
    try:
        return str(ipaddress.ip_address(name.strip()))
    except ValueError:
        return name.lower().removesuffix(".")
