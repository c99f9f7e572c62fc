"""A connection that carries frames: a 4-byte little-endian length, then that many bytes."""

import asyncio
import struct
from typing import cast

LENGTH = struct.Struct("<I")


def with_length(frame: bytes) -> bytes:
    return LENGTH.pack(len(frame)) + frame


class Framed(asyncio.Protocol):
    """Subclasses implement `frame_received`. A frame over `max_frame_bytes` ends the connection."""

    max_frame_bytes = 16 * 2**20
    transport: asyncio.Transport

    def __init__(self) -> None:
        self._parts: list[bytes] = []
        self._lacking = 0
        self.partial_bytes = 0  # of a frame that has begun to arrive

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def frame_received(self, frame: memoryview) -> None:
        raise NotImplementedError

    def send_frame(self, frame: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(with_length(frame))

    def data_received(self, data: bytes) -> None:
        if self._parts:
            self._parts.append(data)
            self._lacking -= len(data)
            self.partial_bytes += len(data)
            if self._lacking > 0:
                return
            data = b"".join(self._parts)
            self._parts.clear()
            self.partial_bytes = 0
        view, at, size = memoryview(data), 0, len(data)
        while at < size:
            end = at + 4
            if end <= size:
                (length,) = LENGTH.unpack_from(data, at)
                if length > self.max_frame_bytes:
                    self.transport.abort()
                    return
                end += length
            if end > size:
                self._parts.append(data[at:])
                self._lacking, self.partial_bytes = end - size, size - at
                return
            self.frame_received(view[at + 4 : end])
            at = end
