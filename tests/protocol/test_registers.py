from itertools import pairwise

import pytest
from msgspec.structs import replace

from clippool.model.note import Note
from clippool.protocol.job.closing import DRAIN_QUIET_S
from clippool.protocol.messages import (
    Accept,
    Accepted,
    Decide,
    JobState,
    Nothing,
    Prepare,
    Promise,
    Vote,
    Working,
)
from clippool.protocol.placement.partitions import PARTITIONS, Placement, Slot
from clippool.protocol.register import Proposal, Register
from clippool.protocol.reports.values import Closed
from clippool.protocol.sync.anti_entropy import Gaps
from clippool.protocol.timing import TAKEOVER_S
from tests.protocol.cluster import KEY, NAMES, A, B, C, Cluster, entry_of


def test_a_promise_refuses_every_lower_ballot():
    register = Register()
    assert register.promise((2, 1, 1))
    assert not register.promise((2, 1, 0)) and not register.accept((1, 9, 2), Proposal(entry_of()))
    assert register.accepted is None


def test_a_recovering_register_takes_the_highest_promise_and_the_latest_value():
    mine, promised, accepted = Register(), Register(), Register()
    mine.accept((1, 0, 0), Proposal(entry_of(1)))
    accepted.accept((1, 1, 1), Proposal(entry_of(2)))
    promised.promise((3, 1, 2))
    mine.merge(promised)
    mine.merge(accepted)
    assert (mine.promised, mine.accepted.value.nonce) == ((3, 1, 2), 2)


def test_only_the_first_replica_skips_prepare():
    for name in NAMES:
        cluster = Cluster()
        cluster.submit(name, entry_of())
        cluster.run()
        cluster.run(after_s=3 * TAKEOVER_S)
        assert any(isinstance(message, Prepare) for message in cluster.sent) == (name != A)
        assert all(cluster.job(one).entry == entry_of() for one in NAMES)


def test_a_ballot_with_no_prepare_has_its_proposers_tenure_and_not_the_present_epoch():
    cluster = Cluster()
    tenure = cluster.map.run_of(A).incarnation
    cluster.restart(C)
    cluster.submit(A, entry_of())
    cluster.run()
    assert {message.ballot for message in cluster.sent if isinstance(message, Accept)} == {(tenure, 0, 0)}


def test_a_first_replica_that_was_cut_off_does_not_overwrite_a_value_in_the_next_epoch():
    cluster = Cluster()
    cluster.dead = {A}
    cluster.submit(B, entry_of(nonce=1))
    cluster.run([B, C], lose=[Decide])
    cluster.restart(C)
    cluster.dead = {B}
    cluster.submit(A, entry_of(nonce=2))
    for _ in range(3):
        cluster.run([A, C], after_s=TAKEOVER_S)
    assert cluster.job(A).entry.nonce == cluster.job(B).entry.nonce == 1


def test_one_vote_decides_nothing():
    cluster = Cluster()
    cluster.submit(A, entry_of())
    cluster.run(lose=[Accepted])
    assert not any(cluster.job(name).entry for name in NAMES)


def test_a_round_ends_with_its_epoch():
    cluster = Cluster()
    cluster.submit(A, entry_of())
    cluster.run([A])
    ballot = cluster.job(A).register.accepted_in
    cluster.restart(B)
    cluster.proposers[A].on_accepted(B, Accepted(KEY, 0, ballot), cluster.now)
    assert not cluster.job(A).entry


def test_any_replica_finishes_a_register_that_was_left_half_decided():
    cluster = Cluster()
    cluster.submit(A, entry_of())
    cluster.run([A, B], lose=[Accepted])
    cluster.dead = {A}
    cluster.run([B, C], after_s=3 * TAKEOVER_S)
    assert cluster.job(B).entry == cluster.job(C).entry == entry_of()


def test_a_replica_says_neither_not_found_nor_running_past_a_value_that_it_accepted():
    cluster = Cluster()
    assert cluster.look(B) == JobState(0)
    cluster.submit(A, entry_of(shards=1))
    cluster.run(lose=[Decide])
    assert cluster.look(B) == Nothing()
    cluster = Cluster.with_job(shards=1)
    cluster.report(NAMES, 0)
    cluster.run(lose=[Decide])
    assert cluster.result(A) and cluster.look(B) == Nothing()


