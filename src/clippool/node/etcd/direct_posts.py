"""Holds what another member posts to this one, until the sender's witness has noted where its log ends.

A member's messages normally leave through its own gate, which updates its witness first. While such a stream
is down, etcd posts them straight to the receiver's gate instead. Its witness could then miss an entry that it
has acknowledged, and vouch for a copy of its disk that lacks it. The posts cannot simply be refused: a member
with an old log has no stream to a leader that joined since.
"""

import re
import time
from collections.abc import Callable, Iterable

from clippool.ledger.admin import peer_url
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.node.link import Ask, Link, Noted

MAX_HEAD_BYTES = 4096
HOLD_AT_MOST_S = 20  # a dropped post costs two more handshakes, which would slow a slow sender further
_POST = re.compile(rb"POST /raft\S* HTTP/1\.1\r\n((?:[^\r]+\r\n)*)\r\n")
_SENDER = re.compile(rb"^X-PeerURLs: (\S+)", re.IGNORECASE | re.MULTILINE)


class DirectPosts:
    """For one connection to the peer port. Make it before the handshake, while its sender must still run.

    With `only_from`, any other member's posts are refused.
    """

    def __init__(
        self,
        link: Link,
        nodes: Callable[[], Iterable[Node]],
        is_needed: Callable[[], bool],
        only_from: Node | None = None,
    ) -> None:
        self._only_from = only_from
        self._link, self._nodes, self._is_needed = link, nodes, is_needed
        self._accepted_at, self._tail = time.monotonic(), b""
        self._sender_url: str | None = None  # known from its first post

    async def hold(self, data: bytes) -> None:
        """Returns once `data` may go to etcd. Raises `Unavailable` if the connection must end instead."""
        if self._sender_url is None:
            if not (post := _POST.search(data := self._tail + data)):
                self._tail = data[-MAX_HEAD_BYTES:]
                return
            named = _SENDER.search(post[1])
            self._sender_url = named[1].decode(errors="replace").lower() if named else ""
        if self._only_from and peer_url(self._only_from).lower() != self._sender_url:
            raise Unavailable(f"this member hears only {self._only_from.name} until it has caught up")
        if not self._is_needed():
            return
        sender = next((node for node in self._nodes() if peer_url(node).lower() == self._sender_url), None)
        if not sender:
            raise Unavailable("a post names no known member")
        noted = await self._link.call(sender, Ask(only_to_note=True), Noted, HOLD_AT_MOST_S)
        if noted.running_s < time.monotonic() - self._accepted_at:
            raise Unavailable(f"{sender.name} has restarted since it posted, perhaps on another disk")
