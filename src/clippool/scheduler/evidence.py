"""Tests whether each worker scores like the others, on the draws that count. `ranks` has the bets.

A worker's evidence is the CUSUM of what each bet has paid. If it is sound, that reaches h under once in
exp(h) *units*. A unit is a draw, or the mean of a shard that one run of a shard function drew. Draws are
ranked within their shards, so hard tasks do not matter. Whole shards are ranked within their groups. Three
things would make a sound worker's units unlike the rest:

- A slower worker's quick outcomes come first. So a draw is weighed only once it is *ripe*: so long after its
  start that nearly all draws have ended. A run is ripe once nearly all that were granted before it have
  ended.
- A broken worker makes the others look wrong the other way. So the units of a job's two busiest workers are
  thinned, until they cannot set the standard.
- A team can make its own workers score as it likes. So a worker's account takes only what it wins among those
  that serve all its teams. What it wins among others goes to its account for that job's owner.
"""

from typing import NamedTuple

import numpy as np

from clippool.model.scopes import local_scope, may_testify
from clippool.scheduler import ranks, records
from clippool.scheduler.columns import Array, are_first, distinct, where
from clippool.scheduler.columns import ranks as places
from clippool.scheduler.lengths import Running
from clippool.scheduler.record_list import Part, bin_of
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, MIN_WORKERS, OPEN, RESERVED, UNREAD

FULL_BLOCK, FULL_SHARD = 16, 6  # units of a group, and draws of a shard, that need wait for no more
LATE_RUNS = 0.03  # the share of a job's open runs that a ripe run may have overtaken
OLD_SLOTS, LONGER = 1 / 8, 4  # the share of a worker's slots that old draws may hold, and how much longer
SMALL_SHARD = 3  # rollouts
_SHARD_BITS = 21
_ANY_SHARD = (1 << _SHARD_BITS) - 1


class Weighed(NamedTuple):
    """The first three are by unit."""

    account: Array
    job: Array
    group: Array
    draws: int


class _Units(NamedTuple):
    block: Array
    score: Array
    size: Array  # in rollouts
    of: Array  # each one's first record

    def only(self, at: Array) -> "_Units":
        return _Units(*(one.take(at) for one in self))


def note_old(state: State, running: Running) -> None:
    """A draw that is ripe and runs on has no score for the test.

    That would hide a worker whose wrong scores come late. So one that has many such draws is given longer.
    """
    draws, workers = state.draws, state.workers
    ripe_s = state.groups.ripe_s.take(running.group) * workers.slowness.take(running.worker)
    at = where(running.age_s >= ripe_s)
    at = at[~(draws.is_recorded[running.rows[at]] | workers.runs_shards[running.worker[at]])]
    rows, worker = running.rows[at], running.worker[at]
    is_due = np.bincount(worker).take(worker) <= OLD_SLOTS * workers.slots.take(worker)
    is_due |= running.age_s[at] >= LONGER * ripe_s[at]
    workers.weighed_to[:] = np.inf
    np.minimum.at(workers.weighed_to, worker[~is_due], draws.began[rows[~is_due]])
    records.keep(state, rows[is_due & (draws.phase[rows] == OPEN)])


def weigh(state: State, only: Part, now: float) -> tuple[int, list[Weighed]]:
    """Returns how many records it read. `now` is when old draws were last noted."""
    jobs, workers = state.jobs, state.workers
    if not state.records or not len(kept := state.records.take(only)):
        return 0, []
    job, worker = kept["job"].astype(np.intp), kept["worker"].astype(np.intp)
    is_valid = _are_current(state, kept)
    is_valid &= kept["is_first"] | ~_are_whole(state, job := job * is_valid, worker)
    is_unread = is_valid & (jobs.stage == UNREAD).take(job)
    is_valid &= state.eligibility.allowed[workers.kind.take(worker), jobs.audience.take(job)]
    is_valid &= (jobs.stage == ACTIVE).take(job)
    has_ended, is_run = (jobs.left == 0).take(job), workers.runs_shards.take(worker)
    is_ripe = has_ended.copy()
    if (is_valid > has_ended).any():
        ripe_s = state.groups.ripe_s.take(state.groups.first.take(job) + kept["group"], mode="clip")
        clock_s = np.minimum(now - workers.offset_s, np.where(workers.fate > 0, np.inf, workers.clock_s))
        clock_s = clock_s.take(worker)
        latest = np.minimum(clock_s - ripe_s * workers.slowness.take(worker), workers.weighed_to.take(worker))
        is_ripe |= ~is_run & (kept["began"] < latest)
        if is_run.any():
            is_ripe |= is_run & _are_ripe_runs(state, kept, only)
    at, units = _units(state, kept, where(is_valid & is_ripe))
    codes = np.array([one.code for one in state.eligibility.traits], object)
    kind, found = workers.kind.take(units.of["worker"]), list[Weighed]()
    for code in dict.fromkeys(codes.take(distinct(kind)).tolist()):
        found += _bet(state, units.only(where((codes == code).take(kind))), now)
    is_valid[at] = False
    state.records.add(kept.compress(is_valid & ~has_ended | is_unread))
    return len(job), found


