"""A table that is sealed by reference, against a plain copy of what it showed then."""

import pickle
from contextlib import suppress
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.draws import AGE, Draws
from clippool.model.rollouts import Layout
from clippool.protocol.messages import encode
from clippool.protocol.reports import values
from clippool.protocol.reports.draws import _rows, runners
from clippool.protocol.reports.draws.gates import Gates
from clippool.protocol.reports.draws.sealed import SealedDraws
from clippool.protocol.reports.draws.table import CODES, DrawTable
from clippool.protocol.reports.values import RedoDecision, Reports
from clippool.storage.encoding import pack_reports, unpack_reports
from tests.protocol import test_sent_rows as sent
from tests.protocol.test_draw_table import mangled, new_table
from tests.protocol.written import GRANTED, Row, Runner, packed, random_row


def grow(random, table):
    """By a leader's rows, and by sent ones with rivals among them."""
    if random.random() < 0.8:
        table.merge(
            packed([random_row(random, table.rollouts, 2) for _ in range(random.choice((1, 300)))], 2)
        )
    if random.random() < 0.4 or not table.count:
        some = [sent.random_rollout(random, random.randrange(99)) for _ in range(random.choice((1, 20)))]
        table.merge(sent.as_rows(sent.LAYOUT, sent.joined(some))[1])


def plain_copy(table):
    draws = table.shown(np.arange(table.rollouts))
    rows, ages = (
        draws.array.copy(),
        {row[:2]: row[2] for row in np.frombuffer(table.sealed_ages, AGE).tolist()},
    )
    for row in rows:
        if row["stage"] == GRANTED:
            row["seconds"] = ages.get((row["rollout"], row["draw"]), np.nan)
    return replace(draws, rows=rows.tobytes())


def random_table(random):
    table = DrawTable(Layout(random.choice((3, 32, 150)), 2), [(0, 1)] * 2, runners.Runners(), Gates(1), 0)
    for _ in range(3):
        grow(random, table)
    if random.random() < 0.3:
        table.redos = [RedoDecision("a", [(1, 2)]), RedoDecision("b", without=["v"])]
    if random.random() < 0.5:
        ages = [(at, 0, 1 + at) for at in range(table.rollouts) if random.random() < 0.02 + (at < 3)]
        table.sealed_ages = np.array(ages, AGE).tobytes()
    return table


@pytest.mark.parametrize("seed", range(40))
def test_it_shows_what_its_table_did_whatever_becomes_of_that(seed, monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 3000)
    table, seals = random_table(random := Random(seed)), []
    for _ in range(5):
        seals.append((table.sealed() if seed % 2 else list(table.sealed_in_slices())[-1], plain_copy(table)))
        table.merge_ages(np.array([(at, 0, 50) for at in range(table.rollouts)], AGE).tobytes())
        if random.random() < 0.3:
            table.replace_sent(np.arange(3), Draws(metrics=2))
        if random.random() < 0.7 or not table.count:
            grow(random, table)
        if random.random() < 0.3:
            del seals[random.randrange(len(seals))]
    table.close()
    for sealed, plain in seals:
        held, copy = Reports(metrics=2, draws=sealed), Reports(metrics=2, draws=plain)
        assert (held.digest(), held.length) == (copy.digest(), copy.length)
        assert unpack_reports(pack_reports(held)) == copy
        first, end = sorted(random.choices(range(table.rollouts + 2), k=2))
        assert replace(sealed.between(first, end), runners={}) == replace(
            plain.between(first, end), runners={}
        )
        lean, rows = sealed.for_folding(), plain.array.copy()
        rows["uri_bytes"] = 0
        assert (lean.rows, lean.scores, lean.runners) == (rows.tobytes(), plain.scores, plain.runners)
        assert len(lean.text) == rows["trace_bytes"].sum()
        assert encode(held) == encode(copy) and pickle.loads(pickle.dumps(held)) == copy


def test_a_seal_reads_only_the_blocks_that_it_shows_otherwise_than_they_are_held(monkeypatch):
    read, shown = [], SealedDraws._shown
    monkeypatch.setattr(SealedDraws, "_shown", lambda *given: read.append(len(given[1])) or shown(*given))
    (table := new_table(1000)).merge(packed([*map(Row, range(999)), Row(999, GRANTED)]))
    assert Reports(draws=table.sealed()).digest() and not read and not table.bytes_to_seal
    table.sealed_ages = np.array([(999, 0, 5)], AGE).tobytes()
    assert Reports(draws=table.sealed()).digest() and read == [1000 % _rows.BLOCK]


def test_it_keeps_the_runners_that_are_pruned_once_its_job_has_closed(monkeypatch):
    monkeypatch.setattr(runners, "MIN_RUNNERS_TO_PRUNE", 0)
    fleet = [Runner(f"w{at}") for at in range(3000)]
    table = new_table(3000, known=(known := runners.Runners()))
    table.merge(packed([Row(at, runner=one) for at, one in enumerate(fleet)]))
    sealed = table.sealed()
    list(known.prune([]))
    assert not known.by_key and set(sealed.runners.values()) == set(fleet)


def test_stored_digests_keep_their_bytes():
    rows = [Row(0, uri=b"s3://a", scores=(0.5,)), Row(70, GRANTED, seconds=2.0)]
    draws = packed(rows)
    (array := draws.array.copy())["runner"] = 7
    assert Reports(draws=replace(draws, rows=array.tobytes())).digest().hex()[:16] == "b721c257bb8d3fe0"


def test_a_frozen_table_refuses_every_change():
    draws = packed([Row(0, GRANTED)])
    (table := _rows.Rows(1, bytes(16))).merge(draws.rows, draws.scores, b"", b"", draws.runners, *CODES)
    frozen = table.frozen()
    for call in (
        frozen.clear,
        lambda: frozen.forget(bytes(4), True),
        lambda: frozen.gather(bytes(4), b"", 0, True),
        lambda: frozen.merge(b"", b"", b"", bytes(AGE.itemsize), {}, *CODES),
    ):
        with pytest.raises(ValueError):
            call()
    assert frozen.frozen().gather(bytes(4), b"", 1, False) == table.gather(bytes(4), b"", 1, False)
    assert _rows.Rows(5, bytes(16)).frozen().leading_marks() == b""


def test_mangled_columns_have_another_digest():
    random = Random(0)
    for _ in range(300):
        draws = packed([random_row(random, 200, 2) for _ in range(random.randrange(1, 9))], 2)
        columns = [mangled(random, one) for one in (draws.rows, draws.scores, draws.text)]
        with suppress(ValueError):
            _rows.leaves(*columns, random.choice((-1, 0, 1, 2, 2**61)))
        one, other = Reports(draws=draws), Reports(draws=Draws(*columns, {}, 2))
        assert (one.digest() == other.digest()) == (one.columns == other.columns)
