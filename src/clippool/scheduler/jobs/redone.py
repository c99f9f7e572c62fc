"""A worker that is kept out takes its censored draws with it, for the reason in `model.censoring`."""

from msgspec.structs import replace

from clippool.model.censoring import MIN_AGE_S, first_censored, has_age
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.messages import Eligibility


def relisted(rollout: ReportedRollout, eligibility: Eligibility) -> ReportedRollout:
    """If it stands in for such a worker, a copy in which the age of that worker's draw says nothing."""
    if not (rollout.dealt_to and eligibility.excludes(rollout.dealt_to[0], rollout.dealt_to[1] or None)):
        return rollout
    lost = list(rollout.lost or ())
    if not (places := [place for place in first_censored(lost) if has_age(lost[place])]):
        return rollout
    for place in places:
        lost[place] = replace(lost[place], age_s=MIN_AGE_S)
    return replace(rollout, lost=tuple(lost))
