"""A stand-in for the replicas and the leader's writer: one table for each job, which saves after a delay."""

import math
import struct
from collections import defaultdict, namedtuple
from itertools import groupby

import numpy as np

from clippool.model.changes import Loaded
from clippool.model.draws import DRAW, Draws, Stage
from clippool.model.lengths import lengths_of
from clippool.model.rollouts import Layout
from clippool.protocol.job.notes import Notes

Row = namedtuple("Row", [*DRAW.names, "scores", "text"])


class Job:
    def __init__(self, id, token, spec, owner, now):
        self.id, self.token, self.spec, self.owner, self.accepted_at = id, token, spec, owner, now
        self.size, self.metrics = Layout.of(spec).rollouts, len(spec.metric_names) or 1
        self.rows, self.ages, self.runners = {}, {}, {}  # the first two by rollout and draw
        self.void, self.without, self.notes = set(), frozenset(), Notes()
        self.allowed, self.convicted = frozenset(), set()
        self.generation, self.leader, self.unsaved = 0, None, []
        self.can_save, self.over_at, self.is_closed = True, None, False

    def save(self, rows, ages, is_over, notes, now):
        for note in notes:
            self.notes.add(note)
        for row in rows:
            old = self.rows.get(key := (row.rollout, row.draw))
            assert not old or old.stage == Stage.GRANTED or key in self.void, f"{old} was final, before {row}"
            self.rows[key] = row._replace(epoch=1)
        self.ages.update(ages)
        if is_over and self.over_at is None:
            self.over_at = now
            assert len(self.counted()) == self.size, "a job was said to be over too soon"

    def counted(self):
        """By rollout, the row that counts."""
        found = {}
        for rollout, keys in groupby(sorted(self.rows.keys() - self.void), lambda key: key[0]):
            rows = (self.rows[key] for key in keys)
            first = next((row for row in rows if row.stage in (Stage.GRANTED, Stage.SCORED)), None)
            if first and first.stage == Stage.SCORED:
                found[rollout] = first
        return found

    def at_stage(self, stage):
        return [row for row in self.rows.values() if row.stage == stage]

    @property
    def lost(self):
        """As a result has them. A copy that comes after its rollout's score has no say."""
        counted = self.counted()
        return [row for row in self.at_stage(Stage.LOST) if row.draw <= counted.get(row.rollout, row).draw]

    def scores(self):
        """By rollout, the first metric's, or None."""
        pairs = (
            (rollout, struct.unpack_from("<d", row.scores)[0]) for rollout, row in self.counted().items()
        )
        return {rollout: None if math.isnan(score) else score for rollout, score in pairs}

    def draws(self, keys=None):
        rows = [self.rows[key] for key in sorted(self.rows if keys is None else keys)]
        scores, text = b"".join(row.scores for row in rows), b"".join(row.text for row in rows)
        return Draws(
            np.array([row[:-2] for row in rows], DRAW).tobytes(), scores, text, self.runners, self.metrics
        )

    def load(self, leader, now=0):
        self.leader, self.unsaved = leader, []
        firsts = {
            key for key, row in self.rows.items() if not key[1] and row.stage == Stage.SCORED
        } - self.void
        others, is_done = sorted(self.rows.keys() - firsts), np.zeros(self.size, bool)
        is_done[[rollout for rollout, _ in firsts]] = True
        return Loaded(
            self.token,
            self.id,
            self.spec,
            self.owner,
            round(1000 * self.accepted_at),
            self.generation,
            is_done,
            self.draws(others),
            np.array([key in self.void for key in others], bool),
            np.array([self.ages.get(key, math.nan) for key in others], np.float32),
            self.draws(sorted(firsts)[:: 1 if self.spec.stop else len(firsts) // 512 + 1]),
            self.without,
            note=self.notes.total([]),
            elapsed_s=max(now - self.accepted_at, 0),
            allowed=self.allowed,
            lengths=lengths_of(self.draws(firsts).array),
        )


def split(changes, jobs):
    """By job: its rows, its ages, whether it is over, and its notes."""
    parts, scores, text = (
        defaultdict(lambda: [[], [], False, []]),
        changes.scores.tobytes(),
        changes.text.tobytes(),
    )
    scores_at = text_at = 0
    for token, fields in zip(changes.jobs.tolist(), changes.rows.tolist(), strict=True):
        job = jobs[token]
        own = scores[scores_at : (scores_at := scores_at + 8 * job.metrics)]
        row = Row(*fields, own, text[text_at : (text_at := text_at + fields[7] + fields[8])])
        job.runners[row.runner] = changes.runners[row.runner]
        parts[job][0].append(row)
    assert (scores_at, text_at) == (len(scores), len(text))
    for token, (rollout, draw, age_s) in zip(changes.aged_jobs.tolist(), changes.ages.tolist(), strict=True):
        parts[jobs[token]][1].append(((rollout, draw), age_s))
    for token in changes.over.tolist():
        parts[jobs[token]][2] = True
    for token, note in changes.notes:
        parts[jobs[token]][3].append(note)
    for rows, *_ in parts.values():
        assert len({row[1:3] for row in rows}) == len(rows), "a draw has two rows in one turn"
    return parts
