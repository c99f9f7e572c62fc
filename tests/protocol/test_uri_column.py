"""A job's text against a dict, and the C that copies it against bad arguments."""

import random

import numpy as np
import pytest

from clippool.model import limits
from clippool.model._spans import gather
from clippool.model.rollouts import AVERAGED, SCORED
from clippool.protocol.reports.uris import SIZE_MASK, tag_of, tags_for, tags_of, uris_at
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


def test_tags_are_the_same_by_columns():
    uris = [b"", b"a", b"x" * SIZE_MASK]
    assert tags_for(uris).tolist() == list(map(tag_of, uris))


def test_text_that_is_not_that_of_its_rows_is_refused():
    rows, text = rows_with([(0, b"one"), (1, b"two")])
    with pytest.raises(ValueError):
        uris_at(rows, text[:-1], [0])
    with pytest.raises(ValueError):
        uris_at(rows, text + b"x", [0])


def test_the_c_stays_inside_its_arguments():
    rng, edges = random.Random(0), [-(2**63), -1, 0, 1, 3, 55, 56, 57, 2**62, 2**63 - 1]
    for _ in range(5000):
        text = rng.randbytes(rng.randrange(10))
        firsts, sizes = (np.array(rng.choices(edges[:5] + edges[-2:], k=2)) for _ in range(2))
        spans = list(zip(firsts.tolist(), sizes.tolist(), strict=True))
        if all(0 <= first <= first + size <= len(text) for first, size in spans):
            assert gather(text, firsts, sizes) == b"".join(
                text[first : first + size] for first, size in spans
            )
        else:
            with pytest.raises(ValueError):
                gather(text, firsts, sizes)
