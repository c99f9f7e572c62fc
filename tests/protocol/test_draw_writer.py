"""A leader's writer, against replicas that are plain dicts and answer late, out of order or never."""

import gc
import sys
from collections import defaultdict
from random import Random

import numpy as np
import pytest

from clippool.model.changes import Changes
from clippool.model.draws import AGE, DRAW, Runner, Stage
from clippool.model.note import Note
from clippool.protocol.draws import writer as writing
from clippool.protocol.draws.writer import Writer
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap
from clippool.protocol.reports.draws.batches import HEAD, Outcome

REDUCERS = [f"n{number}/0" for number in range(5)]
MAP = PartitionMap.first([tuple(REDUCERS[(at + i) % 5] for i in range(3)) for at in range(PARTITIONS)])
RUNNERS = {one.key: one for one in (Runner(f"w{number}") for number in range(4))}


def key_of(token):
    return token << 54 | token


def metrics_of(token):
    return 1 + token % 3


def content(token, rollout, stage):
    """The runner, scores and text that tell this row from every other."""
    scores = tuple(float(token * 1000 + rollout * 10 + column) for column in range(metrics_of(token)))
    return [*RUNNERS][rollout % 4], scores, f"{token}/{rollout}".encode() * int(stage == Stage.SCORED)


def changes(number, rows=(), aged=(), over=()):
    """`rows` are (token, rollout, stage). An age is the number of its changes."""
    packed, ages = np.zeros(len(rows), DRAW), np.zeros(len(aged), AGE)
    contents = [content(*row) for row in rows]
    packed["rollout"], packed["stage"] = [row[1] for row in rows], [row[2] for row in rows]
    packed["runner"], packed["uri_bytes"] = [one[0] for one in contents], [len(one[2]) for one in contents]
    ages["seconds"] = number
    jobs, aged, over = (np.array(list(some), np.uint64) for some in ([row[0] for row in rows], aged, over))
    scores = np.array([score for one in contents for score in one[1]])
    text = np.frombuffer(b"".join(one[2] for one in contents), np.uint8)
    return Changes(number, jobs, packed, scores, text, RUNNERS, aged, ages, over)


def unpacked(write):
    """For each job: its token, its (rollout, stage) pairs, its ages, and whether it is over."""
    rows, ages = iter(np.frombuffer(write.rows, DRAW)), iter(np.frombuffer(write.ages, AGE)["seconds"])
    scores, at = iter(np.frombuffer(write.scores).tolist()), 0
    for head in np.frombuffer(write.heads, HEAD):
        token, own, start = int(head["key"]) >> 54, set(), at
        for row in [next(rows) for _ in range(head["rows"])]:
            text, at = write.text[at : at + int(row["uri_bytes"])], at + int(row["uri_bytes"])
            found = row["runner"], tuple(next(scores) for _ in range(head["metrics"])), text
            assert found == content(token, int(row["rollout"]), row["stage"])
            assert row["epoch"] == head["epoch"] == 7 and row["runner"] in write.runners
            own.add((int(row["rollout"]), int(row["stage"])))
        assert at - start == head["text_bytes"]
        yield token, own, [next(ages) for _ in range(head["ages"])], head["is_over"]
    assert at == len(write.text) and not [*rows, *ages, *scores]


def writer_of(tokens):
    writer = Writer()
    for token in tokens:
        writer.add(token, key_of(token), 1, 7, 0, metrics_of(token))
    return writer


def answer(writer, batch, outcome_of=lambda token: Outcome.TAKEN, now=0.0):
    saved, lost = {}, []
    for name, write in batch.writes.items():
        news = writer.on_written(batch, name, bytes(outcome_of(one[0]) for one in unpacked(write)), now)
        saved |= {token: number for tokens, number in news.saved for token in tokens.tolist()}
        lost += news.lost
    return saved, lost


class Store:
    def __init__(self):
        self.rows, self.over = defaultdict(set), defaultdict(set)  # by (reducer, token), and by token
        self.written = defaultdict(dict)  # by token and row: the number of its changes

    def is_saved(self, token, row):
        return sum(row in self.rows[name, token] for name in MAP.placement_of(key_of(token)).reducers) >= 2

    def take(self, name, token, rows, ages, is_over):
        assert name in MAP.placement_of(key_of(token)).reducers
        for rollout, stage in rows:
            assert stage == Stage.GRANTED or self.is_saved(token, (rollout, Stage.GRANTED))
        self.rows[name, token] |= rows
        for row, number in self.written[token].items():
            if is_over or number <= max(ages, default=0):
                assert row in self.rows[name, token] or self.is_saved(token, row)
        if is_over:
            self.over[token].add(name)


