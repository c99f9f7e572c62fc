"""One task's homes, hosts and matcher on several reducers, in virtual time."""

import math
from collections import deque
from functools import partial

import msgspec

from clippool.model.spec import FORMAT, key_of
from clippool.record.doubts import Doubts
from clippool.reducer import contained
from clippool.scheduler import letters
from clippool.scheduler.home import Home
from clippool.scheduler.host import Host
from clippool.scheduler.jobs.checkpoints import WriteCheckpoints
from clippool.scheduler.matcher import Matcher, ToMatcher
from clippool.wire.work import Take, Tell, taken


class Reducer:
    """It is its parts' `Post`."""

    def __init__(self, name, scheduler, random, now):
        self.name, self.send, self._scheduler = name, partial(scheduler.send, name), scheduler
        self.home = Home(self)
        self.host = Host("secret", self, scheduler.doubts, random, now, 0, contained.note)

    def reducers(self):
        return list(self._scheduler.reducers)

    def matcher(self):
        return self._scheduler.matcher_at if self.name in self._scheduler.reducers else None

    def host_of(self, job):
        return self._scheduler.host_of(job)

    def keeper_of(self, _limit):
        return "keeper"

    def known_format(self):
        return FORMAT

    def lag_s(self):
        return self._scheduler.lag_s


