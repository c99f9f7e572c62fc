"""How long the fleet's starts took to recover from the kill.

While work is queued, each end should be followed by a start. So starts are measured against the ends of the
same moments, which takes out both chance and the echo of an earlier gap.
"""

import numpy as np

from benchmarks.main_job.task import ENDS, STARTS, STEP_S, STEPS_BEFORE

WINDOW_STEPS, BACK_AT = 5, 0.9
# A dip is the kill's if it begins so soon after the kill, or after a dip that is. Spare grants may delay it.
AFTER_KILL_S, AFTER_DIP_S = 3, 1


def recovery_s(after):
    """From the kill to the first window after its dips. None if they last to the end."""
    starts, ends = (
        np.convolve(after[:, column], np.ones(WINDOW_STEPS), "valid") for column in (STARTS, ENDS)
    )
    back = 0
    for short in np.flatnonzero(starts < BACK_AT * ends):
        if short * STEP_S < max(AFTER_KILL_S, back * STEP_S + AFTER_DIP_S):
            back = short + 1
    return back * STEP_S if back < len(starts) else None


def describe(steps, slots, queued_s):
    """`steps` has the starts and ends around the kill. Work was queued so long after it."""
    after = steps[STEPS_BEFORE:][: max(int(queued_s / STEP_S), 0)]
    if len(after) < WINDOW_STEPS:
        return "Takeover: not measured, since the queue had run out"
    back_s = recovery_s(after)
    idle = np.maximum((after[:, ENDS] - after[:, STARTS]).cumsum(), 0)
    when = f"not within {len(after) * STEP_S:.0f} s" if back_s is None else f"after {back_s:.2f} s"
    return (
        f"Takeover: starts were back at {BACK_AT:.0%} of ends {when}. At most {idle.max() / slots:.1%} "
        f"more of the sound slots were idle, {(idle.argmax() + 1) * STEP_S:.2f} s after the kill"
    )