def test_a_table_with_every_shard_is_sealed_too_so_the_lowest_saved_attempt_counts():
    cluster = Cluster.with_job(shards=1)
    cluster.report([B, C], 0, estimate=0.1)
    cluster.report(NAMES, 0, estimate=0.9, attempt=1)
    cluster.run()
    assert cluster.result(C).estimate == 0.1 and 0 in cluster.result(C).flags["conflicting"]


def test_a_seal_stops_reports_and_notes():
    cluster = Cluster.with_job()
    cluster.note([A], Note(cancelled=True))
    cluster.run([A, B], lose=[Promise])
    assert cluster.report(NAMES, 0) == [Vote.RETRY, Vote.RETRY, Vote.SAVED]
    assert cluster.note([B], Note(map_ended=True)) == [Nothing()]


def test_a_result_counts_what_was_saved_without_its_proposer():
    cluster = Cluster.with_job()
    cluster.report([B, C], 2)
    cluster.note([A, B], Note(cancelled=True))
    cluster.run([A, C])
    assert list(cluster.result(A).counted) == [2]


def test_a_replica_that_accepts_a_result_keeps_its_reports():
    cluster = Cluster.with_job()
    cluster.report([A, B], 2)
    cluster.note([A, B], Note(cancelled=True))
    cluster.run([A, C], lose=[Decide])
    assert cluster.job(C).register.accepted.reports.array["shard"].tolist() == [2]


def test_a_seal_with_no_cause_to_close_is_lifted():
    cluster = Cluster.with_job()
    cluster.replicas[B].on_prepare(Prepare(cluster.map.version, KEY, 1, (cluster.map.version, 1, 2)), 0)
    cluster.dead = {C}
    for _ in range(3):
        cluster.run([A, B], after_s=2 * TAKEOVER_S)
    assert cluster.report([A, B], 0) == [Vote.SAVED] * 2
    assert cluster.job(B).step == 2 and cluster.job(B).table.generation == 0


def test_a_deadline_is_not_early():
    cluster = Cluster.with_job(deadline_s=10)
    cluster.run(after_s=9.9)
    assert not cluster.result(A)
    cluster.run(after_s=0.1)
    assert cluster.result(A).closed_by == "deadline"


def test_a_replica_that_hears_no_quorum_does_not_bid():
    cluster = Cluster.with_job()
    cluster.note(NAMES, Note(cancelled=True))
    cluster.dead = {B, C}
    cluster.run([A])
    cluster.run([A], after_s=5)
    assert not cluster.sent
    cluster.dead = set()
    cluster.run(after_s=1)
    assert cluster.result(A)


def test_a_job_that_expects_more_than_comes_closes_once_later_reports_make_up_for_unscored_rollouts():
    cluster = Cluster.with_job()
    cluster.note(NAMES, Note(map_ended=True, expect=4))
    for shard, unscored in (0, 1), (1, 0):
        cluster.report(NAMES, shard, unscored=unscored)
        cluster.run(after_s=3)
    cluster.run(after_s=3)
    assert cluster.result(A).closed_by == "map_ended"


def _took_over_two_reports():
    """A has decided the job. B has only voted for it, and C has not heard of it."""
    earlier, cluster = Cluster.with_job(), Cluster()
    earlier.report([A], 2)
    earlier.report([A], 3)
    reports, digest = earlier.job(A).table.snapshot(earlier.replicas[A].state.names)
    cluster.proposers[A].submit(KEY, Proposal(replace(entry_of(), digest=digest), reports), 0)
    cluster.run(among=[A, B], lose=[Decide])
    return cluster, cluster.job(A).copy(cluster.replicas[A].state.names, 0, part=slice(0, 2))


def test_a_voter_keeps_the_reports_taken_over_when_a_part_of_the_job_comes_first():
    cluster, first_part = _took_over_two_reports()
    cluster.replicas[B].on_copy(first_part, 0)
    assert (first_part.reports.rows, cluster.job(B).table.count) == (b"", 2)


def test_a_replica_with_a_part_of_the_job_gets_the_reports_taken_over_from_a_vote():
    cluster, first_part = _took_over_two_reports()
    cluster.replicas[C].on_copy(first_part, 0)
    cluster.replicas[C].on_copy(cluster.job(B).copy(cluster.replicas[B].state.names, 0, whole=True), 0)
    assert cluster.job(C).table.count == 2


