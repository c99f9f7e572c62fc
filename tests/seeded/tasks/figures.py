"""Holds a final result against its own reports: its estimate, its bound, and where it stopped."""

from itertools import product

import numpy as np
from msgspec.structs import replace

from clippool.analysis.audit import pool_reports, verify
from clippool.stopping import order_of
from tests.seeded.story import require

ROUNDING = 1e-12
LIES = [{"estimate": x, "precision": p, "n": n} for x, (p, n) in product((0, 1), ((1e12, 10**6), (1e-6, 1)))]


def wanted_shards(story):
    """Those of the look at which it stopped, or all."""
    job = story.closed.job
    is_stopped = job.result.closed_by == "stopped"
    return set(order_of(job.spec)[: job.result.stop.shards if is_stopped else None].tolist())


def check_pooling(story, counts):
    job, reports = story.closed.job, story.reading.reports
    if job.status != "final":
        return
    require((found := verify(job, reports)).matches, "wrong estimate", story, found)
    if job.result.closed_by == "stopped":
        is_met = np.ptp(job.result.interval) <= 2 * job.spec.stop.half_width + ROUNDING
        require(is_met, "wrong stop", story, job.result.interval)
    elif len(reports) > 1 and not job.spec.metrics:
        _check_bound(story, job, reports)
        counts["bounds checked"] += 1


def _check_bound(story, job, reports):
    """The lowest and the highest report are each removed, and replaced by four lies."""
    result, ranked = job.result, sorted(reports, key=lambda one: one.estimate)
    options = {"to_goal": False, "doubted": result.doubted_workers, "partial": result.partial}
    for victim in ranked[0], ranked[-1]:
        others = [one for one in reports if one is not victim]
        for swap in [[], *([replace(victim, **lie)] for lie in LIES)]:
            moved_to = pool_reports(job.spec, others + swap, **options).estimate
            is_within = (
                moved_to is not None and abs(moved_to - result.estimate) <= result.clip_bound + ROUNDING
            )
            require(is_within, "past the bound", story, f"{swap} for {victim} gives {moved_to}")
