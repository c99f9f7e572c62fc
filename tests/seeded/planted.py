"""Protocol mistakes, planted one at a time to show that the simulation finds them."""

import math
from collections.abc import Callable
from contextlib import contextmanager, nullcontext
from functools import partial
from types import SimpleNamespace
from typing import NamedTuple
from unittest.mock import patch

from msgspec.structs import replace

from clippool.model.provenance import worker_of
from clippool.protocol.consensus import proposer as proposing
from clippool.protocol.consensus import taking_over
from clippool.protocol.consensus.proposer import Proposer
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State
from clippool.protocol.job.job import JobReplica
from clippool.protocol.placement import recovery
from clippool.protocol.placement.partitions import PARTITION_SHIFT, PARTITIONS
from clippool.protocol.placement.recovery import Disk, DiskHistory, Readiness
from clippool.protocol.register import NO_BALLOT, Proposal, Register
from clippool.protocol.reports import names
from clippool.protocol.reports.reruns import FailedShards
from clippool.protocol.reports.tables import Table
from clippool.reducer import driver, process, rejoin
from clippool.reducer.listing import JobLister
from clippool.reducer.quorum import Quorum
from clippool.reducer.rejoin import Rejoin
from clippool.storage.log_end import LogWitness
from clippool.storage.repair import Repair
from tests.seeded.fakes import Log


class Bug(NamedTuple):
    patch: Callable
    breaks: str  # matches the promises that it can break


BUGS = {}
LOSS = "lost saved report|wrong report"
FORGOT = "lost job|changed result"
CHANGED = f"{FORGOT}|changed redo"


def planted(owner, method, breaks):
    """The decorated function takes the place of the method, and gets the real one as its first argument."""

    def register(bug):
        real = getattr(owner, method)

        def fake(*args, **options):
            return bug(real, *args, **options)

        BUGS[bug.__name__] = Bug(partial(patch.object, owner, method, fake), breaks)

    return register


def plant(name):
    return BUGS[name].patch() if name else nullcontext()


@planted(Log, "when_durable", f"{LOSS}|{FORGOT}")
def answers_before_the_disk(real, log, callback):
    callback()


# Recovery


@planted(Rejoin, "_copy_open_jobs", f"{LOSS}|{FORGOT}")
async def votes_without_catching_up(real, rejoin, donor, partitions):
    pass


@planted(Repair, "copy_jobs", FORGOT)
async def recovers_no_closed_jobs(real, repair, donor, partitions):
    pass


@planted(DiskHistory, "disk", f"{LOSS}|{FORGOT}")
def trusts_any_disk(real, *args):
    return Disk.CURRENT


@planted(DiskHistory, "disk", f"{LOSS}|{FORGOT}")
def trusts_an_old_disk(real, *args):
    return Disk.CURRENT if real(*args) else Disk.INCOMPLETE


@planted(rejoin, "judge", f"{LOSS}|{FORGOT}")
def goes_on_with_two_disks_lost(real, *args):
    return Readiness.VOTE if real(*args) else Readiness.WAIT


@planted(recovery, "_excused", f"{LOSS}|{FORGOT}")
def trusts_a_fence_without_marks(real, partition_map, placement, disks, memories):
    return set(recovery.fences_in(partition_map, placement))


@planted(LogWitness, "witnessed_id", f"{LOSS}|{FORGOT}")
def trusts_any_disk_until_a_reboot(real, witness, segment, at):
    return next(filter(None, (real(witness, one, math.inf) for one in range(segment, segment + 1000))), None)


@planted(driver, "take_frames", LOSS)
def counts_votes_across_epochs(real, replica, frames, now):
    return real(replica, [replace(frame, version=replica.map.version) for frame in frames], now)


# Registers


@planted(Replica, "touch", LOSS)
def saves_after_the_seal(real, replica, job):
    real(replica, job)
    if job.entry:
        job.table.open_from(replica.epochs[job.partition])


@planted(Proposer, "on_promise", LOSS)
def ignores_the_other_seal(real, proposer, sender, promise, now):
    real(proposer, sender, replace(promise, reports=None), now)


