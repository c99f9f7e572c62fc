"""Random tables of draws, and the slow, obvious way from one to the rollouts that a scheduler would save."""

import math
from itertools import groupby

import numpy as np
from msgspec import UNSET

from clippool.model.causes import SUSPICIONS, Cause
from clippool.model.censoring import MIN_AGE_S, has_age
from clippool.model.draws import DRAW, Draws, Runner, Stage
from clippool.model.note import Note
from clippool.model.provenance import CENSORING_CAUSES, LostDraw, source_key
from clippool.model.rollouts import Packer, ReportedRollout
from clippool.model.spec import Metric, Spec, StoredSpec
from clippool.protocol.job.outcome import Sealed
from clippool.protocol.reports.uris import tag_of
from clippool.protocol.reports.values import Entry, Reports
from clippool.reducer.rollouts import _source

METRICS = {"pass": Metric((0, 1)), "cost": Metric(judge=True), "a": Metric((0, 1))}


def table(rows, metrics=1):
    """Each row is (rollout, stage, runner, seconds, scores, other fields). They are numbered in turn."""
    packed, scores, text, runners = np.zeros(len(rows), DRAW), np.full((len(rows), metrics), np.nan), b"", {}
    keys = {runner: runner.key for runner in {row[2] for row in rows}}
    for at, (rollout, stage, runner, seconds, score, more) in enumerate(rows):
        more, runners[keys[runner]] = dict(more), runner
        uri, trace = more.pop("uri", "").encode(), more.pop("trace", "").encode()
        draw = packed["draw"][at - 1] + 1 if at and rows[at - 1][0] == rollout else 0
        packed[at] = keys[runner], rollout, draw, 1, 0, 0, seconds, len(uri), len(trace), stage, 0, 0, 0
        for field, value in more.items():
            packed[field][at] = value
        scores[at], text = np.nan if score is None else score, text + uri + trace
    return Reports(metrics=metrics, draws=Draws(packed.tobytes(), scores.tobytes(), text, runners, metrics))


