"""Scripted `Write`s, and a slow, obvious table of draws to check the real one against."""

import math
from typing import NamedTuple

import numpy as np

from clippool.model.draws import AGE, DRAW, Draws, Runner, Stage
from clippool.protocol.messages import Write
from clippool.protocol.reports.draws.batches import HEAD

GRANTED, DENIED, LOST, SCORED = Stage
W, V = Runner("w", run_id="1"), Runner("v", run_id="1")


class Row(NamedTuple):
    rollout: int
    stage: int = SCORED
    draw: int = 0
    runner: Runner = W
    epoch: int = 1
    seconds: float = 1.0
    scores: tuple = (0.5,)
    uri: bytes = b""
    trace: bytes = b""
    session: int = 0
    generation: int = 0
    cause: int = 0
    cut_short: bool = False
    suspect: int = 0


class Part(NamedTuple):
    """Of one job. Each age is (rollout, draw, seconds)."""

    key: int
    nonce: int
    rows: list = ()
    ages: list = ()
    epoch: int = 1
    generation: int = 0
    is_over: bool = False
    metrics: int = 1


def packed(rows, metrics=1):
    """In the order given."""
    keys, array = {one: one.key for one in {row.runner for row in rows}}, np.zeros(len(rows), DRAW)
    for name in set(Row._fields) & set(DRAW.names) - {"runner"}:
        array[name] = [getattr(row, name) for row in rows]
    array["runner"] = [keys[row.runner] for row in rows]
    array["uri_bytes"], array["trace_bytes"] = (
        [len(row.uri) for row in rows],
        [len(row.trace) for row in rows],
    )
    scores = np.array([row.scores for row in rows], float).tobytes()
    text = b"".join(row.uri + row.trace for row in rows)
    return Draws(array.tobytes(), scores, text, {key: one for one, key in keys.items()}, metrics)


def write_of(version, *parts):
    sets, heads = [packed(part.rows, part.metrics) for part in parts], []
    for part, draws in zip(parts, sets, strict=True):
        counts = len(part.rows), len(draws.text), len(part.ages)
        heads.append((part.key, part.nonce, part.epoch, part.generation, *counts, part.metrics, part.is_over))
    columns = (b"".join(getattr(one, name) for one in sets) for name in ("rows", "scores", "text"))
    ages = np.array([age for part in parts for age in part.ages], AGE).tobytes()
    runners = {key: runner.packed for one in sets for key, runner in one.runners.items()}
    return Write(version, np.array(heads, HEAD).tobytes(), *columns, ages, runners)


def ages_of(packed_ages):
    return np.frombuffer(packed_ages, AGE).tolist()


def stages_of(draws):
    return {
        (rollout, draw): stage for rollout, draw, stage in draws.array[["rollout", "draw", "stage"]].tolist()
    }


def _rank(row):
    return row.stage, row.epoch, math.inf if math.isnan(row.seconds) else row.seconds


class PlainTable:
    def __init__(self, metrics=1):
        self.rows, self.ages, self.metrics = {}, {}, metrics

    def take(self, rows, ages=()):
        for row in rows:
            row, key = (
                row._replace(seconds=math.nan) if row.stage == GRANTED else row,
                (row.rollout, row.draw),
            )
            if (old := self.rows.get(key)) is None or _rank(row) > _rank(old):
                self.rows[key] = row
                if not (
                    old and row.stage == GRANTED and (old.runner, old.session) == (row.runner, row.session)
                ):
                    self.ages.pop(key, None)
        for rollout, draw, seconds in ages:
            if (row := self.rows.get(key := (rollout, draw))) and row.stage == GRANTED:
                self.ages[key] = max(seconds, self.ages.get(key, 0))

    def draws(self):
        return packed([self.rows[key] for key in sorted(self.rows)], self.metrics)

    def listed_ages(self):
        return [(*key, self.ages[key]) for key in sorted(self.ages)]

    def counted(self):
        """By rollout."""
        found, settled = {}, set()
        for (rollout, _), row in sorted(self.rows.items()):
            if rollout not in settled and row.stage in (GRANTED, SCORED):
                settled.add(rollout)
                found |= {rollout: row} if row.stage == SCORED else {}
        return found


def random_row(random, rollouts, metrics=1):
    """Its rank fixes all else in it, as a real row's does."""
    rollout, draw = random.randrange(rollouts), random.choice((0, 0, 0, 0, 1, 1, 2, 7, 2**32 - 1))
    stage, epoch = random.choice((GRANTED, GRANTED, DENIED, LOST, SCORED, SCORED)), random.randint(1, 3)
    seconds = random.choice((0.0, 1.5, 8.0, math.nan))
    own = type(random)(f"{rollout} {draw} {stage} {epoch} {stage != GRANTED and seconds}")
    return Row(
        rollout,
        stage,
        draw,
        own.choice((W, W, V)),
        epoch,
        seconds,
        tuple(own.choice((0, 0.25, 1, 1, 1, math.nan)) for _ in range(metrics)),
        own.randbytes(own.choice((0, 5, 37))),
        own.randbytes(own.choice((0, 0, 0, 300))),
        own.choice((0, 0, 1)),
        cause=own.randrange(9),
        cut_short=own.random() < 0.5 and stage != SCORED,  # or it would be a summary
        suspect=own.randrange(4),
    )
