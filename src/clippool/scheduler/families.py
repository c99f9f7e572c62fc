"""A *family* is the draws of one rollout, from when it gets a copy until none of them is open.

The lowest number that has a score counts, and numbers are given before any draw ends. So a copy only stands
in for a draw that is lost, and the rollout is run again only once all of them are.
"""

import numpy as np

from clippool.scheduler import scores, seeding
from clippool.scheduler.columns import Array, are_first, distinct, grouped, ranks, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import CHECK, NO_SCORE
from clippool.wire.fleet import Happened

INHERITED = "job", "rollout", "group", "failures", "deaths"
MAX_NEW_DEATHS = 2  # many copies may have met one fault


def found(state: State, rows: Array) -> Array:
    """Returns the family of each of these open draws. One that had none is the first of a new one."""
    draws, families = state.draws, state.families
    alone = rows[draws.family[rows] == 0]
    new = draws.family[alone] = families.add(len(alone))
    for name in INHERITED:
        getattr(families, name)[new] = getattr(draws, name)[alone]
    families.next[new], families.open[new] = draws.rerun[alone], 1
    families.workers[new, 0] = draws.worker[alone]
    return draws.family[rows]


def adopt(state: State, listed: Array, following: Array, best: Array) -> None:
    """These open draws were read, in order. Each one's rollout has another, or a score.

    With each come its rollout's next number and lowest score.
    """
    draws, families = state.draws, state.families
    is_first = are_first(draws.job.take(listed) << 32 | draws.rollout.take(listed))
    first, whose = where(is_first), is_first.cumsum() - 1
    own = found(state, listed.take(first))
    families.next[own], families.best[own] = following.take(first), best.take(first)
    families.open[own], families.is_tallied[own] = np.bincount(whose), families.best[own] != NO_SCORE
    families.has_news[own], draws.family[listed] = True, own.take(whose)


def are_last(state: State, rows: Array) -> Array:
    """Of draws that end together with no score: whether each leaves its rollout with none that may count."""
    families, family = state.families, state.draws.family[rows]
    order, flags = family.argsort(kind="stable"), np.zeros(len(rows), bool)
    flags[order] = ranks(family[order]) + 1 == families.open[family[order]]
    return (family == 0) | flags & (families.best[family] == NO_SCORE)


def pass_on(state: State, rows: Array) -> None:
    """These draws end with no score. A rerun comes after the whole family, and has its deaths too."""
    draws, families = state.draws, state.families
    family = draws.family[rows := rows.compress(draws.family.take(rows))]
    np.add.at(families.new_deaths, family, draws.deaths[rows] - families.deaths[family])
    draws.deaths[rows] = families.deaths[family] + np.minimum(families.new_deaths[family], MAX_NEW_DEATHS)
    draws.rerun[rows] = families.next[family]


def note_scores(state: State, rows: Array, given: list[bytes]) -> Array:
    """Returns whether each of these draws has no family. The others are tallied as their families end."""
    draws, families, job = state.draws, state.families, state.draws.job[rows]
    found(state, rows[(state.jobs.unplanned[job] > 0) & (draws.rerun[rows] > 0)])
    family, packed = draws.family[rows], np.fromiter(given, object, len(given))
    kin = grouped(where(family), family[family > 0])
    rank = ranks(family[kin])
    for turn in range(rank.max(initial=-1) + 1):  # a family's scores may come together
        at = kin[rank == turn]
        seeding.compare(state, rows[at], packed[at])
        at = at[draws.draw[rows[at]] < families.best[family[at]]]
        families.best[family[at]], families.scores[family[at]] = draws.draw[rows[at]], packed[at]
    families.has_news[family[kin]], families.wanted[family[kin]] = True, 0
    return family == 0


def leave(state: State, rows: Array) -> None:
    """These draws are no longer open."""
    draws, families = state.draws, state.families
    if not len(rows := rows.compress(draws.family.take(rows))):
        return
    family, draws.family[rows] = draws.family[rows], 0
    np.subtract.at(families.open, family, 1)
    # One that its worker gave back is dealt again.
    is_moved = (draws.told[rows] == Happened.DENIED.value) & (families.best[family] == NO_SCORE)
    moved, place = (families.workers[family[is_moved]] == draws.worker[rows[is_moved], None]).nonzero()
    families.workers[family[is_moved][moved], place] = 0
    np.add.at(families.wanted, family[is_moved], 1)

    ended = distinct(family[families.open[family] == 0])
    scored = ended[(families.best[ended] != NO_SCORE) & ~families.is_tallied[ended]]
    scored = grouped(scored, families.job[scored])
    job, values = families.job[scored], scores.values_of(families.scores[scored].tolist())
    scores.tally(state, job, families.group[scored], values)
    scores.tally_shards(state, job, families.rollout[scored], values)
    checked = scored[ranks(job) < state.jobs.unplanned[job]]
    np.subtract.at(state.jobs.unplanned, families.job[checked], 1)
    families.purpose[checked], families.wanted[checked], families.is_tallied[checked] = CHECK, 1, True
    families.workers[checked] = 0
    families.free(np.setdiff1d(ended, checked, assume_unique=True))
