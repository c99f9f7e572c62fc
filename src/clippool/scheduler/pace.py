"""How often workers send frames, and how many grants each needs in hand so that its slots never wait.

A slot that frees is heard of at the next beat, and its new grant must then be saved. So a worker needs as
many spare grants as it ends draws in that *lead* time. Spare grants have a price: they wait while other slots
may be idle, and they are listed as lost if the worker dies. So a worker whose draws are long gets none.
"""

import math

import numpy as np

from clippool.scheduler.columns import Array
from clippool.scheduler.interface import TURN_S
from clippool.scheduler.state import State
from clippool.wire.work import MAX_BEAT_S

MIN_BEAT_S, BEATS_PER_DRAW = 0.05, 10
MAX_FRAMES_A_SECOND = 2_000  # beyond which no beat is shortened
CHEAP_BEATS_PER_DRAW, CHEAP_FRAMES_A_SECOND = 50, 100
MAX_SAVE_S = 0.25  # a slower store does not get more grants to save
FIRST_MEAN_S = 1.0  # supposed of a fleet that has ended no draw
PRESUMED = 0.25  # the weight of a running draw's age, beside that of an ended draw's length
MAX_TURN_S = 0.1
MEMORY_S, MEMORY_DRAWS = 30.0, 16  # the first is the fleet's, and the second a worker's beyond its slots
DEVIATIONS = 2.5  # of the number of ends in a lead time
IDLE_SHARE = 0.005  # of a slot's time, which is not worth a spare grant
MAX_SPARE = 16_384


def mean_s(state: State) -> float:
    """Of the fleet's recent draws."""
    return state.exposure_s / (state.ends + 1)


def beat_s(state: State) -> float:
    """A score that awaits its frame is lost with its worker, so a small fleet beats more often."""
    busy = int(np.count_nonzero(state.workers.busy))
    usual_s = min(mean_s(state), 2 * state.longest_s)  # draws that have all just begun may be about to end
    cheap_s = max(usual_s / CHEAP_BEATS_PER_DRAW, busy / CHEAP_FRAMES_A_SECOND)
    least_s = max(MIN_BEAT_S, busy / MAX_FRAMES_A_SECOND)
    return min(max(min(usual_s / BEATS_PER_DRAW, cheap_s), least_s), MAX_BEAT_S) * state.stretch.times


def lead_s(state: State) -> float:
    return 1.5 * beat_s(state) + 3 * state.turn_s + 2 * min(state.journal.save_s, MAX_SAVE_S)


def presume(state: State, heard: Array, running: Array, ages_s: Array) -> None:
    """Of workers that this leader has not timed: their draws take about as long as they have run."""
    workers = state.workers
    weight = PRESUMED * (workers.exposure_s.take(heard) == 0)
    workers.ends[heard] += weight * running
    workers.exposure_s[heard] += weight * ages_s
    state.ends += float(weight @ running)
    state.exposure_s += float(weight @ ages_s)


def note(
    state: State, heard: Array, passed_s: Array, ends: Array, exposure_s: Array, longest_s: float, now: float
) -> None:
    """By worker: the time since its last frame, and its draws' ends and running time since then."""
    workers, count = state.workers, int(ends.sum())
    if (gap_s := now - state.heard_at) < MAX_TURN_S and len(heard) > MEMORY_DRAWS:
        state.turn_s += (max(gap_s, TURN_S) - state.turn_s) / 8
    kept = math.exp((state.heard_at - now) / MEMORY_S - count / (state.draws.count + MEMORY_DRAWS))
    state.ends = kept * state.ends + count
    state.exposure_s = kept * state.exposure_s + float(exposure_s.sum())
    state.longest_s = max(kept * state.longest_s, float(longest_s))

    slots = workers.slots[heard]
    fading = np.exp(-ends / (slots + MEMORY_DRAWS))
    workers.ends[heard] = all_ends = workers.ends[heard] * fading + ends
    workers.exposure_s[heard] = exposure_s = workers.exposure_s[heard] * fading + exposure_s
    usual_s = mean_s(state) + FIRST_MEAN_S / (state.ends + 1)
    length_s = (exposure_s + usual_s) / (all_ends + 1)
    # Draws that began together end together, far more of them than their mean length would suggest.
    fading = np.exp(-passed_s / (2 * length_s + 2 * MAX_BEAT_S))
    workers.burst[heard] = burst = np.maximum(workers.burst[heard] * fading, ends)

    share = lead_s(state) / length_s
    expected = np.minimum(slots * share, 2 * slots + 4 * burst)
    spare = np.maximum(np.ceil(expected + DEVIATIONS * np.sqrt(expected)), 1.25 * burst)
    spare *= (share > 2 * IDLE_SHARE) & (slots > 0)
    workers.target[heard] = slots + np.minimum(spare, MAX_SPARE)
