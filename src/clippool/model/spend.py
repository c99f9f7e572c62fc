"""`clippool.spend`, which finds the rollout that called it."""

import json
import os
import socket
import threading
from collections.abc import Callable
from contextlib import suppress
from typing import Any, SupportsFloat

from clippool.model.spending import Amounts, checked
from clippool.model.stages import STAGES, UNHEARD, Stages

ADDRESS = "CLIPPOOL_SPEND"  # in the environment: where a task's process hears of what others spend for it
SEND_S = 10.0

_call = threading.local()  # not a context, which a shared task or a fork would inherit and keep


def spend(**amounts: SupportsFloat | None) -> None:
    """Add to what this rollout has spent, as in `spend(tokens=1200, dollars=0.02)`. The units are yours.

    Call it as soon as the cost is known, and as often as you like. It also works in a rollout's threads and
    subprocesses. Outside `clippool worker` it only checks its arguments.
    """
    if not (given := checked(amounts)):
        return
    if not ((stages := STAGES.get()) and stages.note_spent(given)) and (address := os.environ.get(ADDRESS)):
        _send(address, stages or UNHEARD, given)


def paid_by(job_token: int, function: Callable[..., Any], /, *given: Any, **named: Any) -> Any:
    """Call it for that job, in any thread or process, even if the rollout that asked for it has ended."""
    before, _call.payer = getattr(_call, "payer", (0, 0)), (os.getpid(), job_token)
    try:
        return function(*given, **named)
    finally:
        _call.payer = before


def payer() -> int:
    """The job of the call of `paid_by` that this code is in, or 0."""
    pid, job_token = getattr(_call, "payer", (0, 0))
    return job_token if pid == os.getpid() else 0


def socket_address(address: str) -> str:
    return "\0" + address[1:] if address.startswith("@") else address


def _send(address: str, stages: Stages, amounts: Amounts) -> None:
    """A process may outlive its worker, and then has nobody to tell."""
    with (
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender,
        suppress(ConnectionError, FileNotFoundError),
    ):
        secret, _, place = address.partition(":")
        sender.settimeout(SEND_S)
        sender.connect(socket_address(place))
        sender.send(
            json.dumps([secret, payer(), os.getpgrp(), stages.id, stages.job_token, amounts]).encode()
        )
