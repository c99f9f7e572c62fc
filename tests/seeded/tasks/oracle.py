"""Holds what workers are told, and what the replicas hold meanwhile, against the truth."""

import math
from collections import Counter, deque

import numpy as np

from clippool.model.draws import Stage, job_token
from clippool.model.spec import key_of
from clippool.protocol.reports.redone import shards_of
from tests.seeded.housekeeping import DeletionOracle
from tests.seeded.story import require
from tests.seeded.tasks.truth import DrawnStory, Spells, Verdict, Voiding


class DrawOracle(DeletionOracle):
    def __init__(self, world):
        super().__init__(world)
        self.workers = {}  # by the key of their `Runner`
        self.bans = {}  # by worker's name: when it was first asked for, and when it was confirmed
        self.convictions = {}  # by worker's name: when every replica had it, if a script has noted that
        self.muddles = Spells(world)  # in which a sound gate and a sound leader may not hear each other
        self._by_token = {}
        self._unsaved = {}  # by leader and job: verdicts, each after the number of its changes and its draw

    def add(self, job_id, submission, forerunner=None):
        story = self.stories[key_of(job_id)] = DrawnStory(job_id, submission, self._world.now, forerunner)
        return story

    @property
    def liars(self):
        return {one.name for one in self.workers.values() if one.has_lied}

    # The jobs' registers

    def _on_entry(self, story, entry):
        self._world.trace(f"DECIDED {story.id}: accepted")
        story.entry, story.accepted_at = entry, self._world.now
        self._by_token[job_token(story.key, entry.nonce)] = story
        self._world.counts["jobs with from_job"] += bool(story.forerunner)

    def _on_redo(self, story, redo):
        self._world.trace(f"DECIDED {story.id}: {redo}")
        self._world.counts["redos" if redo.request else "seals lifted"] += 1
        shards, workers = set(shards_of(redo)), set(redo.without)
        if not redo.request:
            require(not (shards or workers), "wrong redo", story, "voids draws that nobody named")
            return
        require(redo.request not in [one.request for one in story.redone], "wrong redo", story, "is repeated")
        asked, named = story.redo_requests.get(redo.request, ([], workers & (self.bans.keys() | self.liars)))
        require(shards == set(asked) and workers == set(named), "wrong redo", story, redo)
        story.redone.append(Voiding(redo.request, shards, workers, self._world.now))

    def _on_closed(self, story, closed):
        job = closed.job
        self._world.trace(f"DECIDED {story.id}: {job.status} by {job.result.closed_by}")
        require(story.entry, "lost job", story, "closed before it was accepted")
        story.closed, story.closed_at = closed, self._world.now
        self._world.counts.update([f"jobs {job.status}", f"closed by {job.result.closed_by}"])

    # Leaders. What they decide is noted only to date it, and to know who decided.

    def on_changes(self, scheduler, changes, now):
        ended = changes.rows["stage"] > Stage.GRANTED
        has_losses = (changes.rows["stage"] == Stage.LOST).any()
        slow = {one.name for one in scheduler.statuses(now) if one.standing == "slow"} if has_losses else ()
        for token, row in zip(changes.jobs[ended].tolist(), changes.rows[ended], strict=True):
            story, name = self._by_token[token], changes.runners[row["runner"].item()].name
            key, stage = (row["rollout"].item(), row["draw"].item()), Stage(row["stage"])
            said = stage, row["cause"].item(), row["seconds"].item()
            verdict = Verdict(*said, self._world.now, scheduler.leader_id, name in slow)
            self._world.trace(f"leader: {story.id} draw {key[0]}.{key[1]} on {name}: {verdict}")
            story.verdicts.setdefault(key, []).append(verdict)
            self._unsaved[scheduler.leader_id, token].append((changes.number, key, verdict))

    def on_claimed(self, epoch, loaded):
        story, rows = self._by_token[loaded.token], loaded.draws.array
        for key in rows[["rollout", "draw"]][rows["stage"] == Stage.GRANTED].tolist():
            story.open_in[key] = max(epoch, story.open_in.get(key, 0))

    def on_added(self, scheduler, token):
        self._unsaved[scheduler.leader_id, token] = deque()

    def on_saved(self, scheduler, tokens, number):
        for token in tokens:
            unsaved = self._unsaved.get((scheduler.leader_id, token))
            while unsaved and unsaved[0][0] <= number:
                self._by_token[token].ends.setdefault(*unsaved.popleft()[1:])

    # Workers

    def on_granted(self, run):
        story, worker, key = run.story, run.worker, (run.rollout, run.draw)
        self._world.trace(f"{worker.name} is granted {story.id} {run}")
        self._world.counts["trials granted" if run.is_trial else "draws granted"] += 1
        is_fit = run.held.task == story.spec.task and (worker.team in (None, story.owner) or not story.owner)
        require(is_fit and run.rollout < story.rollouts, "wrong grant", story, run)
        require(worker.name not in (story.spec.without_workers or ()), "wrong grant", story, run)
        if not run.is_trial:
            require(key not in story.runs, "granted twice", story, f"{run}, and {story.runs.get(key)}")
            story.runs[key] = run
            self._check_saved(story, [run])

    def on_begun(self, run, begun):
        self._world.trace(f"{run.worker.name} begins {run.story.id} {run}, which will end as {begun.end}")
        require(not run.begun, "began twice", run.story, run)
        run.begun = begun

    def on_forgotten(self, run):
        self._world.trace(f"{run.worker.name} forgets {run.story.id} {run}")
        run.forgotten_at = self._world.now
        if not run.is_trial:
            self._check_saved(run.story, [run])

    # Replicas

    def check_voters(self):
        super().check_voters()
        for story in self.open_stories():
            self._check_saved(story, story.runs.values())

    def _check_saved(self, story, runs):
        """Any quorum may be all that a leader or a seal reads. So none may lack what a worker relies on."""
        if story.closed or not runs:
            return
        lacking, numbers = Counter(), np.array(sorted({run.rollout for run in runs}))
        for reducer in self.voters(story):
            job = reducer.state.jobs.get(story.key)
            if job and job.step > len(story.decisions):
                return
            rows = job.table.draws.take(numbers, with_text=False).array if job and job.entry else None
            columns = ["rollout", "draw", "runner", "stage", "generation"]
            held = {one[:2]: one[2:] for one in rows[columns].tolist()} if rows is not None else {}
            for run in runs:
                runner, stage, generation = held.get(key := (run.rollout, run.draw), (0, 0, 0))
                if runner != run.worker.key:
                    lacking["unsaved grant", key] += 1
                elif stage == Stage.GRANTED and run.forgotten_at < math.inf:
                    lacking["early receipt", key] += not story.is_void(key[0], run.worker.name, generation)
        quorum = self._world.map.placement_of(story.key).quorum
        for (promise, key), voters in lacking.items():
            require(voters < quorum, promise, story, f"{story.runs[key]} is missing from a quorum")
