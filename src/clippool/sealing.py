"""Lets a process write a secret that only it and its ancestors can read, with no secret in the environment.

Each process that loads this module makes a Diffie-Hellman key, which its forks share. A spawned child learns
its ancestors' public keys, and masks a copy of the secret for each. `pow` does the work, since every import
of the package makes a key, and a library for it would take ten times as long to load.
"""

import os
from collections.abc import Iterable
from functools import lru_cache

_PRIME = int(  # of group 14 in RFC 3526, whose generator is 2
    "FFFFFFFFFFFFFFFFC90FDAA22168C234C4C6628B80DC1CD129024E088A67CC74020BBEA63B139B22514A08798E3404DD"
    "EF9519B3CD3A431B302B0A6DF25F14374FE1356D6D51C245E485B576625E7EC6F44C42E9A637ED6B0BFF5CB6F406B7ED"
    "EE386BFB5A899FA5AE9F24117C4B1FE649286651ECE45B3DC2007CB8A163BF0598DA48361C55D39A69163FA8FD24CF5F"
    "83655D23DCA3AD961C62F356208552BB9ED529077096966D670C354E4ABC9804F1746C08CA18217C32905E462E36CE3B"
    "E39E772C180E86039B2783A2EC07A28FB5C55DF06F4C52C9DE2BCBF6955817183995497CEA956AE515D2261898FA0510"
    "15728E5A8AACAA68FFFFFFFFFFFFFFFF",
    16,
)
_KEY_BYTES, _NONCE_BYTES = 256, 12

_private = int.from_bytes(os.urandom(28))
public_key = pow(2, _private, _PRIME).to_bytes(_KEY_BYTES)


@lru_cache(maxsize=256)
def _shared_with(key: bytes) -> bytes:
    number = _private if key == public_key else pow(int.from_bytes(key), _private, _PRIME)
    return number.to_bytes(_KEY_BYTES)


def _masked(text: bytes, other_key: bytes, nonce: bytes) -> bytes:
    import hashlib  # which takes as long to load as the package

    mask = hashlib.shake_256(_shared_with(other_key) + nonce).digest(len(text))
    return (int.from_bytes(text) ^ int.from_bytes(mask)).to_bytes(len(text))


def _name(key: bytes) -> bytes:
    return key[-8:]


Sealed = tuple[bytes, bytes, dict[bytes, bytes]]  # the writer's key, a nonce, and each reader's copy


def seal(text: bytes, readers: Iterable[bytes]) -> Sealed:
    """`readers` are public keys.

    >>> unseal(seal(b"token", [public_key])), unseal(seal(b"token", []))
    (b'token', None)
    """
    nonce = os.urandom(_NONCE_BYTES)
    return public_key, nonce, {_name(key): _masked(text, key, nonce) for key in readers}


def unseal(sealed: Sealed) -> bytes | None:
    """None if it was not sealed for this process."""
    writer, nonce, copies = sealed
    return None if (copy := copies.get(_name(public_key))) is None else _masked(copy, writer, nonce)
