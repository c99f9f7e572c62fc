"""Splits a closed job's reports among the fleets that ran them, and tallies each fleet's part."""

from collections.abc import Callable, Iterator, Sequence

import numpy as np

from clippool.model.provenance import source_key
from clippool.model.rows import Rows
from clippool.pooling.reports import Floats, Ints
from clippool.record.censored import uncensored
from clippool.record.ran import Ran
from clippool.record.shared import SharedReports
from clippool.record.tally import as_one_job, tally_of


def tallies_of(
    values: Floats,
    ran: Ran,
    column: int,
    group: Ints,
    fleet_of: Callable[[str], str],
    doubted_in: Callable[[str], frozenset[str]],
    names: dict[int, str],
) -> Iterator[tuple[str, Rows]]:
    """Each fleet's tally of the reports with these `values`, which all have a score in `column`.

    `fleet_of` takes the name of a token, and `doubted_in` that of a fleet. The workers are added to `names`.
    """
    score, n = uncensored(ran.told, values, column, group), values[:, column, 2]
    names.update(zip(ran.keys.tolist(), ran.names, strict=True))
    by_token = {token: fleet_of(token) for token in {*ran.tokens, *ran.teams}}
    fleets = sorted(set(by_token.values()))
    place = {token: fleets.index(fleet) for token, fleet in by_token.items()}

    def places_of(tokens: Sequence[str], workers: Ints) -> Ints:
        return np.fromiter(map(place.__getitem__, tokens), np.intp, len(tokens)).take(workers)

    of_report, of_rollout = places_of(ran.tokens, ran.of_report), places_of(ran.teams, ran.of_rollout.values)
    worker, at = ran.keys.take(ran.of_report), ran.of_rollout.sizes.nonzero()[0]
    shared = SharedReports(ran, ran.told, column, values.shape[1]) if ran.told and len(at) else None
    for own in np.bincount(np.append(of_report, of_rollout)).nonzero()[0].tolist():
        doubted = np.array(list(map(source_key, doubted_in(fleets[own]))), np.uint64)
        found, part = [], of_report == own
        if shared:
            within, speaks = shared.tally(of_rollout == own, score, n * part, group, doubted)
            found, part = [within], part & speaks
        if len(tally := as_one_job([tally_of(worker[part], score[part], group[part], doubted), *found])):
            yield fleets[own], tally