def test_a_copy_of_a_job_that_nobody_has_voted_on_is_let_go():
    cluster = Cluster()
    cluster.submit(B, entry_of())
    cluster.replicas[C].on_copy(cluster.job(B).copy(cluster.replicas[B].state.names, 0, whole=True), 0)
    cluster.run(among=[C])
    assert not cluster.job(C)


def test_a_leaver_asks_the_replicas_about_a_job_that_it_still_holds():
    cluster = Cluster.with_job()
    leaver, heir = cluster.replicas[A], Slot("heir/0", cluster.map.version + 1, settled=False, leaver=A)
    moved = Placement((heir, Slot(B), Slot(C)), ("heir/0", B, C))
    leaver.adopt(cluster.map.place(dict.fromkeys(range(PARTITIONS), moved)))
    leaver.out.wanted.add(KEY)
    Gaps(leaver).pull_wanted(0)
    assert [name for name, _ in leaver.out.messages] == ["heir/0", B, C]


def _pooling_at_a():
    cluster = Cluster.with_job(shards=1)
    cluster.busy = set(NAMES)
    cluster.report(NAMES, 0)
    cluster.run()
    return cluster


def _time_to_next_bid(cluster, **options):
    started_at, ballot = cluster.now, cluster.job(C).register.promised
    while cluster.job(C).register.promised == ballot and cluster.now < started_at + 60:
        cluster.run(after_s=TAKEOVER_S / 10, **options)
    return cluster.now - started_at


def test_a_proposer_that_says_it_is_working_is_not_outbid():
    assert _time_to_next_bid(_pooling_at_a()) >= 60


def test_each_takeover_from_a_silent_proposer_waits_longer():
    cluster = _pooling_at_a()
    waits_s = [_time_to_next_bid(cluster, lose=[Working]) for _ in range(4)]
    assert all(later > 1.5 * earlier for earlier, later in pairwise(waits_s))


def test_the_last_bidder_does_not_wait_for_a_first_replica_that_has_come_back_and_waits_for_it():
    cluster = Cluster.with_job(shards=1)
    cluster.report(NAMES, 0)
    cluster.dead = {A}
    cluster.run([B], lose=[Prepare])
    cluster.dead = {A, C}
    cluster.proposers[B].review_all()
    cluster.run([B], after_s=TAKEOVER_S / 10)  # its round fails
    cluster.dead = set()
    cluster.proposers[B].review_all()
    cluster.run([B, C], after_s=TAKEOVER_S / 10)
    assert cluster.result(B)


def test_a_lost_request_is_sent_again_in_the_same_round_however_long_other_jobs_queue_behind_it():
    cluster = Cluster.with_job(shards=1)
    cluster.delay_s = lambda reducer: cluster.now
    cluster.report(NAMES, 0)
    cluster.run(lose=[Accept])
    for _ in range(12):
        cluster.run(after_s=TAKEOVER_S / 10)
    assert cluster.result(C) and len({one.ballot for one in cluster.sent if isinstance(one, Accept)}) == 1


def test_a_restored_job_whose_reports_had_expired_is_accepted_at_once():
    cluster, closed = Cluster(), Closed(b"{}", b"{}", b"the digest of expired reports", 1, 2, 3)
    cluster.submit(A, closed)
    cluster.run(lose=[Decide])
    assert sum(isinstance(message, Accepted) for message in cluster.sent) >= 2
    assert cluster.replicas[A].state.closed(KEY) == closed


@pytest.mark.parametrize(("arriving", "waits"), [(1, False), (5, True)])
def test_a_drain_goes_on_for_shards_that_land_fast_and_not_for_one_straggler(arriving, waits):
    cluster = Cluster.with_job(shards=2000)
    for shard in range(1000):
        cluster.report([A, B], shard)
    cluster.note(NAMES, Note(map_ended=True))
    cluster.run()
    cluster.run(after_s=DRAIN_QUIET_S / 2)
    for shard in range(arriving):
        cluster.report([A, B], 1000 + shard)
    cluster.run()
    cluster.run(after_s=DRAIN_QUIET_S / 2 + 0.001)
    assert (not cluster.result(A)) == waits
