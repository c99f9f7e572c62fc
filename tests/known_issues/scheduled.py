"""The stories of `test_verdicts`, on the real scheduler. Each gives one run's bias and whether it covers."""

from random import Random
from statistics import mean

from tests.scheduler.evaluations import result_of
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import HANG_S, Script
from tests.scheduler.test_resumed import resume


class Story(Script):
    """`outcome(random, worker)` gives a draw's true score and its `Run`. Bias is against the first draws."""

    def __init__(self, slots, outcome, seed, turn_s=0.1):
        def run_of(worker, held):
            score, run = outcome(random, worker)
            if not held.is_trial:
                self.firsts.setdefault(held.rollout, score)
            return run

        random, self.firsts = Random(seed), {}
        super().__init__(slots, run_of, seed=seed, turn_s=turn_s)

    def figures(self, job):
        self.end(20_000)
        result, truth = result_of(job), mean(self.firsts.values())
        return (result.estimate - truth) / (0.25 / job.size) ** 0.5, result.interval[
            0
        ] <= 0.5 <= result.interval[1]


def coin(random, failure_s=5.0, pass_s=1.0, sigma=0.3):
    passes = random.random() < 0.5
    return passes, Run((pass_s if passes else failure_s) * random.lognormvariate(0, sigma), (passes,))


def one_broken_of_few(seed, workers, shards):
    def outcome(random, worker):
        score, run = coin(random, 1)
        return score, run if worker else run._replace(scores=(0,))

    return (story := Story([2] * workers, outcome, seed)).figures(story.submit(shards, 2))


def brief_lone_deaths(seed):
    """Draws take 0.3 s on average, and machines go at a rate that takes a tenth of them."""

    def die():
        living = [one for one in story.workers if one.is_alive]
        story.random.choice(living).die()
        story.join(1)
        story.at(story.now + story.random.expovariate(len(living) / 3), die)

    story = Story([1] * 24, lambda random, _: coin(random, 0.5, 0.1, 0.2), seed, turn_s=0.02)
    job = story.submit(500, 4, max_attempts=9)
    story.when(0.1, die)
    return story.figures(job)


def killers_at_ends(seed):
    def outcome(random, worker):
        score, run = coin(random, 10, 2, 0.6)
        if kills := random.random() < 0.1:
            story.at(story.now + run.seconds, story.join, 1)
        return score, run._replace(kills=kills)

    return (story := Story([1] * 30, outcome, seed, turn_s=0.25)).figures(story.submit(200, max_attempts=9))


def resumed(seed, outcome, slots, size, at, has_ages=True):
    story = Story([slots // 4] * 4, lambda random, _: outcome(random, len(story.jobs) > 1), seed)
    old = story.submit(size, redundancy="none")
    story.run_to(at)
    old.ages = old.ages if has_ages else {}
    return story.figures(resume(story, old))


def resumed_with_no_ages(seed):
    """Its replicas all restarted just before it was cancelled."""
    return resumed(seed, lambda random, _: coin(random, sigma=0.5), 24, 60, 3, has_ages=False)


def resumed_with_hangs(seed):
    """Three in ten of the first job's draws hang, whatever their scores. A few failures are truly long."""

    def outcome(random, is_resumed):
        passes = random.random() < 0.5
        seconds = (7 if not passes and random.random() < 0.07 else 0.5) * random.uniform(0.8, 1.2)
        return passes, Run(HANG_S if not is_resumed and random.random() < 0.3 else seconds, (passes,))

    return resumed(seed, outcome, 40, 400, 5)


def resumed_on_quicker_machines(seed):
    def outcome(random, is_resumed):
        passes = random.random() < 0.5
        seconds = random.uniform(1, 3) if passes else random.uniform(3, 6)
        return passes, Run(seconds * (0.6 if is_resumed else 1), (passes,))

    return resumed(seed, outcome, 40, 40, 4.3)
