"""How long draws go on, from the lengths of the finished ones and the ages of the running ones."""

import numpy as np

from clippool.scheduler.columns import Array
from clippool.scheduler.lengths import start_of
from clippool.scheduler.tables import BINS

EDGES_S = start_of(np.arange(BINS + 1))
_PLACES, _WIDTHS_S = np.arange(BINS + 1), np.diff(EDGES_S)
TAIL_RATIO = 3.0  # the unknown hazard grows as the known one did, since it was so many times less
MAX_SPAN = 18  # bins, in which it grows so much
_TINY = 1e-12


def curves(finished: Array, running: Array, *, is_heavy: bool = False) -> Array:
    """For each pair of histograms: the share of draws that outlast each of `EDGES_S`.

    It is Kaplan and Meier's, with one more draw that outlasts the rest. Past the oldest draw, it goes on
    as Weibull's, whose hazard grows by a power of age, or if `is_heavy` as Pareto's, by its logarithm.
    """
    at_risk = (finished + running)[:, ::-1].cumsum(1)[:, ::-1]
    exposed = at_risk - running / 2 + 1
    steps = np.log(exposed / np.maximum(exposed - finished, 1))
    hazard = np.pad(steps.cumsum(1), ((0, 0), (1, 0)))
    known, last = hazard[:, -1:], (at_risk > 0).sum(1, keepdims=True)
    span = np.maximum(last - (hazard <= known / TAIL_RATIO).sum(1, keepdims=True), 1)
    further = np.minimum(np.maximum(_PLACES - last, 0) / np.minimum(span, MAX_SPAN), 20)
    growth = 1 + (1 - 1 / TAIL_RATIO) * further if is_heavy else TAIL_RATIO**further
    shares: Array = np.exp(-hazard * growth)
    return shares


def areas(curve: Array) -> Array:
    """Under a curve, or several, up to each edge. The last is the mean length."""
    parts = (curve[..., 1:] + curve[..., :-1]) / 2 * _WIDTHS_S
    found: Array = np.concatenate([np.full_like(curve[..., :1], EDGES_S[0]), parts], -1).cumsum(-1)
    return found


def last_end_s(curve: Array, running: Array, dealt_s: float, count: float, span_s: float) -> list[float]:
    """The wait after `dealt_s` until the last draw ends, at its 10th, 50th and 90th percentiles.

    `running` is a histogram of ages now. `count` further draws begin evenly in the `span_s` before `dealt_s`.
    """
    waits_s, ages_s = np.append(0, EDGES_S), (EDGES_S[:-1] + _WIDTHS_S / 2)[running > 0]
    outlast = np.interp(ages_s + dealt_s + waits_s[:, None], EDGES_S, curve)
    outlast /= np.maximum(np.interp(ages_s, EDGES_S, curve), _TINY)
    log_done = np.log(np.maximum(1 - outlast, _TINY)) @ running[running > 0]
    if count:
        span_s, area = max(span_s, EDGES_S[0]), np.append(0, areas(curve))
        outlast = (np.interp(waits_s + span_s, waits_s, area) - area) / span_s
        log_done += count * np.log(np.maximum(1 - outlast, _TINY))
    found: list[float] = np.interp([0.1, 0.5, 0.9], np.exp(log_done), waits_s).tolist()
    return found