class TaskScheduler:
    """With no `fleet.delay_s`, letters arrive at once, and `tell` and `park` can return their answers."""

    def __init__(self, fleet, task="t"):
        self.doubts, self.task, self._fleet = Doubts(), task, fleet
        self.now, self.pinned = fleet.now, {}  # the hosts of some jobs
        self._letters, self._steps, self._matched = deque(), [], []
        self._is_delivering, self._moved_at, self.lag_s = False, -math.inf, 0
        self.reducers = {
            name: Reducer(name, self, fleet.random, self.now) for name in map(str, range(fleet.REDUCERS))
        }
        self._start_matcher()

    def _start_matcher(self):
        self.matcher_at, fleet = min(self.reducers), self._fleet
        post, run_id = self.reducers[self.matcher_at], key_of(f"{self.task} {self.now}") >> 2
        self.matcher = Matcher(self.task, "secret", post, self.doubts, fleet.random, self.now, run_id)
        self.fleet, self.standings, self.replays = (
            self.matcher.fleet,
            self.matcher.standings,
            self.matcher.replays,
        )

    def host_of(self, job):
        if len(self.reducers) == 1:
            return self.matcher_at
        return self.pinned.get(job) or max(self.reducers, key=lambda name: key_of(job + name))

    def home_of(self, worker):
        return list(self.reducers)[key_of(worker) % len(self.reducers)]

    @property
    def jobs(self):
        return {id: job for reducer in self.reducers.values() for id, job in reducer.host.jobs.items()}

    def stop(self, *names):
        for name in names:
            self.reducers.pop(name).home.reroute(self.now)  # which fails its workers' calls

    def kill(self, *names):
        """Announce the open jobs again afterwards."""
        records, self.now = self.standings.records(), self._fleet.now
        self.stop(*names)
        if self.matcher_at in names:
            self._start_matcher()
            self.standings.restore(records)
            self.set_verdicts(self._fleet.verdicts.values(), self.now)
        self.reroute()

    def reroute(self):
        self.now = self._moved_at = self._fleet.now
        self.matcher.reroute(self.now)
        for reducer in self.reducers.values():
            reducer.home.reroute(self.now)

    # Letters

    def send(self, sender, to, letter):
        if not self._fleet.delay_s:
            self._letters.append((sender, to, letter))
            return
        frame = msgspec.msgpack.encode(letter, enc_hook=float)
        for delay_s in self._fleet.delay_s(sender, to, letter):
            self._fleet.at(self._fleet.now + delay_s, partial(self._arrive, sender, to, frame))

    def _arrive(self, sender, to, frame):
        self._letters.append((sender, to, msgspec.msgpack.decode(frame, type=letters.Letter)))
        self._settle(self._fleet.now)
        self._fleet.act()

    def _deliver(self, sender, to, letter):
        if to == "keeper":
            self.send(to, sender, self._fleet.keep(self.task, letter))
        elif not (reducer := self.reducers.get(to)):
            pass
        elif isinstance(letter, letters.ToHome):
            reducer.home.receive(letter, self.now)
        elif isinstance(letter, ToMatcher):
            self.matcher.receive(sender, letter, self.now)
        else:
            reducer.host.receive(sender, letter, self.now)
            reducer.host.flush(self.now)
            if isinstance(letter, letters.View):
                reducer.home.receive(letter, self.now)

    def _settle(self, now):
        self.now = now
        if self._is_delivering:
            return
        self._is_delivering = True
        for reducer in self.reducers.values():
            reducer.home.flush(now)
            reducer.host.flush(now)
        while self._letters or self.matcher.flush(now) or self._letters:
            self._deliver(*self._letters.popleft())
        self._is_delivering = False

    # Workers

    def call(self, message, answer, now):
        """A `Tell` or a `Take`."""
        self.now = now
        home = self.reducers[self.home_of(message.worker.name)].home
        if isinstance(message, Tell):
            home.tell(message, answer, now)
        else:
            home.take(message, lambda orders: answer(taken(orders or [])), now)
        self._settle(now)

    def _write_checkpoints_now(self, now):
        while writes := [each for each in self._collect_steps(now) if isinstance(each[1], WriteCheckpoints)]:
            self._steps = [each for each in self._steps if not isinstance(each[1], WriteCheckpoints)]
            for job, step in writes:
                self._fleet.jobs[job.id].take_step(job, step, now)
                self.stepped(job, now)

    def tell(self, tell, now):
        self.call(tell, (answers := []).append, now)
        if not answers:
            self._write_checkpoints_now(now)
        return answers[0]

    def park(self, key, info, now, number=0):
        """If there is no work for it now, `match` gives its answer later."""
        self.call(Take(info, number), lambda given: self._matched.append((key, given)), now)
        self._write_checkpoints_now(now)
        for at, (matched, given) in enumerate(self._matched):
            if matched is key and given:
                return self._matched.pop(at)[1]
        return None

    def match(self, _now):
        matched, self._matched = self._matched, []
        return matched

    # Jobs and time

    def open(self, id, spec, accepted_ms, owner, generation, now, doubted=()):
        self.reducers[self.host_of(id)].host.open(
            id, spec, accepted_ms, owner, generation, now, doubted, self._moved_at
        )
        self._settle(now)

    def close(self, id):
        for reducer in self.reducers.values():
            reducer.host.close(id)
        self._settle(self.now)

    def set_verdicts(self, verdicts, now):
        for part in self.matcher, *(reducer.host for reducer in self.reducers.values()):
            part.set_verdicts(verdicts, now)
        self._settle(now)

    def tick(self, now):
        self.now = now
        self.matcher.tick(now)
        for reducer in self.reducers.values():
            reducer.home.tick(now)
            reducer.host.tick(now)
        self._settle(now)

    def _collect_steps(self, now):
        for reducer in self.reducers.values():
            self._steps += reducer.host.steps(now)
        return self._steps

    def steps(self, now):
        if self._fleet.WRITES_AT_ONCE:
            self._write_checkpoints_now(now)
        steps, self._steps = self._collect_steps(now), []
        return steps

    def stepped(self, job, now):
        for reducer in self.reducers.values():
            reducer.host.stepped(job, now)
        self._settle(now)

    def validate(self):
        """Raises if an invariant is broken."""
        jobs = self.jobs.values()
        for job in jobs:
            job.shards.validate()
        listed = self.matcher.listings.current
        assert sum(one.running for one in self.fleet.known.values()) == sum(
            sum(one.busy.values()) for one in listed.values()
        )
        is_gathering = any(reducer.host._offering.is_busy for reducer in self.reducers.values())
        if not (self._fleet.delay_s or is_gathering):
            for job in (job for job in jobs if job.id in listed and not job.mail):
                assert len(job.shards.live) == sum(listed[job.id].busy.values())
