"""A job's text against a dict, and the C that copies it against bad arguments."""

import random
from contextlib import suppress

import numpy as np
import pytest

from clippool.model import limits
from clippool.model._spans import gather
from clippool.model.rollouts import AVERAGED, SCORED
from clippool.protocol.reports._uris import keep
from clippool.protocol.reports.uris import SIZE_MASK, Uris, tag_of, tags_of, uris_at
from clippool.protocol.reports.values import row_dtype


def rows_with(sent, metrics=1):
    rows = np.zeros(len(sent), row_dtype(metrics))
    rows["shard"], rows["values"][:, :, 2] = [cell for cell, _ in sent], SCORED
    rows["values"][:, 0, 1].view(np.uint64)[:] = [tag_of(uri) for _, uri in sent]
    return rows, b"".join(uri for _, uri in sent)


def test_the_longest_uri_fits_a_tag_and_no_other_figure_passes_for_one():
    longest = ("\U0001f600" * limits.MAX_URI_CHARS).encode()
    rows, _ = rows_with([(0, longest)] * 4)
    assert tag_of(longest) & SIZE_MASK == len(longest) and np.isfinite(rows["values"]).all()
    rows["values"][1:3, 0, 2] = AVERAGED, 20
    rows["values"][3:, 0, 1].view(np.uint64)[:] = 2**62 - 1  # the greatest likeness
    assert tags_of(rows).tolist() == [tag_of(longest), 0, 0, 0]


@pytest.mark.parametrize("seed", range(20))
def test_every_uri_that_was_added_and_kept_is_found(seed):
    rng, held, sent = random.Random(seed), Uris(20), []
    for _ in range(30):
        if rng.random() < 0.2 or len(sent) > 60:
            sent = rng.sample(sent, len(sent) // 2)
            held.keep_only(rows_with(sent, 2)[0])
        more = [(rng.randrange(22), rng.randbytes(rng.randrange(3))) for _ in range(rng.randrange(9))]
        rows, text = rows_with(more := more + rng.sample(sent, len(sent) // 3), 2)
        held.add(rows.tobytes(), rows.itemsize, text)
        rows, text = rows_with(sent := sent + more, 2)
        assert held.of(rows) == text
        assert len(held) == sum(len(uri) for _, uri in set(sent))


def test_text_that_is_not_that_of_its_rows_is_refused():
    rows, text = rows_with([(0, b"one"), (1, b"two")])
    with pytest.raises(ValueError):
        Uris(2).add(rows.tobytes(), rows.itemsize, text[:-1])
    with pytest.raises(ValueError):
        uris_at(rows, text + b"x", [0])


def test_the_c_stays_inside_its_arguments():
    rng, edges = random.Random(0), [-(2**63), -1, 0, 1, 3, 55, 56, 57, 2**62, 2**63 - 1]
    for _ in range(5000):
        rows, text = rows_with([(rng.choice([0, 1, 2, 2**32 - 1]), rng.randbytes(3)) for _ in range(3)])
        held, index, text = bytearray(), bytearray(rng.randrange(50)), text[: rng.randrange(12)]
        size, at, start = (rng.choice([usual, rng.choice(edges)]) for usual in (56, 0, 0))
        with suppress(ValueError):
            end = keep(
                held, index, rows.tobytes()[: rng.randrange(200)], size, text, at, start, rng.random() < 0.5
            )[1]
            assert len(held) <= end <= len(text)
        firsts, sizes = (np.array(rng.choices(edges[:5] + edges[-2:], k=2)) for _ in range(2))
        spans = list(zip(firsts.tolist(), sizes.tolist(), strict=True))
        if all(0 <= first <= first + size <= len(text) for first, size in spans):
            assert gather(text, firsts, sizes) == b"".join(
                text[first : first + size] for first, size in spans
            )
        else:
            with pytest.raises(ValueError):
                gather(text, firsts, sizes)
