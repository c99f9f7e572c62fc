"""Protocol mistakes, planted one at a time to show that the simulation finds them."""

import math
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from typing import NamedTuple
from unittest.mock import patch

from clippool.ledger.jobs import JobLedger
from clippool.reducer.desk import Desk
from clippool.reducer.held import Contents, HeldJob
from clippool.reducer.messages import Votes
from clippool.reducer.replay import Replayed
from clippool.reducer.replica import Replica
from clippool.reducer.sealer import Sealer
from msgspec.structs import replace

from clippool.scheduler import job as dealing
from tests.seeded.fakes import Log, Store


class Bug(NamedTuple):
    patch: Callable
    breaks: str  # matches the promises that it can break


BUGS = {}
LOSS = "lost saved report|wrong report"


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


@planted(Log, "when_durable", LOSS)
def answers_before_the_disk(real, log, callback):
    callback()


@planted(Replica, "take_copy", LOSS)
def votes_without_catching_up(real, replica, job, copy):
    if job.voter:
        real(replica, job, copy)


@planted(Replayed, "judge", LOSS)
def trusts_any_disk(real, *args):
    return False, True


@planted(Replayed, "judge", LOSS)
def goes_on_with_two_disks_lost(real, *args):
    return False, real(*args)[1]


@planted(Replica, "in_epoch", LOSS)
def stays_in_the_old_epoch(real, replica, key, entry):
    return replica.jobs.get(key)


@planted(Replica, "_on_append", LOSS)
def saves_after_the_seal(real, replica, sender, append, reply):
    def vote_anyway(answer):
        jobs = [replica.jobs.get(key) for key in append.keys]
        reply(Votes([job.vote if job else vote for job, vote in zip(jobs, answer.votes, strict=True)]))

    real(replica, sender, append, vote_anyway)


@planted(HeldJob, "end_lease", f"wrong receipt|lost counted reports|{LOSS}")
def keeps_its_lease(real, job):
    pass


@planted(Sealer, "_choose", LOSS)
def ignores_the_other_seal(real, sealer, job, entry, other, cause):
    return real(sealer, job, entry, replace(other, reports=None), cause)


@planted(Replica, "_on_choose", "lost counted reports")
def does_not_keep_the_chosen_set(real, replica, sender, choose, reply):
    job = replica.jobs.get(choose.key)
    reply(Votes([job.vote if job else -1]))


@planted(Store, "commit", "changed result")
def overwrites_the_result(real, store, txn):
    if any(key.startswith(b"closed/") for key in txn.puts):
        stored = store._ledger.read(txn.guards)
        txn = txn._replace(
            guards={key: now.revision if now else 0 for key, now in zip(txn.guards, stored, strict=True)}
        )
    return real(store, txn)


@planted(JobLedger, "close", f"changed result|wrong receipt|{LOSS}")
async def answers_before_the_commit(real, ledger, key, entry, closed):
    ledger.store._process.reducer.directory.learn(key, closed)
    return await real(ledger, key, entry, closed)


@planted(Desk, "_find", "wrong status")
def reads_from_its_cache(real, desk, job_id, fresh=False):
    return real(desk, job_id)


@planted(Contents, "take_age", "early deadline")
def counts_an_age_twice(real, job, age_s, now):
    job.opened_at -= age_s


@planted(HeldJob, "needs", "was sealed as|wrong status")
def seals_without_the_reports(real, job, cause):
    return 0


BUGS["never_gives_up_on_a_dead_worker"] = Bug(partial(patch.object, dealing, "LEASE_S", math.inf), "stuck")
