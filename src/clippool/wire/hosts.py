"""Connects to hosts by name, though lookups may be slow or get no answer.

A lookup cannot be cancelled, and may outlast any caller's time-out. So each host has at most one at a time,
in a thread of its own, and later callers use what it found.
"""

import asyncio
import ipaddress
import os
import socket
import ssl
import threading
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Future
from contextlib import suppress
from typing import Any, TypeVar

FRESH_WAIT_S = 0.2  # for a lookup, if an earlier one's addresses can stand in
NEXT_ADDRESS_S = 0.25  # the wait for one address before the next is tried too, as in RFC 8305
AVOID_S = 60  # an address that took no connection is tried last for this long

T = TypeVar("T")


class _Lookup:
    def __init__(self, host: str, earlier: list[str]) -> None:
        self.addresses, self.began_at = earlier, time.monotonic()
        self.error: Exception | None = None
        self.ended = Future[None]()
        self.ended.set_running_or_notify_cancel()  # so no caller cancels it
        try:
            threading.Thread(target=self._run, args=(host,), name="clippool-lookup", daemon=True).start()
        except RuntimeError:  # as for a last flush, once the main thread has ended
            self._run(host)

    def _run(self, host: str) -> None:
        try:
            found = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
            self.addresses = list(dict.fromkeys(_with_scope(*one[4]) for one in found))
        except Exception as error:
            self.error = error
            if getattr(error, "errno", None) == socket.EAI_NONAME:
                self.addresses = []
        self.ended.set_result(None)


def _with_scope(address: Any, _port: Any, _flow: int = 0, scope: int = 0) -> str:
    return f"{address}%{scope}" if scope else str(address)


_latest: dict[str, _Lookup] = {}
_turns: dict[
    tuple[str, int], dict[str, float]
] = {}  # by host and port: the address with the least goes first
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_latest.clear)  # their threads stay behind


async def _addresses(host: str) -> list[str]:
    with suppress(ValueError):
        ipaddress.ip_address(host)
        return [host]
    if not (lookup := _latest.get(host)) or lookup.ended.done():
        lookup = _latest[host] = _Lookup(host, lookup.addresses if lookup else [])
    wait_s = lookup.began_at + FRESH_WAIT_S - time.monotonic() if lookup.addresses else None
    with suppress(TimeoutError):
        async with asyncio.timeout(wait_s):
            await asyncio.wrap_future(lookup.ended)
    if not (addresses := lookup.addresses):
        raise lookup.error or OSError(f"{host} has no address")
    return addresses


async def _dial(address: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    connection = socket.socket(family, socket.SOCK_STREAM, socket.IPPROTO_TCP)
    try:
        connection.setblocking(False)
        await asyncio.get_running_loop().sock_connect(connection, (address, port))
    except BaseException:
        connection.close()
        raise
    return connection


async def _first_to_answer(addresses: list[str], port: int, turns: dict[str, float]) -> socket.socket:
    """Each call begins with another address, since a node that takes connections may still be stuck."""
    waiting = sorted(addresses, key=lambda address: turns.get(address, 0))
    tries, errors = dict[asyncio.Task[socket.socket], str](), list[BaseException]()
    try:
        while waiting or tries:
            if waiting:
                turns[address := waiting.pop(0)] = time.monotonic() + AVOID_S
                tries[asyncio.create_task(_dial(address, port))] = address
            done, _ = await asyncio.wait(tries, timeout=NEXT_ADDRESS_S, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                address = tries.pop(task)
                if (error := task.exception()) is None:
                    turns[address] = time.monotonic()
                    return task.result()
                errors.append(error)
        raise errors[0]
    finally:
        for task in tries:
            if not (task.cancel() or task.cancelled() or task.exception()):
                task.result().close()


async def connect(opener: Callable[..., Awaitable[T]], host: str, port: int, tls: ssl.SSLContext | None) -> T:
    """`opener` is called like `asyncio.open_connection`, for one of the host's addresses that answers."""
    addresses, secured = await _addresses(host), {"ssl": tls, "server_hostname": host if tls else None}
    if len(addresses) == 1:
        return await opener(addresses[0], port, **secured)
    turns = _turns.setdefault((host, port), {})
    for gone in turns.keys() - addresses:
        del turns[gone]
    return await opener(sock=await _first_to_answer(addresses, port, turns), **secured)