def random_job(seed, most_shards=300):
    """With ties, gaps, copies, wrong clocks, broken workers, every cause of loss and draws left open."""
    rng = np.random.default_rng(seed)

    def one_of(*choices):
        return choices[rng.integers(len(choices))]

    shards, per_shard = min(one_of(3, 12, 40, 300, 1500), most_shards), one_of(1, 2, 3, 5, 20, 70)
    shards = min(shards, 20 * most_shards // per_shard)
    more = one_of({"value_range": (0, 1)}, {"value_range": (0, 1)}, {}, {"metrics": METRICS})
    if shards > 3 and rng.random() < 0.3:
        more |= {"groups": {"a": [[0, 1], [shards // 2, shards - 1]], "b": [[2, shards // 2 - 1]]}}
    spec = Spec(shards, 60, 0.1, task="t:run", rollouts_per_shard=per_shard, seed=1, **more)
    fleet = [
        Runner(f"w{at % 400}", "ab"[at // 400] * (at % 7 == 0), "t" * (at % 2), f"{at}")
        for at in range(one_of(1, 2, 5, 30, 600))
    ]
    fleet += [Runner("w0", "a", run_id="again")]
    is_dealt, rounding, broken = rng.random() < 0.8, one_of(None, None, 0, -1), one_of(0, 0, 0, 1, 3)
    life_s, quits, has_gaps = one_of(1e9, 1500, 300), one_of(0, 0, 0.03), one_of(0, 0, 0.03)
    causes = one_of([Cause.PREEMPTED], [Cause.PREEMPTED], list(Cause)[1:])
    odd_clock, vast, rows = one_of(1, 1, 1, 1000), one_of(0, 0, 0, 0.002), []

    for number, rate in enumerate(rng.beta(0.6, 0.6, shards).repeat(per_shard)):
        while True:
            worker = rng.integers(len(fleet)) if is_dealt else number // per_shard % len(fleet)
            passed, age_s = rng.random() < rate, rng.exponential(life_s)
            seconds, runner = rng.lognormal(4, 0.7) * (1 if passed else 3), fleet[worker]
            if rounding is not None:
                seconds, age_s = round(seconds, rounding), round(age_s, rounding)
            if rng.random() < quits:
                stage, age_s = one_of(Stage.GRANTED, Stage.DENIED), one_of(0, math.nan, seconds)
                rows.append((number, stage, runner, age_s, None, {}))
            elif age_s < seconds:
                how = {"cause": one_of(*causes), "trace": "Érror\nat line 1" * (len(causes) > 1)}
                if len(causes) > 1:
                    how |= {"cut_short": rng.random() < 0.3, "suspect": one_of(0, 0, 0, 0, 1, 2, 3)}
                age_s = one_of(MIN_AGE_S, 0, *[age_s] * 30)
                rows.append((number, Stage.LOST, runner, age_s, None, how))
            else:
                passed, cost = passed and worker >= broken, seconds * (1e9 if rng.random() < vast else 1)
                score = [rng.random(), cost, passed] if spec.metrics else [passed if more else cost]
                score = [math.nan if rng.random() < has_gaps else one for one in score]
                how = {"uri": one_of("", f"s3://é/{number}"), "generation": one_of(0, 0, 1)}
                seconds *= math.nan if rng.random() < has_gaps else odd_clock if worker == 1 else 1
                rows.append((number, Stage.SCORED, runner, seconds, score, how))
                if rng.random() >= quits:
                    break
            if rng.random() < quits:
                break
    return spec, table(rows, len(spec.metrics or "a"))


def saved_rollouts(spec, draws, open_as):
    """Open draws are lost to the cause `open_as`, or else are still running."""
    rows, at, saved = [], 0, []
    for row, scores in zip(draws.array.tolist(), draws.score_matrix.tolist(), strict=True):
        row = dict(zip(DRAW.names, row, strict=True), scores=scores)
        rows.append(row | {"uri": draws.text[at : at + row["uri_bytes"]].decode()})
        at += row["uri_bytes"] + row["trace_bytes"]
    for number, own in groupby(rows, lambda row: row["rollout"]):
        (shard, rollout), lost, is_awaited, counted = divmod(number, spec.most_rollouts), [], False, None
        for row in own:
            runner = draws.runners[row["runner"]]
            if row["stage"] == Stage.SCORED:
                counted = None if is_awaited else row
                break
            is_awaited |= row["stage"] == Stage.GRANTED
            if row["stage"] == Stage.LOST or (row["stage"] == Stage.GRANTED and open_as):
                lost.append(_as_lost(rollout, row, (runner.name, runner.team), open_as))
        if counted:
            by_name = dict(zip(spec.metric_names or [""], counted["scores"], strict=True))
            scores = [by_name[name] for name in spec.metrics or [""]]
            saved.append(
                ReportedRollout(
                    "job",
                    shard,
                    rollout,
                    tuple(None if math.isnan(one) else one for one in scores),
                    counted["draw"],
                    counted["generation"],
                    runner.name,
                    None if math.isnan(counted["seconds"]) else counted["seconds"],
                    counted["uri"],
                    tuple(lost),
                    team=runner.team,
                    token=runner.token,
                    dealt_to=next(
                        (one.lost_by for one in filter(has_age, lost) if one.cause in CENSORING_CAUSES), None
                    ),
                )
            )
        elif lost:
            saved.append(ReportedRollout("job", shard, rollout, lost=tuple(lost), is_pending=True))
    return saved


def _as_lost(rollout, row, by, open_as):
    age_s = float(np.rint(row["seconds"] * (scale := _scale(row["seconds"]))) / scale)
    cause, cut_short = Cause(row["cause"]).name.lower(), row["cut_short"]
    if row["stage"] == Stage.GRANTED:
        if math.isnan(age_s):
            cause, age_s = "unaccounted", 0
        elif age_s <= MIN_AGE_S:
            cause, age_s = "preempted", MIN_AGE_S
        else:
            cause, cut_short = open_as, open_as == "retried"
    return LostDraw(rollout, cause, age_s, by, cut_short or UNSET, SUSPICIONS[row["suspect"]] or UNSET)


def _scale(seconds):
    """For seven digits."""
    return 10.0 ** (6 - math.floor(math.log10(seconds))) if seconds > 0 else 1


def in_cells(spec, reports, open_as="overdue"):
    """As replicas store those rollouts."""
    packer, rows = Packer(0, spec), []
    for one in saved_rollouts(spec, reports.draws, open_as):
        source, uri = _source(one, None), b"" if one.is_pending else one.uri.encode()
        rows.append((packer.pack(one, tag_of(uri)), source_key(source), source, uri))
    rows.sort(key=lambda own: int.from_bytes(own[0][8:12], "little"))
    joined = b"".join(key.to_bytes(8, "little") + row[8:] for row, key, *_ in rows)
    names, uris = {key: source for _, key, source, _ in rows}, b"".join(uri for *_, uri in rows)
    return Reports(joined, names, reports.draws.metrics, uris=uris)


def sealed_of(spec, reports, cause="deadline", doubted=frozenset(), **entry):
    entry = Entry("job", StoredSpec.of(spec), 1, 2, **entry)
    return Sealed(entry, reports, b"digest", [], Note(), cause, True, doubted)