@pytest.mark.parametrize("seed", range(12))
def test_all_is_saved_in_order_and_no_age_or_end_outruns_it(seed, monkeypatch):
    monkeypatch.setattr(writing, "MAX_BATCH_BYTES", 600 if seed % 2 else 2**20)
    chance, tokens, store = Random(seed), range(1, 12), Store()
    writer, flying, granted, told = writer_of(tokens), [], [], defaultdict(int)
    for turn in range(1, 1000):
        now, is_faulty = turn * 0.02, turn < 60
        if turn <= 40:
            ends = [granted.pop(chance.randrange(len(granted))) for _ in range(min(len(granted), 3))]
            grants = [(chance.choice(tokens), turn * 4 + at) for at in range(4)]
            rows = [(*one, Stage.SCORED) for one in ends] + [(*one, Stage.GRANTED) for one in grants]
            chance.shuffle(rows)
            granted += grants
            for token, *row in rows:
                store.written[token][tuple(row)] = turn
            writer.write(changes(turn, rows, chance.sample(tokens, 5), tokens if turn == 40 else ()))
        while batch := writer.batch(MAP, now):
            flying += [(batch, name) for name in batch.writes]
        chance.shuffle(flying)
        while flying and (not is_faulty or chance.random() < 0.8):
            batch, name = flying.pop()
            outcomes = []
            for part in unpacked(batch.writes[name]):
                outcomes.append(Outcome.RETRY if is_faulty and chance.random() < 0.2 else Outcome.TAKEN)
                if outcomes[-1] == Outcome.TAKEN:
                    store.take(name, *part)
            if is_faulty and chance.random() < 0.1:
                continue
            news = writer.on_written(batch, name, None if chance.random() < 0.1 else bytes(outcomes), now)
            for some, number in news.saved:
                for token in some.tolist():
                    assert number > told[token]
                    told[token] = number
                    assert all(
                        store.is_saved(token, row) for row, at in store.written[token].items() if at <= number
                    )
        if turn > 40 and not writer.has_unsaved():
            break
    assert told == dict.fromkeys(tokens, 40)
    assert all(len(store.over[token]) >= 2 for token in tokens)


def test_a_job_that_cannot_save_holds_up_no_other():
    writer = writer_of([1, 6])  # they have the same replicas
    for turn in 1, 2:
        writer.write(changes(turn, [(1, turn, Stage.GRANTED), (6, turn, Stage.GRANTED)]))
        batch = writer.batch(MAP, turn)
        assert answer(writer, batch, lambda token: Outcome(token == 1), turn) == ({6: turn}, [])
    assert answer(writer, writer.batch(MAP, 3)) == ({1: 2}, [])


def test_saves_that_are_all_slow_are_soon_sent_only_once():
    writer, now, tries = writer_of([1]), 0.0, []
    for number in range(1, 11):
        writer.write(changes(number, [(1, number, Stage.GRANTED)]))
        batches = [batch for step in range(10) if (batch := writer.batch(MAP, now + step / 10))]
        now += 1
        assert answer(writer, batches[0], now=now)[0] == {1: number}
        tries.append(len(batches))
    assert tries[0] > 1 and set(tries[1:]) == {1}


def test_it_is_clogged_by_what_waits_behind_a_batch_unless_that_cannot_be_saved(monkeypatch):
    monkeypatch.setattr(writing, "CLOGGED_BYTES", 600)
    writer, batches = writer_of([1]), []
    for number in 1, 2:
        writer.write(changes(number, [(1, 20 * number + at, Stage.GRANTED) for at in range(20)]))
        batches.append(writer.batch(MAP, 0))
        assert writer.is_clogged() == (number == 2)
    answer(writer, batches[0], lambda _: Outcome.RETRY)
    assert writer.has_unsaved() and not writer.is_clogged()


