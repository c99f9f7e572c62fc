"""One replica's table of draws, against a plain dict, and against input that makes no sense."""

import math
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.draws import DRAW, merged
from clippool.model.rollouts import Layout
from clippool.protocol.reports import values
from clippool.protocol.reports.draws import runners
from clippool.protocol.reports.draws._rows import BLOCK, Rows, place
from clippool.protocol.reports.draws.batches import HEAD
from clippool.protocol.reports.draws.gates import Gates
from clippool.protocol.reports.draws.table import CODES, PLACED, PLACING, DrawTable
from tests.protocol.written import (
    GRANTED,
    SCORED,
    Part,
    PlainTable,
    Row,
    Runner,
    ages_of,
    packed,
    random_row,
    write_of,
)


def new_table(rollouts, metrics=1, known=None):
    return DrawTable(Layout(rollouts, 1), [(0, 1)] * metrics, known or runners.Runners(), Gates(1), 0)


def whole(table):
    return table.take(np.arange(table.rollouts))


@pytest.mark.parametrize("seed", range(30))
def test_it_holds_what_a_plain_dict_does(seed):
    random = Random(seed)
    rollouts, metrics = random.choice((1, 5, 64, 65, 200)), random.choice((1, 1, 3))
    table, plain, batches = new_table(rollouts, metrics), PlainTable(metrics), []
    for _ in range(12):
        rows = [random_row(random, rollouts, metrics) for _ in range(random.choice((1, 10, 60)))]
        ages = [(random.randrange(rollouts), random.choice((0, 1)), random.randrange(50)) for _ in range(40)]
        table.merge(batch := packed(rows, metrics))
        table.merge_ages(write_of(1, Part(0, 0, ages=ages)).ages)
        had = {key for key, row in plain.rows.items() if row.stage == SCORED}
        plain.take(rows)
        ahead = {row.runner for key, row in plain.rows.items() if row.stage == SCORED and key not in had}
        plain.ages = {key: age for key, age in plain.ages.items() if plain.rows[key].runner not in ahead}
        plain.take([], ages)
        batches.append(batch)
        assert whole(table) == plain.draws()
        assert ages_of(table.ages()) == plain.listed_ages()
        is_complete, short, *_ = table.completion()
        assert is_complete.nonzero()[0].tolist() == list(counted := plain.counted())
        assert short.tolist() == [at for at, row in counted.items() if any(map(math.isnan, row.scores))]
    assert table.copy_bytes == sum(map(len, (whole(table).rows, whole(table).scores, whole(table).text)))
    firsts = table.first_scores()
    others = [row for (at, draw), row in sorted(plain.rows.items()) if draw or row.stage != SCORED]
    bare = packed([row._replace(uri=b"", trace=b"") for row in others], metrics)
    assert table.others(firsts) == replace(bare, runners={})
    assert firsts.sum() + len(others) == table.count

    other = new_table(rollouts, metrics)
    for batch in random.sample(batches * 2, 24):
        other.merge(batch)
    assert (whole(other), other.sums(), other.checksum) == (whole(table), table.sums(), table.checksum)


@pytest.mark.parametrize("seed", range(30))
def test_dropping_the_rows_at_odds_with_another_table_and_merging_it_gives_that_table(seed):
    random = Random(seed)
    rollouts = random.choice((1, 5, 65, 200))
    shared, *extras = (
        [random_row(random, rollouts) for _ in range(random.choice((0, 3, 150)))] for _ in "abc"
    )
    own, theirs = new_table(rollouts), new_table(rollouts)
    for table, extra in zip((own, theirs), extras, strict=True):
        table.merge(packed(shared + extra))
    own.merge_ages(write_of(1, Part(0, 0, ages=[(at, at % 2, 1) for at in range(rollouts)])).ages)
    frozen, before = own.sealed(), whole(own)
    at_odds = own.at_odds(np.arange(own.blocks), whole(theirs).array)
    assert set(at_odds.tolist()) <= {row.rollout for row in extras[0]} | {row.rollout for row in extras[1]}
    own.drop_written(at_odds)
    assert not own.ages()
    own.merge(whole(theirs))
    facts = [(whole(one), one.sums(), one.drawn_checksum, one.copy_bytes) for one in (own, theirs)]
    assert facts[0] == facts[1] and frozen.whole() == before
    if theirs.count:
        assert own.completion().is_complete.tolist() == theirs.completion().is_complete.tolist()


