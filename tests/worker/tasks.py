"""Shard functions for real workers. `params` and the worker's environment say how each behaves."""

import asyncio
import importlib
import os
import random
import signal
import time
from pathlib import Path

import numpy as np


def score(seed):
    return random.Random(seed).random()


def run(shard):
    params = shard.params or {}
    if trail := params.get("trail"):
        Path(trail, f"{shard.index}.{shard.attempt}.{os.environ['WHO']}").touch()
    while (gate := params.get("gate")) and not os.path.exists(gate):
        time.sleep(0.01)
    if shard.attempt and params.get("backups_hang"):
        time.sleep(3600)
    if str(shard.index) == os.environ.get("BROKEN_SHARD"):
        raise ValueError("the image is missing")
    for seed in shard.rollout_seeds:
        time.sleep(params.get("rollout_s", 0) * float(os.environ.get("SLOWNESS", 1)))
        yield score(seed)
        if not (params.get("only_once") and has_misbehaved(params["only_once"], shard)):
            yield from misbehave(params.get(str(shard.index)))


def has_misbehaved(folder, shard):
    """A shard's first call need not have the `attempt` 0, since a grant may be taken back."""
    had = (mark := Path(folder, f"misbehaved-{shard.index}")).exists()
    mark.touch()
    return had


def misbehave(how):
    if how == "raise":
        raise ValueError("the sandbox is full")
    if how == "crash":
        os.kill(os.getpid(), signal.SIGKILL)
    if how == "exit":
        raise SystemExit(3)
    if how == "hang":
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
        while True:
            try:
                time.sleep(3600)
            except BaseException:
                continue
    if how in ("nan", "1e9"):
        yield float(how)


async def _yields_later():
    for value in (1, 0):
        await asyncio.sleep(0)
        yield value


async def _returns_later(seconds=0):
    await asyncio.sleep(seconds)
    return [1, 0]


def _tidies_up(path):
    try:
        yield 1
        Path(f"{path}.began").touch()
        time.sleep(3600)
    finally:
        Path(path).touch()


def any_form(shard):
    form, *arguments = shard.params
    return {
        "given": iter,
        "list": lambda: [True, False],
        "array": lambda: np.array([1, 0]),
        "masked": lambda: np.ma.array([1, 0], mask=[0, 1]),
        "frame": lambda: importlib.import_module("pandas").DataFrame([1, 1]),
        "number": lambda: np.float32(0.5),
        "async generator": _yields_later,
        "coroutine": _returns_later,
        "tidies up": _tidies_up,
        "nothing": lambda: None,
        "empty": list,
        "dict": lambda: {1: 1},
        "words": lambda: ["pass"],
    }[form](*arguments)
