"""`clippool.spend`, which finds the rollout that called it."""

import json
import os
import socket
from contextlib import suppress
from typing import SupportsFloat

from clippool.model.spending import Amounts, checked
from clippool.model.stages import STAGES

ADDRESS = "CLIPPOOL_SPEND"  # in the environment: where a task's process hears of what others spend for it
SEND_S = 10.0


def spend(**amounts: SupportsFloat | None) -> None:
    """Add to what this rollout has spent, as in `spend(tokens=1200, dollars=0.02)`. The units are yours.

    Call it as soon as the cost is known, and as often as you like. It also works in a rollout's threads and
    subprocesses. Outside `clippool worker` it only checks its arguments.
    """
    if not (given := checked(amounts)):
        return
    if not ((stages := STAGES.get()) and stages.note_spent(given)) and (address := os.environ.get(ADDRESS)):
        _send(address, stages.job_token if stages else 0, given)


def socket_address(address: str) -> str:
    return "\0" + address[1:] if address.startswith("@") else address


def _send(address: str, job_token: int, amounts: Amounts) -> None:
    """A process may outlive its worker, and then has nobody to tell."""
    with (
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as sender,
        suppress(ConnectionError, FileNotFoundError),
    ):
        secret, _, place = address.partition(":")
        sender.settimeout(SEND_S)
        sender.connect(socket_address(place))
        sender.send(json.dumps([secret, os.getpgrp(), job_token, amounts]).encode())
