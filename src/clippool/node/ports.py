"""Sharing loopback's ports among the clusters on one machine."""

import random
import socket
from contextlib import suppress
from pathlib import Path

from clippool.model.cluster import PORTS_PER_NODE
from clippool.model.errors import Unavailable
from clippool.node.config import MAX_NODES_PER_HOST

LOOPBACK = "127.0.0.1"
BLOCKS = range(10_000, 32_000, 200)
OUTGOING_PORTS = Path("/proc/sys/net/ipv4/ip_local_port_range")


def reserve_block_of(port: int) -> socket.socket | None:
    """A block's last port, which no node uses, stays bound so that others pass the block by.

    None if the port is in no block, or if someone has reserved it already.
    """
    first = port - (port - BLOCKS.start) % BLOCKS.step
    with suppress(OSError):
        if first in BLOCKS:
            return socket.create_server((LOOPBACK, first + BLOCKS.step - 1))
    return None


def reserve_free_block() -> tuple[int, socket.socket]:
    """Reserve a free block, and also return its first port.

    Blocks that the kernel gives to outgoing connections come last: one could take a restarting node's port.
    """
    low, high = map(int, OUTGOING_PORTS.read_text().split())
    shuffled = random.SystemRandom().sample(BLOCKS, len(BLOCKS))
    for first in sorted(shuffled, key=lambda first: low - BLOCKS.step < first <= high):
        if reservation := reserve_block_of(first):
            try:
                for port in range(first, first + MAX_NODES_PER_HOST * PORTS_PER_NODE):
                    socket.create_server((LOOPBACK, port)).close()
                return first, reservation
            except OSError:
                reservation.close()
    raise Unavailable("no block of loopback ports is free")
