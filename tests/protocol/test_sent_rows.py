"""A team's rollouts as rows of the table of draws, against a plain list, and against senseless input."""

import math
from contextlib import suppress
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.draws import DRAW, Sent, Stage, are_sent
from clippool.model.provenance import LostDraw, Provenance, source_key, stamped
from clippool.model.rollouts import AVERAGED, SCORED, Layout, Packer, ReportedRollout
from clippool.model.spec import Metric, Spec
from clippool.protocol.reports.draws._rows import Rows, place
from clippool.protocol.reports.draws.batches import HEAD
from clippool.protocol.reports.draws.gates import Gates
from clippool.protocol.reports.draws.runners import Runners
from clippool.protocol.reports.draws.sent import as_packed, as_rows, merged_draws, of_leaders
from clippool.protocol.reports.draws.table import CODES, MALFORMED, PLACING, DrawTable
from clippool.protocol.reports.uris import tag_of
from clippool.protocol.reports.values import CONFLICTING, Reports, row_dtype
from tests.protocol.test_draw_table import mangled
from tests.protocol.written import Row, V, W, packed, random_row

SPEC = Spec(shards=3, deadline_s=1, rollouts_per_shard=2, metrics={"a": Metric(), "b": Metric()})
LAYOUT, EVERY = Layout.of(SPEC), np.arange(6)


def random_rollout(random, stamp):
    """Packed, with a source of any kind that some release has stored."""
    shard, index, is_pending = random.randrange(3), random.randrange(2), random.random() < 0.2
    lost = tuple(LostDraw(index, "preempted", random.random()) for _ in range(random.choice((0, 0, 1, 3))))
    lost = lost if is_pending or random.random() < 0.5 else None
    scores = None if is_pending else (random.choice((0, 0, 0, 1)), random.choice((0.5, 0.5, None)))
    one = ReportedRollout(
        "", shard, index, scores, random.choice((0, 0, 1)), lost=lost, is_pending=is_pending
    )
    one = replace(one, seconds=random.choice((None, 2.5)), sample=random.choice((0, 0, 0, 2**63)))
    worker, token = random.choice("vw"), random.choice(("", "team"))
    source = stamped(worker, token) if lost is None else Provenance(worker, (), token, lost)
    if lost and random.random() < 0.3:
        source = Provenance(worker, ("x",), lost=(replace(lost[0], lost_by=("y", "")),), teams=("t", "u"))
    uri = b"" if is_pending else random.choice((b"", b"s3://a", "s3://\u00e9/long".encode()))
    row = np.frombuffer(bytearray(Packer(source_key(source), SPEC).pack(one, tag_of(uri))), row_dtype(2))
    if not (uri or is_pending) and random.random() < 0.2:
        row["values"][0, 0, 1:] = 0.25, AVERAGED
        row["values"][0, 1, 2] = AVERAGED if row["values"][0, 1, 2] == SCORED else row["values"][0, 1, 2]
    return Reports(row.tobytes(), {source_key(source): source}, 2, stamp.to_bytes(8, "little"), uris=uri)


def joined(some):
    rows, stamps, uris = (b"".join(getattr(one, name) for one in some) for name in ("rows", "stamps", "uris"))
    return Reports(rows, {k: v for one in some for k, v in one.names.items()}, 2, stamps, uris=uris)


def winners_among(some):
    """For each cell the lowest attempt and then the earliest, flagged if any rival has other scores."""
    for cell in sorted({int(one.array["shard"][0]) for one in some}):
        rivals = [one for one in some if one.array["shard"][0] == cell]
        best = min(rivals, key=lambda one: (one.array["attempt"][0], int.from_bytes(one.stamps, "little")))
        row = best.array.copy()
        if len({one.array["values"][0, :, ::2].tobytes() for one in rivals}) > 1:
            row["attempt"] |= CONFLICTING
        yield replace(best, rows=row.tobytes())


