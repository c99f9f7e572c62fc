"""Three replicas of one job with no event loop. A test delivers their messages by hand."""

import math

import numpy as np

from clippool.model.report import packed
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.protocol.consensus.proposer import Proposer
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State
from clippool.protocol.ingest.intake import take_frames
from clippool.protocol.job.outcome import conclude
from clippool.protocol.messages import (
    Accept,
    Accepted,
    Ack,
    AddNote,
    Append,
    Copy,
    Decide,
    Prepare,
    Promise,
    ReadJob,
    Reject,
    Vote,
    Working,
)
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap
from clippool.protocol.register import Proposal
from clippool.protocol.reports.values import Entry

A, B, C = NAMES = "a/0", "b/0", "c/0"
KEY = key_of("job")


def first_map(names=NAMES):
    partition_map = PartitionMap.first([tuple(names)] * PARTITIONS)
    for name in names:
        partition_map = partition_map.claim(name, 1)
    return partition_map


def entry_of(nonce=1, **spec):
    spec = {"shards": 4, "deadline_s": 100, "min_coverage": 0.25, "close": "manual"} | spec
    return Entry("job", StoredSpec.of(Spec(**spec)), 0, nonce)


class Cluster:
    """It is also each proposer's view of its peers' health."""

    def __init__(self):
        self.map, self.now, self.dead = first_map(), 0.0, set()
        self.replicas = {name: Replica(name, State(lambda key: None)) for name in NAMES}
        self.proposers = {name: Proposer(replica, self) for name, replica in self.replicas.items()}
        self.sent = []  # every message that has left a replica
        self.busy, self.pooled = set(), []  # those that do not get to pool; who pooled, each time
        self._stamp = 1
        for name, replica in self.replicas.items():
            replica.run_id = 1
            replica.adopt(self.map)
            self.recover(name)

    @classmethod
    def with_job(cls, **spec):
        cluster = cls()
        cluster.submit(A, entry_of(**spec))
        cluster.run()
        cluster.sent.clear()
        return cluster

    def is_able(self, reducer, partition):
        return reducer not in self.dead

    def is_live(self, reducer):
        return reducer not in self.dead

    def is_slow(self, reducer):
        return False

    def lag_s(self, reducer):
        return 0

    def delay_s(self, reducer):
        return 0

    def recover(self, name):
        replica = self.replicas[name]
        replica.recover(range(PARTITIONS), replica.tenure(replica.map.placement_of(KEY)))

    def restart(self, name):
        """With its disk whole. Everyone hears of the new epoch."""
        self.map = self.map.claim(name, 1)
        for replica in self.replicas.values():
            replica.adopt(self.map)
        self.recover(name)

    def job(self, name):
        return self.replicas[name].state.jobs.get(KEY)

    def result(self, name):
        closed = self.replicas[name].state.closed(KEY)
        return closed and closed.job.result

    def submit(self, name, entry):
        self.proposers[name].submit(KEY, Proposal(entry), self.now)

    def report(
        self, names, shard, *, estimate=0.5, worker="w", attempt=0, generation=0, unscored=0, version=None
    ):
        """Each replica's vote, or None where it takes no frames of that version."""
        self._stamp += 1
        row = packed().pack(KEY, shard, attempt, generation, unscored, 0, estimate, math.inf, 1)
        key = np.uint64(key_of(worker)).tobytes()
        frame = Append(version or self.map.version, self._stamp, (), False, row, key, [worker])
        acks = [take_frames(self.replicas[name], [frame], self.now)[0] for name in names]
        return [(*ack.votes, Vote.SAVED)[0] if isinstance(ack, Ack) else None for ack in acks]

    def note(self, names, note):
        return [self.replicas[name].on_note(AddNote(self.map.version, KEY, note), self.now) for name in names]

    def look(self, name):
        return self.replicas[name].on_read_job(ReadJob(self.map.version, KEY, "count"), self.now)

    def run(self, among=NAMES, lose=(), after_s=0):
        """Until nothing more happens among those replicas. Messages of the kinds in `lose` reach no peer."""
        self.now += after_s
        while mail := [letter for name in among for letter in self._turn(name)]:
            for sender, to, message in mail:
                self.sent.append(message)
                if to in among and (to == sender or not isinstance(message, tuple(lose))):
                    self._deliver(sender, to, message)

    def _turn(self, name):
        proposer, out = self.proposers[name], self.replicas[name].out
        proposer.wake(self.now)
        proposer.review(self.now)
        while proposer.work.to_pool and name not in self.busy:
            asker, sealed = proposer.work.to_pool.pop(0)
            if asker.needs(sealed):
                self.pooled.append(name)
                proposer.on_pooled(KEY, sealed, conclude(sealed, round(self.now * 1000)), self.now)
        mail = [(name, to, message) for to, message in out.messages + out.votes]
        out.messages.clear()
        out.votes.clear()
        return mail

    def _deliver(self, sender, to, message):
        replica, proposer = self.replicas[to], self.proposers[to]
        if vote := {Prepare: replica.on_prepare, Accept: replica.on_accept}.get(type(message)):
            replica.out.votes.append((sender, vote(message, self.now)))
        elif isinstance(message, Decide):
            replica.on_decide(message, self.now)
        elif isinstance(message, Working):
            proposer.on_working(sender, message, self.now)
        elif isinstance(message, Copy):
            replica.on_copy(message, self.now)
        else:
            hear = {Promise: proposer.on_promise, Accepted: proposer.on_accepted, Reject: proposer.on_reject}
            hear[type(message)](sender, message, self.now)
