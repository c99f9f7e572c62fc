"""Carries packets between a sandbox's nodes after a fixed delay, since many kernels lack netem.

python delay_line.py SECONDS LINK,LINK,... ADDRESS=LINK ADDRESS=LINK ...

It reads IPv4 frames from the first links, and sends each out of the link that belongs to its destination.
"""

import contextlib
import select
import socket
import sys
import time
from collections import deque

ETH_P_IP, SOL_PACKET, SO_RCVBUFFORCE = 0x0800, 263, 33
PACKET_VNET_HDR = 15  # frames come and go with a header that lets them stay unsegmented and unchecksummed
DESTINATION = slice(40, 44)  # after that header (10 bytes), Ethernet's (14), and 16 bytes of IP's
MAX_FRAME_BYTES, BUFFER_BYTES = 2**16 + 100, 2**25


def _socket_on(link: str, protocol: int) -> socket.socket:
    raw = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    raw.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
    raw.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, BUFFER_BYTES)
    raw.bind((link, protocol))
    return raw


def carry(delay_s: float, links: list[str], links_by_address: dict[str, str]) -> None:
    entrances = [_socket_on(link, ETH_P_IP) for link in links]
    exits = {socket.inet_aton(address): _socket_on(link, 0) for address, link in links_by_address.items()}
    in_flight: deque[tuple[float, bytes]] = deque()
    while True:
        wait_s = max(in_flight[0][0] - time.monotonic(), 0) if in_flight else None
        for entrance in select.select(entrances, [], [], wait_s)[0]:
            with contextlib.suppress(BlockingIOError):
                while frame := entrance.recv(MAX_FRAME_BYTES, socket.MSG_DONTWAIT):
                    in_flight.append((time.monotonic() + delay_s, frame))
        while in_flight and in_flight[0][0] <= time.monotonic():
            frame = in_flight.popleft()[1]
            exits[frame[DESTINATION]].send(frame)


if __name__ == "__main__":
    carry(float(sys.argv[1]), sys.argv[2].split(","), dict(pair.split("=") for pair in sys.argv[3:]))
