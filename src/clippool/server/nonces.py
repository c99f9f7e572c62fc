"""Carries out only one try of a call, by keeping its nonce with the record that it changes."""

from collections.abc import Callable
from typing import TypeVar

from msgspec.structs import replace

from clippool.model.amendments import Amendment
from clippool.model.spec import key_of
from clippool.model.tokens import NamedToken
from clippool.server.routing import Request

KEPT_NONCES = 16

Record = TypeVar("Record", Amendment, NamedToken)


def once(change: Callable[[Record], Record], request: Request) -> Callable[[Record], Record]:
    own = (key_of(ascii((request.nonce, request.body))) >> 16,) if request.nonce else ()

    def changed(before: Record) -> Record:
        if own and own[0] in before.nonces:
            return before
        return replace(change(before), nonces=(before.nonces + own)[-KEPT_NONCES:])

    return changed
