"""Reed-Solomon over one message: any K of its K + M pieces give it back, bit for bit.

Pieces pass through other workers, so the message is encrypted and each piece is signed, both under a
key that only its worker and the service know. A bad piece is thus dropped by itself, with no
search over subsets. A piece is a header, its share of the code, and its signature.
"""

import hashlib
import hmac
import struct
from functools import lru_cache
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV
from pyeclib.ec_iface import ECDriver

MAX_PARTIAL = 4  # of one sender's messages whose pieces are still arriving

_HEADER = struct.Struct("<BII")  # the piece's index, the message's number, and its length when encrypted
_SIGNATURE_BYTES = 8


@lru_cache(maxsize=256)
def _driver(data: int, parity: int) -> Any:
    return ECDriver(k=data, m=parity, ec_type="liberasurecode_rs_vand")


@lru_cache(maxsize=1024)
def _layout(data: int, parity: int, length: int) -> tuple[int, list[bytes]]:
    """The bytes in a share, and the library's header for each. Both ends work them out, so none is sent."""
    blank = _driver(data, parity).encode(bytes(length))
    share_bytes = _driver(data, parity).get_metadata(blank[0], formatted=True)["size"]
    return share_bytes, [fragment[:-share_bytes] for fragment in blank]


def _cipher(key: str) -> AESSIV:
    return AESSIV(hashlib.blake2s(key.encode(), person=b"message").digest())


def _signature(key: str, body: bytes) -> bytes:
    return hashlib.blake2b(body, key=key.encode(), digest_size=_SIGNATURE_BYTES, person=b"piece").digest()


def split(key: str, number: int, message: bytes, data: int, parity: int) -> list[bytes]:
    """The pieces of a message. A later message of the same sender has a higher `number`."""
    sealed = _cipher(key).encrypt(message, None)
    share_bytes, _ = _layout(data, parity, len(sealed))
    bodies = [
        _HEADER.pack(index, number, len(sealed)) + fragment[-share_bytes:]
        for index, fragment in enumerate(_driver(data, parity).encode(sealed))
    ]
    return [body + _signature(key, body) for body in bodies]


class Assembly:
    """The genuine pieces of one sender's messages, as they arrive.

    >>> assembly = Assembly("key", 2, 1)
    >>> [assembly.add(piece) for piece in split("key", 0, b"news", 2, 1)]
    [None, b'news', None]
    """

    def __init__(self, key: str, data: int, parity: int) -> None:
        self.is_genuine = False  # whether any piece so far was signed with this key
        self._key, self._data, self._parity = key, data, parity
        self._partial: dict[tuple[int, int], dict[int, bytes]] = {}  # by number and length, then by index
        self._latest = -1

    def add(self, piece: bytes) -> bytes | None:
        """Returns a message once enough of its pieces are in, unless a later one has been returned."""
        body, signature = piece[:-_SIGNATURE_BYTES], piece[-_SIGNATURE_BYTES:]
        if len(body) <= _HEADER.size or not hmac.compare_digest(signature, _signature(self._key, body)):
            return None
        self.is_genuine = True
        (index, number, length), share = _HEADER.unpack_from(body), body[_HEADER.size :]
        if number <= self._latest or not 0 < length <= self._data * len(share):
            return None
        share_bytes, headers = _layout(self._data, self._parity, length)
        if len(share) != share_bytes or index >= len(headers):
            return None
        fragments = self._partial.setdefault((number, length), {})
        fragments[index] = headers[index] + share
        if len(self._partial) > MAX_PARTIAL:
            del self._partial[min(self._partial)]
        if len(fragments) < self._data:
            return None
        sealed = bytes(_driver(self._data, self._parity).decode(list(fragments.values())))
        try:
            message = _cipher(self._key).decrypt(sealed, None)
        except InvalidTag:  # the message's own worker signed pieces that do not fit together
            return None
        self._latest = number
        self._partial = {at: each for at, each in self._partial.items() if at[0] > number}
        return message