def test_slow_replicas_get_no_repeats_and_then_one_batch():
    writer = writer_of([1])
    writer.write(changes(1, [(1, 0, Stage.GRANTED)]))
    first = writer.batch(MAP, 0)
    for turn in range(2, 20):
        writer.write(changes(turn, [(1, turn, Stage.GRANTED)]))
        assert writer.batch(MAP, turn * 0.02) is None
    assert answer(writer, first)[0] == {1: 1}
    second = writer.batch(MAP, 0.4)
    assert {len(write.rows) // DRAW.itemsize for write in second.writes.values()} == {18}
    assert answer(writer, second)[0] == {1: 19}


@pytest.mark.parametrize("outcome", [Outcome.FENCED, Outcome.STALE, Outcome.CLOSED])
def test_a_lost_job_is_dropped_and_its_old_answers_save_nothing_of_its_next_claim(outcome):
    writer = writer_of([1])
    writer.write(changes(1, [(1, 0, Stage.GRANTED)]))
    batch = writer.batch(MAP, 0)
    first, *others = batch.writes
    assert writer.on_written(batch, first, bytes([outcome]), 0).lost == [(1, outcome)]
    assert not writer.has_unsaved()
    with pytest.raises(ValueError, match="dropped"):
        writer.write(changes(2, [(1, 1, Stage.GRANTED)]))
    writer.add(1, key_of(1), 1, 7, 0, metrics_of(1))
    writer.write(changes(3, [(1, 0, Stage.GRANTED)]))
    for name in others:
        assert writer.on_written(batch, name, bytes([Outcome.TAKEN]), 0) == ([], [], [])
    assert answer(writer, writer.batch(MAP, 0))[0] == {1: 3}


def test_a_turn_makes_no_call_for_each_row_or_job():
    def calls(jobs):
        writer, count = writer_of(range(jobs)), [0]
        rows = [(token, rollout, Stage.GRANTED) for token in range(jobs) for rollout in range(5)]
        turn = changes(1, rows, range(jobs))
        gc.disable()  # or another test's finalizers could be counted
        sys.setprofile(lambda *_: count.append(count.pop() + 1))
        try:
            writer.write(turn)
            batch = writer.batch(MAP, 0)
            for name, write in batch.writes.items():
                writer.on_written(batch, name, bytes(len(write.heads) // HEAD.itemsize), 0)
        finally:
            sys.setprofile(None)
            gc.enable()
        assert not writer.has_unsaved()
        return count[0]

    calls(10)  # a process's first turn also fills some caches
    assert calls(1000) == calls(10)


def sent_ages(batch):
    return [ages for _, _, ages, _ in unpacked(next(iter(batch.writes.values())))]


def test_a_repeated_score_goes_with_the_latest_ages():
    writer = writer_of([1])
    for turn in 1, 2:
        writer.write(changes(turn, [(1, turn, Stage.GRANTED)], aged=[1]))
        answer(writer, writer.batch(MAP, turn), lambda _: Outcome.RETRY, turn)
    batch = writer.batch(MAP, 3)
    assert sent_ages(batch) == [[2]]
    answer(writer, batch)
    assert not writer.has_unsaved()


def test_rows_that_go_ahead_of_their_ages_make_replicas_forget_the_old_ones():
    writer = writer_of([1])
    writer.write(changes(1, [(1, 0, Stage.GRANTED)], aged=[1]))
    writer.write(changes(2, [(1, 0, Stage.SCORED)]))
    first = writer.batch(MAP, 0)
    assert np.isnan(sent_ages(first)).tolist() == [[True]]
    assert answer(writer, first)[0] == {1: 1}
    assert sent_ages(writer.batch(MAP, 0)) == [[1]]


def test_a_note_goes_by_itself_and_again_until_it_is_saved():
    writer, note = writer_of([1, 2]), Note(rollouts_run={7: 1})
    writer.write(changes(1)._replace(notes=[(1, note)]))
    for now, outcome in (0, Outcome.RETRY), (10, Outcome.TAKEN):
        batch = writer.batch(MAP, now)
        assert [write.notes for write in batch.writes.values()] == [{key_of(1): [note]}] * 3
        saved, _ = answer(writer, batch, lambda _, outcome=outcome: outcome, now)
    assert saved == {1: 1} and not writer.has_unsaved()