def test_the_same_rows_win_as_in_the_models_merge():
    random, table = Random(0), new_table(30)
    rows = [random_row(random, 30) for _ in range(2000)]
    rows = [row._replace(seconds=math.nan) if row.stage == GRANTED else row for row in rows]
    table.merge(packed(rows))
    assert whole(table) == merged(packed(rows))


def test_rows_that_tie_end_the_same_way_in_either_order():
    rows = [Row(0, scores=(0.25,)), Row(0, scores=(1,), uri=b"a"), Row(0, scores=(1,), uri=b"b")]
    (one := new_table(1)).merge(packed(rows))
    (other := new_table(1)).merge(packed(rows[::-1]))
    assert (whole(one), one.checksum) == (whole(other), other.checksum)


def test_a_repeated_row_changes_nothing_and_takes_no_more_memory():
    table, rows = new_table(100), [Row(at // 2, draw=at % 2, uri=b"x" * 37) for at in range(200)]
    assert table.merge(packed(rows))
    size = table.size_bytes
    assert not table.merge(packed(rows))
    assert table.merge(packed([row._replace(epoch=2) for row in rows]))
    assert table.size_bytes == size


def test_a_rollout_with_its_uri_takes_80_bytes():
    table = new_table(1000)
    table.merge(packed([Row(at, GRANTED) for at in range(1000)]))
    table.merge(packed([Row(at, uri=b"x" * 37) for at in range(1000)]))
    assert table.size_bytes == 80 * 1000


def test_the_checksum_covers_every_field_but_an_open_draws_age():
    def checksum(row, ages=()):
        (table := new_table(2)).merge(packed([row]))
        table.merge_ages(write_of(1, Part(0, 0, ages=ages)).ages)
        return table.checksum

    row = Row(0, uri=b"ab", trace=b"c")
    changes = dict.fromkeys(("rollout", "draw", "session", "generation", "cause", "cut_short", "suspect"), 1)
    changes |= {"stage": 3, "runner": Runner("x"), "epoch": 2, "seconds": 2, "scores": (1,), "uri": b"aB"}
    rows = [row, row._replace(uri=b"a", trace=b"bc"), *(row._replace(**{k: v}) for k, v in changes.items())]
    assert len(set(map(checksum, rows))) == len(rows)
    assert checksum(Row(0, GRANTED)) == checksum(Row(0, GRANTED, seconds=9), [(0, 0, 30)])


def test_only_the_blocks_that_differ_are_copied_and_in_slices(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 2 * BLOCK * 48)
    ahead, behind = new_table(1000), new_table(1000)
    for table in ahead, behind:
        table.merge(packed([Row(at, GRANTED) for at in range(1000)]))
    assert not list(ahead.slices(behind.sums()))
    ahead.merge(packed([Row(at) for at in (3, 130, 640, 999)]))
    slices = list(ahead.slices(behind.sums()))
    assert [sorted(set(numbers // BLOCK)) for numbers in slices] == [[0, 2], [10, 15]]
    for numbers in slices:
        behind.merge(ahead.take(numbers))
    assert whole(behind) == whole(ahead) == list(ahead.sealed_in_slices())[-1]


def test_pruning_keeps_the_runners_of_rows_that_come_meanwhile(monkeypatch):
    monkeypatch.setattr(runners, "MIN_RUNNERS_TO_PRUNE", 2)
    known = runners.Runners()
    kept, closed = new_table(3, known=known), new_table(3, known=known)
    closed.merge(packed([Row(at, runner=Runner(name)) for at, name in enumerate("abc")]))
    kept.merge(packed([Row(0, runner=Runner("a"))]))
    next(steps := known.prune(kept.runner_keys()))
    kept.merge(packed([Row(1, runner=Runner("b"))]))
    assert not list(steps)
    assert sorted(one.name for one in known.by_key.values()) == ["a", "b"]


BAD_ROWS = [
    {"rollout": 4},
    {"stage": 0},
    {"stage": 5},
    {"cause": 9},
    {"suspect": 4},
    {"seconds": -1},
    {"seconds": math.inf},
    {"scores": (1.5,)},
    {"scores": (-math.inf,)},
]


@pytest.mark.parametrize("change", BAD_ROWS, ids=str)
def test_a_copy_with_one_bad_row_is_refused_whole(change):
    table = new_table(4)
    with pytest.raises(ValueError, match="do not fit"):
        table.merge(packed([Row(0), Row(1)._replace(**change)]))
    assert not table.count


@pytest.mark.parametrize(
    "change", [{"runners": {}}, {"text": b"x"}, {"scores": b""}, {"rows": b"x" * 41}], ids=str
)
def test_so_is_one_whose_columns_disagree(change):
    with pytest.raises(ValueError, match="do not fit"):
        new_table(4).merge(replace(packed([Row(0)]), **change))


def mangled(random, data):
    data = bytearray(data)
    for _ in range(random.choice((0, 0, 1, 1, 5)) if data else 0):
        data[random.randrange(len(data))] = random.choice((0, 1, 2, 127, 128, 255, random.randrange(256)))
    return bytes(random.choice([data] * 30 + [data[:-1], data + b"\0" * DRAW.itemsize, b""]))


def fuzz(seed, rounds):
    """Gives how many parts were placed, and how many were not. Also run it under a sanitizer."""
    random, counts = Random(seed), [0, 0]
    shapes = [(0, 1), (1, 1), (70, 1), (9, 3)]
    tables = [Rows(rollouts, np.array([(0.0, 1.0)] * metrics).tobytes()) for rollouts, metrics in shapes]
    for _ in range(rounds):
        picks, parts = random.choices(range(4), k=random.randint(0, 3)), []
        for rollouts, metrics in map(shapes.__getitem__, picks):
            rows = [random_row(random, rollouts or 1, metrics) for _ in range(random.randrange(12))]
            ages = [
                (random.randrange(rollouts or 1), random.randrange(2), 3) for _ in range(random.randrange(12))
            ]
            parts.append(Part(0, 0, rows, ages, epoch=3, metrics=metrics))
        write = write_of(1, *parts)
        columns = [
            mangled(random, one) for one in (write.heads, write.rows, write.scores, write.text, write.ages)
        ]
        before = [one.checksum for one in tables]
        try:
            if len(picks) == 1 and random.random() < 0.5:
                tables[picks[0]].merge(*columns[1:], write.runners, *CODES)
                statuses = [PLACED]
            else:
                placings = place(tuple(tables[at] for at in picks), *columns, write.runners, *CODES)
                statuses = np.frombuffer(placings, PLACING)["status"].tolist()
        except ValueError:
            statuses = [-1] * len(picks)
        placed = {at for at, status in zip(picks, statuses, strict=True) if status == PLACED}
        for status in statuses:
            counts[status != PLACED] += 1
        for at, (table, (rollouts, metrics)) in enumerate(zip(tables, shapes, strict=True)):
            assert at in placed or table.checksum == before[at]
            if at in placed and random.random() < 0.2:
                copy = Rows(rollouts, np.array([(0.0, 1.0)] * metrics).tobytes())
                columns = table.gather(np.arange(rollouts, dtype="<u4").tobytes(), b"", True, True)[:3]
                known = dict.fromkeys(np.frombuffer(columns[0], DRAW)["runner"].tolist())
                copy.merge(*columns, b"", known, *CODES)
                assert (copy.count, copy.sums(), copy.sizes()) == (table.count, table.sums(), table.sizes())
                rows, keys = np.frombuffer(columns[0], DRAW), np.array(sorted(known)[::2], np.uint64)
                theirs = np.frombuffer(table.run_by(keys.tobytes()), bool).nonzero()[0]
                assert set(theirs) == set(rows["rollout"][np.isin(rows["runner"], keys)])
        table = random.choice(tables)
        try:
            table.gather(mangled(random, bytes(16)), mangled(random, b"\3" * 4), random.random() < 0.5, False)
        except ValueError as error:
            assert "not rollouts of this table" in str(error)
        if random.random() < 0.01:
            table.clear()
    return counts


@pytest.mark.slow
def test_mangled_input_is_placed_whole_or_changes_nothing():
    assert min(fuzz(0, 2000)) > 300


def test_the_native_code_checks_its_arguments():
    for arguments in (-1, bytes(16)), (2**32, bytes(16)), (1, b""), (1, bytes(17)), (1, bytes(16 * 65)):
        with pytest.raises(ValueError, match="a table needs"):
            Rows(*arguments)
    with pytest.raises(ValueError, match="do not fit their heads"):
        place(("table",), bytes(HEAD.itemsize), b"", b"", b"", b"", {}, *CODES)
