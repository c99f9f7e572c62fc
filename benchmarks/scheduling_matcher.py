"""What a whole lab costs its one matcher, with the decoding and encoding of its frames.

Run from the repository's root: python -m benchmarks.scheduling_matcher [ATTEMPTS_A_SECOND] [ROLLOUTS_A_SHARD]

The matcher is the real one, in virtual time. Its 35 hosts and homes are scripted: 5,000 workers each ask
for work once a second, from 2,000 jobs of 8 owners.
"""

import gc
import sys
import time
from collections import Counter, defaultdict, deque
from random import Random

import msgspec

from clippool.record.doubts import Doubts
from clippool.scheduler import letters
from clippool.scheduler.letters import Beat, Grant, Granted, Offer, Offers, Supply, Terms, Want
from clippool.scheduler.matcher import Matcher
from clippool.scheduler.messages import Eligibility, Ended, Scored, ScoredBlock
from clippool.wire.work import Assignment, WorkerInfo

WORKERS, SLOTS, JOBS, OWNERS, TURN_S = 5_000, 80, 2_000, 8, 0.01
HOSTS = [f"n{number // 4}/{number % 4}" for number in range(35)]
PARAMS = letters.wrap_params(msgspec.Raw(b'{"model": "model-x"}'))

encode, decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(list[letters.Letter]).decode


class Cluster:
    name = "matcher"

    def __init__(self, rollouts):
        self.random, self.rollouts = Random(0), rollouts
        self.sent, self.offers, self.granted = defaultdict(list), defaultdict(dict), defaultdict(list)
        self.hosts = {f"job-{number}": self.random.choice(HOSTS) for number in range(JOBS)}
        self.busy, self.running, self.numbers = Counter(), Counter(), Counter()
        self.attempts, self.block = defaultdict(deque), []
        for number, job in enumerate(self.hosts):
            shards = int(400 * self.random.paretovariate(1))
            self.offer(job).terms = Terms(
                Eligibility(None, f"team{number % OWNERS}"), 0, shards, number, ("",)
            )

    def reducers(self):
        return HOSTS

    def host_of(self, job):
        return self.hosts[job]

    def lag_s(self):
        return 0

    def send(self, reducer, letter):
        self.sent[reducer].append(letter)

    def offer(self, job, worker=None, change=0):
        offer = self.offers[self.hosts[job]].setdefault(job, Offer(job, None))
        self.running[job] += change
        offer.supply = Supply(max(3_000 - self.running[job], 0), 100, False, self.running[job])
        if worker:
            offer.busy[worker] = self.busy[job, worker] = self.busy[job, worker] + change
        return offer

    def grant(self, grant):
        """Once a worker is full, each new attempt stands for one that has just ended."""
        worker = grant.worker.id
        self.offer(grant.job, worker, grant.slots).taken.append(grant.grant)
        given = [Assignment(grant.job, at, 0, 24 * "f", 2**50, 20, PARAMS, 1) for at in range(grant.slots)]
        self.granted[self.hosts[grant.job]].append(Granted(grant.grant, given))
        self.attempts[worker] += [grant.job] * grant.slots
        while len(self.attempts[worker]) > SLOTS // 4:
            offer = self.offer(self.attempts[worker].popleft(), worker, -1)
            if self.random.random() * self.rollouts < 1:
                offer.observations.append(Ended(worker, shards=1))
                self.block.append(Scored(0, worker, worker, (self.random.random(), 1.0, 1.0)))
            if len(self.block) == 128:
                offer.observations.append(ScoredBlock(entries=self.block, judged={"": 0}))
                self.block = []

    def letters_of(self, host):
        offers, granted = list(self.offers.pop(host, {}).values()), self.granted.pop(host, [])
        if not (offers or granted):
            return []
        self.numbers[host] += 1
        return [Offers(self.numbers[host], self.numbers[host] == 1, offers, granted, True, False, True)]


def main(attempts_per_s=20_000, rollouts=2, warm_s=8, measured_s=10):
    cluster, turns = Cluster(rollouts), round(1 / TURN_S)
    matcher = Matcher("task", "secret", cluster, Doubts(), Random(0), 0, 1)
    infos = [
        WorkerInfo(
            f"worker-{at}", "task", "abc"[at % 3], SLOTS, run_id="0123abcd", form="rollout", can_be_quiet=True
        )
        for at in range(WORKERS)
    ]
    spent, dealt = [], 0
    for turn in range((warm_s + measured_s) * turns):
        mail = {host: cluster.letters_of(host) for host in HOSTS}
        for at in range(turn % turns, WORKERS, turns):
            slots = attempts_per_s // WORKERS
            mail[HOSTS[at % len(HOSTS)]].append(
                Want(turn, Beat(infos[at], slots, 0.05, 0.5), turn + 1, slots, False)
            )
        frames, now, began = (
            {host: encode(each) for host, each in mail.items()},
            turn * TURN_S,
            time.process_time(),
        )
        for host, frame in frames.items():
            for letter in decode(frame):
                matcher.receive(host, letter, now)
        matcher.tick(now)
        matcher.flush(now)
        for sent in cluster.sent.values():
            encode(sent)
        spent.append(time.process_time() - began)
        for grant in [
            letter for sent in cluster.sent.values() for letter in sent if isinstance(letter, Grant)
        ]:
            cluster.grant(grant)
            dealt += grant.slots * (now >= warm_s)
        cluster.sent.clear()
    spent = spent[warm_s * turns :]
    print(f"{dealt / measured_s:,.0f} attempts a second take {sum(spent) / measured_s:.2f} of a core")
    print(
        f"the longest of its turns, which come every {1000 * TURN_S:.0f} ms, took {1000 * max(spent):.0f} ms"
    )


if __name__ == "__main__":
    gc.set_threshold(10_000, 10, 100)  # as in a reducer
    main(*map(int, sys.argv[1:]))
