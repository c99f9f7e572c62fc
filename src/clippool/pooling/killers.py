"""Whether the waves that a scheduler could not be sure of were draws that killed their own workers.

Draws that began together may kill together. But they go on killing: later ones die alone, or a stand-in dies
at the age of the draw that it replaces. A wave does neither. The interval allows a killer any score.
"""

import numpy as np

from clippool.model.causes import SUSPICIONS
from clippool.model.censoring import MIN_AGE_S
from clippool.pooling.reports import Floats, Ints, Mask, count

PER_DEATH, PER_REPEAT = 4, 16  # the suspect draws that one lone death makes unknown, or one such stand-in
SAME_AGE, SAME_AGE_S = 0.3, 4.0  # ages differ by no more than that share, and that time
DUE_DEATHS = 3  # if so many stand-ins should have killed, all are harmless once in twenty times


def may_have_killed(marks: Ints, rollout: Ints, age_s: Floats, alone: Mask, draws: float) -> Mask:
    """Which `suspect` draws are unknown, in a job of so many first `draws`.

    Each array is by lost draw, and a rollout's are in the order of their starts. Some died `alone`.

    >>> lost, nobody = np.full(3, SUSPICIONS.index("early")), np.zeros(3, bool)
    >>> ages = np.array([11, 12, 12.5])
    >>> [count(may_have_killed(lost, np.array(own), ages, nobody, 8)) for own in ([0, 1, 2], [0, 1, 1])]
    [0, 3]
    """
    if not marks.any():
        return np.zeros(len(marks), bool)
    early, ragged, host = (marks == SUSPICIONS.index(kind) for kind in ("early", "ragged", "host"))
    at = (early | ragged | host | alone).nonzero()[0]
    at = at[rollout[at].argsort(kind="stable")]
    first, again = at[:-1], at[1:]
    most_s = np.minimum(SAME_AGE * np.maximum(age_s[first], age_s[again]), SAME_AGE_S)
    is_repeat = (rollout[first] == rollout[again]) & (np.abs(age_s[first] - age_s[again]) <= most_s)
    repeats = count(is_repeat & (early | ragged)[first])
    do_kill = PER_DEATH * count(alone | host) + PER_REPEAT * repeats >= count(early | ragged)
    # Killers are far more often ragged than sudden, so those are unknown until their stand-ins clear them.
    are_untried = count(age_s > MIN_AGE_S) * count(ragged) < DUE_DEATHS * draws
    found: Mask = host | early & do_kill | ragged & (do_kill or are_untried)
    return found
