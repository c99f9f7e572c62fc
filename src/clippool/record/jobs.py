"""Splits a closed job's reports among the fleets that ran them, and tallies each fleet's part."""

from collections.abc import Callable, Iterator, Mapping
from functools import lru_cache

import numpy as np

from clippool.model.provenance import Provenance, Source, source_key, token_of, worker_of
from clippool.model.rows import Rows
from clippool.pooling.reports import Ints
from clippool.record.censored import uncensored
from clippool.record.shared import SharedReports
from clippool.record.tally import as_one_job, tally_of

REMEMBERED_WORKERS = 16_384
_key_of = lru_cache(REMEMBERED_WORKERS)(source_key)


def tallies_of(
    rows: Rows,
    sources: Mapping[int, Source],
    column: int,
    group: Ints,
    fleet_of: Callable[[str], str],
    doubted_in: Callable[[str], frozenset[str]],
    names: dict[int, str],
) -> Iterator[tuple[str, Rows]]:
    """Each fleet's tally of these reports, which all have a score in `column`.

    `fleet_of` takes the name of a token, and `doubted_in` that of a fleet. The workers are added to `names`.
    """
    stored, source_at = np.unique(rows["worker"], return_inverse=True)
    own = list(map(sources.__getitem__, stored.tolist()))
    score = uncensored(list(map(own.__getitem__, source_at.tolist())), rows["values"], column, group)
    n = rows["values"][:, column, 2]
    workers = list(map(worker_of, own))
    keys = stored if workers == own else np.array(list(map(_key_of, workers)), np.uint64)
    names.update(zip(keys.tolist(), workers, strict=True))
    parts, shared, at = {fleet_of(""): np.ones(len(rows), bool)}, None, source_at[:0]
    if keys is not stored:
        tokens = list(map(token_of, own))
        fleets = np.array(list(map({token: fleet_of(token) for token in set(tokens)}.__getitem__, tokens)))
        listed = {place: one for place, one in enumerate(own) if isinstance(one, Provenance) and one.ran_by}
        if listed:
            at = np.isin(source_at, list(listed)).nonzero()[0]
            told = list(map(listed.__getitem__, source_at[at].tolist()))
            names.update((shared := SharedReports(told, column, rows["values"].shape[1], fleet_of)).names)
        parts = {
            fleet: (fleets == fleet)[source_at]
            for fleet in sorted({*fleets.tolist(), *(shared.fleets if shared else ())})
        }
    worker = keys[source_at]
    for fleet, is_own in parts.items():
        doubted, found, part = np.array(list(map(_key_of, doubted_in(fleet))), np.uint64), [], is_own
        if shared:
            within, speaks = shared.tally(fleet, worker, score, n * is_own, group, at, doubted)
            found, part = [within], is_own & speaks
        if len(tally := as_one_job([tally_of(worker[part], score[part], group[part], doubted), *found])):
            yield fleet, tally