def _are_current(state: State, kept: Array) -> Array:
    tokens = np.ascontiguousarray(kept["token"])
    known = np.append(state.jobs.token.astype(np.uint32), np.uint32(0))  # a row past the table's end has none
    flags: Array = (known.take(kept["job"], mode="clip") == tokens) & (tokens > 0)
    return flags


def _are_whole(state: State, job: Array, worker: Array) -> Array:
    flags: Array = state.workers.runs_shards.take(worker) | (state.jobs.per_shard.take(job) == 1)
    return flags


def _are_ripe_runs(state: State, kept: Array, only: Part) -> Array:
    draws, workers = state.draws, state.workers
    is_awaited = (workers.runs_shards & (workers.slowness == 1)).take(draws.worker) & (draws.phase == OPEN)
    rows = where(is_awaited | (draws.phase == RESERVED))
    per_shard = state.jobs.per_shard.take(job := draws.job.take(rows))
    is_taken = only.bins.take(bin_of(job, shard := draws.rollout.take(rows) // per_shard, per_shard))
    rows, job, shard = (one.compress(is_taken) for one in (rows, job, shard))
    keys = np.append(kept["job"].clip(max=state.jobs.capacity - 1), job).astype(
        np.int64
    ) << _SHARD_BITS | np.append(kept["shard"], shard)
    shards, whose = np.unique(keys, return_inverse=True)
    granted_at, is_open = (
        np.full(len(shards), np.inf),
        np.bincount(whose[len(kept) :], minlength=len(shards)) > 0,
    )
    np.minimum.at(
        granted_at, whose, np.append(kept["granted_at"], np.where(is_awaited[rows], draws.at[rows], np.inf))
    )
    at = where(is_open)
    at = at[np.lexsort((granted_at[at], shards[at] >> _SHARD_BITS))]
    job, frontier = shards[at] >> _SHARD_BITS, np.full(state.jobs.capacity, np.inf)
    is_edge = places(job) == (LATE_RUNS * np.bincount(job)).astype(np.intp).take(job)
    frontier[job[is_edge]] = granted_at[at[is_edge]]
    return (~is_open & (granted_at < frontier.take(shards >> _SHARD_BITS))).take(whose[: len(kept)])


def _units(state: State, kept: Array, at: Array) -> tuple[Array, _Units]:
    """Of the blocks that are full, or whose jobs have ended. Also returns the places of their records."""
    jobs, ripe = state.jobs, kept.take(at)
    job, worker = ripe["job"].astype(np.intp), ripe["worker"].astype(np.intp)
    is_whole, per_shard = _are_whole(state, job, worker), jobs.per_shard.take(job)
    keys = ((job << 4 | ripe["metric"]) << 10 | ripe["group"]) << 1 | is_whole
    keys = keys << _SHARD_BITS | ripe["shard"]
    is_small = (per_shard <= SMALL_SHARD) & ~is_whole
    has_ties = is_small.any() or state.workers.runs_shards.any()
    order = np.lexsort((ripe["began"], worker, keys)) if has_ties else keys.argsort()
    at, keys, job, is_whole, is_small = at[order], keys[order], job[order], is_whole[order], is_small[order]
    is_new = are_first(keys) | are_first(worker.take(order))
    firsts = where(is_first := is_new | ~is_whole)
    unit, sizes = is_first.cumsum() - 1, np.diff(firsts, append=len(at))
    keys, job, is_whole, is_small = keys[firsts], job[firsts], is_whole[firsts], is_small[firsts]
    is_present, of = ~kept["is_absent"].take(at), kept.take(at.take(firsts))
    present = np.bincount(unit, is_present)
    scores = np.bincount(unit, np.where(is_present, kept["score"].take(at), 0)) / np.maximum(present, 1)
    scores[(present == 0) | is_whole & (sizes < jobs.per_shard.take(job))] = np.nan
    block = are_first(np.where(is_whole, keys | _ANY_SHARD, keys)).cumsum()
    full = np.where(is_whole, FULL_BLOCK, np.minimum(jobs.per_shard.take(job), FULL_SHARD))
    is_due = (np.bincount(block).take(block) >= full) | (jobs.left == 0).take(job)
    # A small shard ranks too few. So each worker's earliest draw of it is ranked within its group instead.
    block = are_first(np.where(is_whole | is_small, keys | _ANY_SHARD, keys)).cumsum()
    is_due &= (
        ~is_small | (np.bincount(block, is_due).take(block) >= 2 * FULL_BLOCK) | (jobs.left == 0).take(job)
    )
    is_used = is_due & (~is_small | is_new.take(firsts) & of["is_first"])
    return at.compress(is_due.take(unit)), _Units(block, scores, sizes, of).only(where(is_used))


def _bet(state: State, units: _Units, now: float) -> list[Weighed]:
    """Of workers that have the same code."""
    accounts, workers, teams = state.accounts, state.workers, [one.team for one in state.eligibility.traits]
    job, worker = units.of["job"].astype(np.intp), units.of["worker"].astype(np.intp)
    account, kind = workers.account.take(worker), workers.kind.take(worker)
    accounts.units[:] += np.bincount(account, minlength=accounts.capacity)
    accounts.unit[account], is_outvoted, found = units.size, np.zeros(len(job), bool), []
    for team in dict.fromkeys(teams[one] for one in distinct(kind).tolist()):
        is_own = np.array([one == team for one in teams]).take(kind)
        is_witness = np.array([may_testify(one, team) for one in teams]).take(kind)
        is_shown, is_mixed = (np.bincount(job, flags).take(job) > 0 for flags in (is_own, ~is_witness))
        is_outvoted |= is_own & is_mixed
        at = where(is_witness & is_shown)
        found += _credit(state, units.only(at), (account * is_own).take(at), now)
    if is_outvoted.any():
        pairs, place = np.unique((account << 32 | job)[is_outvoted], return_inverse=True)
        subjects, terms = accounts.subject[pairs >> 32], state.jobs.terms[pairs & 0xFFFFFFFF]
        local = [
            (name, local_scope(team, one.owner)) for (name, team), one in zip(subjects, terms, strict=True)
        ]
        credited, at = np.zeros(len(job), np.intp), where(np.bincount(job, is_outvoted).take(job) > 0)
        credited[is_outvoted] = np.array(list(map(accounts.row, local))).take(place)
        accounts.unit[credited] = units.size
        found += _credit(state, units.only(at), credited.take(at), now)
    return found


def _credit(state: State, units: _Units, credited: Array, now: float) -> list[Weighed]:
    """Account 0 takes what is won by those that are only witnesses."""
    accounts, jobs, moments = state.accounts, state.jobs, state.moments
    if not len(at := _thinned(state, units.of)):
        return []
    (block, scores, _, of), credited = units.only(at), credited.take(at)
    job, metric = of["job"].astype(np.intp), of["metric"]
    place, is_pass_fail = moments.first.take(job) + metric, jobs.is_pass_fail.take(job)
    least, most = (
        np.where(is_pass_fail, end, one.take(place)) for end, one in enumerate([moments.low, moments.high])
    )
    keys, whose = np.unique(credited << 8 | jobs.pages[job, metric], return_inverse=True)
    won = ranks.winnings(block, scores, least, most, whose, len(keys))
    accounts.credit(keys >> 8, keys & 0xFF, won * (keys >> 8 > 0)[:, None, None])
    accounts.used_at[keys >> 8] = now
    return [Weighed(credited, job, of["group"], int(units.size.sum()))]


def _thinned(state: State, of: Array) -> Array:
    """The places of the units that are kept, at random. Each set of a job's needs takes three workers."""
    job = of["job"].astype(np.int64)
    if state.has_split_jobs:
        needs = np.unique(
            state.groups.needs.take(state.groups.first.take(job) + of["group"]), return_inverse=True
        )[1]
        job = np.unique(job << 32 | needs, return_inverse=True)[1]
    keys, whose, counts = np.unique(
        job << 32 | state.workers.account.take(of["worker"]), return_inverse=True, return_counts=True
    )
    order = np.lexsort((-counts, keys >> 32))
    own, rest = keys.take(order) >> 32, places(keys.take(order) >> 32) - (MIN_WORKERS - 1)
    third, others = (np.bincount(own, counts.take(order) * flags) for flags in (rest == 0, rest >= 0))
    most = np.maximum(third, others / 4).take(job)
    return where(state.random.random(len(job)) * counts.take(whose) < most)
