"""Reed-Solomon over one exact record: any K of its K + M pieces give it back, bit for bit.

Pieces pass through other workers, so the record is encrypted and each piece is signed, both under the
attempt's ticket, which only its worker and the service know. A bad piece is thus dropped by itself, with no
search over subsets. A piece is its index (1 byte), its share of the code, and its signature.
"""

import hashlib
import hmac
import struct
from functools import lru_cache
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from pyeclib.ec_iface import ECDriver

Values = tuple[float, ...]

_TAG_BYTES = 16
_SIGNATURE_BYTES = 8


class _Code:
    """A Reed-Solomon code. The library's fragment headers depend only on the index, so they are not sent."""

    def __init__(self, data: int, parity: int, width: int) -> None:
        self._driver = ECDriver(k=data, m=parity, ec_type="liberasurecode_rs_vand")
        blank = self._driver.encode(bytes(8 * width + _TAG_BYTES))
        metadata: Any = self._driver.get_metadata(blank[0], formatted=True)
        self.share_bytes: int = metadata["size"]
        self._headers = [fragment[: -self.share_bytes] for fragment in blank]

    def encode(self, sealed: bytes) -> list[bytes]:
        return [fragment[-self.share_bytes :] for fragment in self._driver.encode(sealed)]

    def decode(self, shares: dict[int, bytes]) -> bytes:
        return bytes(self._driver.decode([self._headers[index] + share for index, share in shares.items()]))


_code = lru_cache(maxsize=256)(_Code)


def _cipher(ticket: str) -> AESSIV:
    return AESSIV(hashlib.blake2s(ticket.encode(), person=b"record").digest())


def _signature(ticket: str, body: bytes) -> bytes:
    return hashlib.blake2b(body, key=ticket.encode(), digest_size=_SIGNATURE_BYTES).digest()


def split(ticket: str, values: Values, data: int, parity: int) -> list[bytes]:
    sealed = _cipher(ticket).encrypt(struct.pack(f"<{len(values)}d", *values), None)
    shares = _code(data, parity, len(values)).encode(sealed)
    bodies = [bytes([index]) + share for index, share in enumerate(shares)]
    return [body + _signature(ticket, body) for body in bodies]


class Assembly:
    """The genuine pieces of one record of `width` numbers, as they arrive."""

    def __init__(self, ticket: str, data: int, parity: int, width: int) -> None:
        self.pieces: dict[int, bytes] = {}
        self._ticket, self._data, self._parity, self._width = ticket, data, parity, width

    def add(self, piece: bytes) -> Values | None:
        """Returns the record once enough pieces are in."""
        code, body = _code(self._data, self._parity, self._width), piece[:-_SIGNATURE_BYTES]
        if len(body) != 1 + code.share_bytes or body[0] >= self._data + self._parity:
            return None
        if not hmac.compare_digest(piece[-_SIGNATURE_BYTES:], _signature(self._ticket, body)):
            return None
        self.pieces[body[0]] = body[1:]
        if len(self.pieces) < self._data:
            return None
        try:
            return struct.unpack(
                f"<{self._width}d", _cipher(self._ticket).decrypt(code.decode(self.pieces), None)
            )
        except InvalidTag:  # the record's own worker signed pieces that do not fit together
            return None
