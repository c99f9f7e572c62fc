"""A running job's time left, and whether it is waiting, stalled or late. See docs/reference/dashboard.md."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.backlog import Backlog
from clippool.model.draws import are_sent, stamps_of_sent
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec
from clippool.model.spending import Amounts
from clippool.model.views import Outlook, duration
from clippool.pooling.counted import by_group_order
from clippool.pooling.kaplan_meier import lasts
from clippool.protocol.reports.drawn import drawn_of
from clippool.protocol.reports.reruns import Failed, have_failed
from clippool.protocol.reports.values import Reports
from clippool.stopping import looks_of, order_of

RECENT_SHARE, MIN_RECENT = 0.5, 20  # of a group's reports, which give its pace
MIN_FLOW_S = 10  # reports that have kept coming for so long show that the time before them was a wait
MIN_STALL_S, STALL_PAUSES = 60, 5
OVERRUN, MIN_OVERRUN_S = 2, 2.0  # a silence of so many times the time left has disproved that

Floats = NDArray[np.float64]
Ints = NDArray[np.int64]
TRICKLE = 0.1  # a job that gets less than this share of its team's pace still counts as queued


class Moment(NamedTuple):
    wall_ns: int
    age_s: float
    backlog: Backlog | None = None
    redone_ms: int = 0  # when shards were last redone
    failed: Failed = None
    awaited: str | None = None  # what it would still wait for, if it had every shard
    spent: Amounts | None = None


class Forecast(NamedTuple):
    """These fields of `Peek`."""

    time_left_s: float | None = None
    next_look_s: float | None = None
    outlook: Outlook | None = None
    outlook_text: str | None = None


class Arrivals(NamedTuple):
    """Each report's or counted rollout's shard, the share of that shard that it stands for, and its stamp."""

    shard: Ints
    share: Floats
    stamps: Ints


def arrivals_in(spec: Spec, reports: Reports) -> Arrivals:
    whole, rows, per_shard = reports.array["shard"], reports.draws.array, Layout.of(spec).per_shard or 1
    counted, stamps = (
        drawn_of(rows).counted,
        np.frombuffer(reports.stamps or bytes(8 * len(whole)), np.uint64),
    )
    of_rows = np.zeros(len(counted), np.uint64)
    if (sent := are_sent(rows)).any():
        of_rows = (stamps_of_sent(rows) * sent).take(counted)
    shard = np.concatenate([whole, rows["rollout"][counted] // per_shard], dtype=np.int64)
    share = np.array([1, 1 / per_shard]).repeat([len(whole), len(counted)])
    return Arrivals(shard, share, np.append(stamps, of_rows).view(np.int64))


def _seconds_per_shard(groups: int, group: NDArray[np.int64], pause_s: Floats, share: Floats) -> Floats:
    """By group, from reports in the order of their coming. Each is charged the pause before it."""

    def recent(own: NDArray[np.intp]) -> float:
        own = own[-max(int(RECENT_SHARE * len(own)), MIN_RECENT) :]
        return float(pause_s[own].sum() / share[own].sum())

    overall, ends = recent(np.arange(len(group))), np.bincount(group, minlength=groups).cumsum()
    by_group = np.split(by_group_order(group, groups), ends[:-1])
    return np.array([recent(own) if len(own) else overall for own in by_group])


class _Pace:
    """From the times at which a job's reports came. A leader's draws and inherited reports have none."""

    def __init__(self, spec: Spec, arrivals: Arrivals, now: Moment) -> None:
        (shard, share, stamps), group = arrivals, spec.group_index()
        self.to_do = np.maximum(1 - np.bincount(shard, share, spec.shards), 0).round(9)  # by shard
        self.seconds: Floats | None = None  # that each shard will still take
        self.stalled_s = self.quiet_s = 0.0
        if not len(timed := np.flatnonzero(stamps > 0)):
            return
        came_s = np.clip(now.age_s - (now.wall_ns - stamps[timed]) / 1e9, 0, now.age_s)
        keys = np.sort((100 * came_s).round().astype(np.int64) << 31 | timed)  # quicker than an `argsort`
        timed, ends = keys & (2**31 - 1), lasts(keys >> 31)
        times, sizes = (keys[ends] >> 31) / 100, np.diff(ends, prepend=-1)
        pauses = np.diff(times, prepend=0)
        self.quiet_s = quiet_s = min(now.age_s - came_s.max(), now.wall_ns / 1e9 - now.redone_ms / 1e3)
        usual_s = max(2 * pauses[0], STALL_PAUSES * pauses[1:].max(initial=0))
        if quiet_s > max(usual_s, min(MIN_STALL_S, spec.deadline_s / 10)):
            self.stalled_s = quiet_s
        if times[-1] - times[0] >= MIN_FLOW_S:
            pauses[0] = sizes[0] * pauses[1:].sum() / sizes[1:].sum()
        pauses[-1] += max(quiet_s, 0)
        each_s = _seconds_per_shard(
            len(spec.groups or ()), group[shard[timed]], (pauses / sizes).repeat(sizes), share[timed]
        )
        self.seconds = self.to_do * each_s[group]


def _cannot_tell(outlook: Outlook | None, text: str) -> Forecast:
    return Forecast(None, None, outlook, text)


def _affordable(spec: Spec, spent: Amounts, done: float) -> float:
    """How many more shards its budget pays for, if they cost what those so far have."""
    budget = spec.budget or {}
    shares = (max(most / spent[unit] - 1, 0) for unit, most in budget.items() if spent.get(unit) and done)
    return min((done * share for share in shares), default=math.inf)


def forecast(spec: Spec, arrivals: Arrivals, now: Moment) -> Forecast:
    pace, backlog = _Pace(spec, arrivals, now), now.backlog or Backlog(0, 0)
    to_do = float(pace.to_do.sum())
    if backlog.doubt and backlog.is_blocked:
        return _cannot_tell("waiting", backlog.doubt)
    if not to_do:
        return _cannot_tell("waiting", now.awaited) if now.awaited else Forecast(0)
    if not spec.task and now.failed and not pace.to_do[~have_failed(now.failed, spec.shards)].any():
        return _cannot_tell("waiting", "Every shard that it lacks has failed, so it waits for reruns.")
    found, queued_s = Forecast(), 0.0
    if backlog.doubt:
        found = _cannot_tell(None, backlog.doubt)
    elif backlog.draw_s:
        queued_s, own_s = (one / (backlog.per_s or math.inf) for one in (backlog.ahead, backlog.undealt))
        found = Forecast(queued_s + own_s + backlog.tail_s)
    elif pace.seconds is not None:
        found = Forecast(float(pace.seconds.sum()))
        if pace.quiet_s > max(OVERRUN * pace.seconds.sum(), MIN_OVERRUN_S):
            found = _cannot_tell(None, "Its time cannot be told: its last shards are behind its pace.")
    elif spec.task:
        found = _cannot_tell(None, "Its time cannot be told: its scheduler is busy, or is taking the job up.")
    rate = backlog.per_s / (Layout.of(spec).per_shard or 1)
    is_trickle = pace.seconds is None or to_do < TRICKLE * rate * pace.seconds.sum()
    usual_s = max(STALL_PAUSES * backlog.draw_s, min(MIN_STALL_S, spec.deadline_s / 10))
    stalled_s = pace.stalled_s or backlog.quiet_s * (backlog.quiet_s > usual_s)
    if backlog.ahead and (is_trickle or not backlog.running):
        text = f"It is queued behind {backlog.ahead:,} of other jobs' rollouts. {found.outlook_text or ''}"
        found = found._replace(outlook="waiting", outlook_text=text.rstrip())
    elif backlog.undealt and not backlog.running:
        return _cannot_tell("waiting", "None of its shards is running: it waits for a free slot.")
    elif stalled_s:
        text = f"No report has come for {duration(stalled_s)}, which is far longer than usual for it."
        return _cannot_tell("stalled", text)
    if found.time_left_s is None:
        return found
    own_s = found.time_left_s - queued_s
    needed_s = queued_s + own_s * (1 - (spec.shards - spec.min_shards) / to_do)
    if spec.stop:
        up_to = pace.to_do[order_of(spec)].cumsum()[np.array(looks_of(spec)) - 1]
        next_look_s = queued_s + own_s * float(up_to[up_to > 0][0]) / to_do
        found, needed_s = found._replace(next_look_s=next_look_s), min(needed_s, next_look_s)
    if (affordable := _affordable(spec, now.spent or {}, done := spec.shards - to_do)) < to_do:
        left_s = queued_s + (own_s - backlog.tail_s) * affordable / to_do + backlog.tail_s
        text = f"Its budget will be spent after about {done + affordable:,.0f} of its {spec.shards:,} shards."
        look_s = found.next_look_s if (found.next_look_s or math.inf) < left_s else None
        found = Forecast(left_s, look_s, found.outlook, f"{found.outlook_text or ''} {text}".lstrip())
        needed_s = min(needed_s, left_s)
    if needed_s <= (has_s := max(spec.deadline_s - now.age_s, 0)):
        return found
    text = f"A result will take about {duration(needed_s)}, and the deadline is in {duration(has_s)}."
    return found._replace(outlook="late", outlook_text=f"{text} {found.outlook_text or ''}".rstrip())