def table_of(random, some):
    table = DrawTable(LAYOUT, [(0, 1)] * 2, Runners(), Gates(1), 0)
    some = random.choices(some, k=len(some) // 2) + random.sample(some, len(some))
    while some:
        count = random.randint(1, 8)
        table.merge(as_rows(LAYOUT, joined(some[:count]))[1])
        del some[:count]
    return table


@pytest.mark.parametrize("seed", range(40))
def test_the_best_rival_comes_back_as_it_was_sent_whatever_the_order(seed):
    random = Random(seed)
    sent = [random_rollout(random, stamp) for stamp in random.sample(range(1, 2**40), random.choice((3, 40)))]
    one, other = table_of(random, sent), table_of(random, sent)
    assert as_packed(LAYOUT, one.shown(EVERY)) == joined(list(winners_among(sent)))
    assert (one.sums(), one.shown(EVERY)) == (other.sums(), other.shown(EVERY))
    parts = [table_of(random, sent[at::3]) for at in range(3)]
    assert merged_draws(*(part.shown(EVERY) for part in parts)).rows == one.shown(EVERY).rows
    for part in parts[1:]:
        parts[0].merge(part.take(EVERY))
    assert parts[0].sums() == one.sums()


def test_an_older_releases_uri_comes_out_of_its_source_and_can_go_back():
    random = Random(1)
    sent = joined(list(winners_among([random_rollout(random, stamp) for stamp in range(1, 60)])))
    older = sent.with_uris_in_sources()
    assert sent.uris and as_packed(LAYOUT, as_rows(LAYOUT, older)[1]) == sent


@pytest.mark.parametrize("seed", range(10))
def test_sent_rows_and_a_leaders_do_not_disturb_each_other(seed):
    random = Random(seed)
    sent = [random_rollout(random, stamp) for stamp in range(1, 20)]
    drawn = packed([random_row(random, 6, 2) for _ in range(20)], 2)
    both, only_sent, only_drawn = table_of(random, sent), table_of(random, sent), table_of(random, [])
    both.merge(drawn), only_drawn.merge(drawn)
    assert as_packed(LAYOUT, both.shown(EVERY)) == as_packed(LAYOUT, only_sent.shown(EVERY))
    assert of_leaders(both.shown(EVERY)).rows == only_drawn.shown(EVERY).rows
    assert both.promised == only_drawn.promised
    both.replace_sent(EVERY, packed([], 2))
    assert (both.sums(), both.count, both.copy_bytes) == (
        only_drawn.sums(),
        only_drawn.count,
        only_drawn.copy_bytes,
    )


def fuzz_sent(seed, rounds):
    """Gives how many parts were placed. Also run it under a sanitizer."""
    random, placed, ranges = Random(seed), 0, np.array([(0, math.inf)] * 2).tobytes()
    table = Rows(6, ranges)
    for _ in range(rounds):
        some = [random_rollout(random, random.randrange(3)) for _ in range(random.randint(1, 6))]
        draws = as_rows(LAYOUT, joined(some))[1]
        if random.random() < 0.3:
            draws = packed([random_row(random, 6, 2) for _ in some], 2)
        heads = np.array([(0, 0, 9, 9, len(draws.array), len(draws.text), 0, 2, False)], HEAD).tobytes()
        columns = [mangled(random, one) for one in (heads, draws.rows, draws.scores, draws.text)]
        conflicts = bytearray(random.choice((len(draws.array),) * 9 + (0,)))
        with suppress(ValueError):
            placings = place((table,), *columns, b"", dict(draws.runners), *CODES, conflicts)
            placed += np.frombuffer(placings, PLACING)["status"][0] != MALFORMED
        with suppress(ValueError):
            table.forget(
                mangled(random, np.array(random.choices(range(6)), "<u4").tobytes()), random.random() < 0.7
            )
        copy, held = Rows(6, ranges), table.gather(EVERY.astype("<u4").tobytes(), b"", True, False)
        rows = np.frombuffer(held[0], DRAW)
        copy.merge(*held[:3], b"", dict.fromkeys(rows["runner"].tolist()), *CODES)
        assert (copy.checksum, copy.sizes(), copy.sent) == (table.checksum, table.sizes(), table.sent)
        settled = table.gather(EVERY.astype("<u4").tobytes(), b"", random.random() < 0.5, False, True)[0]
        rows = (rows := np.frombuffer(settled, DRAW))[are_sent(rows) & (rows["stage"] == Stage.SCORED)]
        assert len(set(rows["rollout"].tolist())) == len(rows)
        if random.random() < 0.02:
            table.clear()
    return placed


def test_senseless_sent_rows_are_refused_or_held_whole():
    assert 100 < fuzz_sent(0, 1000) < 1000


def test_a_leader_cannot_write_a_sent_row():
    draws = as_rows(LAYOUT, random_rollout(Random(0), 0))[1]
    heads = np.array([(0, 0, 9, 9, 1, len(draws.text), 0, 2, False)], HEAD).tobytes()
    table = Rows(6, np.array([(0.0, 1.0)] * 2).tobytes())
    placings = place((table,), heads, draws.rows, draws.scores, draws.text, b"", dict(draws.runners), *CODES)
    assert draws.array["suspect"][0] & Sent.ROW and np.frombuffer(placings, PLACING)["status"][0] == MALFORMED


@pytest.mark.parametrize(("again", "conflicts"), [(0.0, False), (-0.0, False), (5e-324, True)])
def test_minus_zero_is_the_same_score_as_zero(again, conflicts):
    table = DrawTable(LAYOUT, [(-1, 1)] * 2, Runners(), Gates(1), 0)
    for stamp, runner, score in (1, W, -0.0), (2, W, again), (3, V, again):
        row = Row(0, runner=runner, epoch=stamp, scores=(score, math.nan), suspect=Sent.ROW)
        table.merge(packed([row], 2))
    assert bool(table.shown(EVERY).array["suspect"][0] & Sent.CONFLICTING) == conflicts