@planted(Proposer, "on_promise", CHANGED)
def ignores_an_accepted_value(real, proposer, sender, promise, now):
    real(proposer, sender, replace(promise, accepted=None), now)


@planted(Replica, "on_accept", CHANGED)
def accepts_any_ballot(real, replica, accept, now):
    if job := replica.state.jobs.get(accept.key):
        job.register.promised = min(job.register.promised, accept.ballot)
    return real(replica, accept, now)


@planted(Proposer, "on_accepted", f"{CHANGED}|{LOSS}")
def decides_on_one_vote(real, proposer, sender, accepted, now):
    for voter in sender, "nobody", "nobody else":
        real(proposer, voter, accepted, now)


@planted(State, "proposal_in", "lost counted reports|well too soon")
def does_not_keep_the_chosen_set(real, state, job, accept):
    return real(state, job, accept) or Proposal(accept.value)


@planted(Proposer, "_start_at", "stuck")
def leaves_another_replicas_seal(real, proposer, job, turn, now):
    return math.inf if job.is_sealed and turn.highest == NO_BALLOT else real(proposer, job, turn, now)


@contextmanager
def takes_over_after_a_fixed_time():
    """However well the proposer is getting on, and with nothing kept of the pooling that was outbid."""
    real = Proposer.on_pooled

    def on_pooled(proposer, key, sealed, *rest):
        if (turn := proposer._turns.get(key)) and turn.round and turn.round.needs(sealed):
            real(proposer, key, sealed, *rest)
            turn.pooled = None

    with (
        patch.multiple(Proposer, on_working=lambda *_: None, on_pooled=on_pooled),
        patch.multiple(proposing, MAX_DOUBLINGS=0, STALL_SHARE=0),
    ):
        yield


BUGS["takes_over_after_a_fixed_time"] = Bug(takes_over_after_a_fixed_time, "stuck")


# Answers


@planted(Quorum, "placement", f"wrong status|{FORGOT}|{LOSS}")
def takes_one_replicas_word(real, quorum, key):
    placement = real(quorum, key)
    return SimpleNamespace(slots=placement.slots, reducers=placement.reducers, quorum=1)


@planted(Replica, "on_read_job", "wrong status|lost job|changed redo")
def reads_past_an_accepted_value(real, replica, look, now):
    job = replica.state.jobs.get(look.key)
    with patch.object(job, "register", Register()) if job else nullcontext():
        return real(replica, look, now)


@planted(JobLister, "page", "lost job")
async def never_says_partial(real, reading, search):
    return replace(await real(reading, search), partial=False)


@planted(JobReplica, "take_age", "early deadline")
def counts_an_age_twice(real, job, age_s, now):
    job.opened_at -= age_s


@planted(JobReplica, "_rollout_coverage", "wrong status")
def ignores_unscored_rollouts(real, job):
    return 1


@planted(Table, "__init__", "wrong status")
def takes_a_short_report_for_whole(real, table, *args):
    real(table, *args)
    table.planned = None


# Redo and late reports


@planted(Table, "redo", "void report counts|wrong receipt")
def takes_void_reports_again(real, table, *arguments):
    real(table, *arguments)
    table._own(table.tables._floors)[:] = 0


@planted(names, "workers_of", "void report counts")
def redoes_only_a_shards_own_worker(real, source):
    return [worker_of(source)]


@planted(FailedShards, "merge", "lost failure")
def forgets_the_failures_that_others_saw(real, failed, packed):
    pass


@planted(JobReplica, "take_note", "wrong redo")
def repeats_a_redo(real, job, note, now):
    real(job, note, now)
    job.notes.add(note)


@planted(Replica, "on_note", "wrong status")
def closes_in_any_generation(real, replica, request, now):
    return real(replica, replace(request, names_generation=False), now)


@planted(State, "keep_late", "lost late report|lost saved report")
def drops_late_reports(real, state, late):
    pass


@planted(process, "replay", "sound disk distrusted")
def takes_every_log_for_damaged(real, *args):
    return real(*args)[0], {partition << PARTITION_SHIFT for partition in range(PARTITIONS)}


@planted(taking_over, "_with_outdated_marked", "wrong report")
def inherits_an_outdated_report_unmarked(real, reports, outdated):
    return reports
