"""A report's `lost`, `seconds` and `others`, as a team gives them, checked and made into its provenance."""

import operator
from collections.abc import Iterable, Mapping, Sequence
from datetime import timedelta
from typing import Any, get_args

from clippool.client.names import plain
from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.provenance import (
    EVERY_ROLLOUT,
    LossCause,
    LostDraw,
    Provenance,
    check_provenance,
    fitted,
    pack_ran_by,
    pack_scores,
    pack_seconds,
)
from clippool.model.uri import checked_uri

Lost = Iterable[LostDraw | Mapping[str, Any] | Sequence[Any]]
RolloutsLost = Iterable[LostDraw | Mapping[str, Any] | Sequence[Any] | LossCause]
Length = float | timedelta
Seconds = Length | Iterable[Length | None]  # of the whole shard, or of each rollout


def provenance_of(
    worker: str,
    lost: Lost | None,
    seconds: Seconds | None,
    others: Iterable[str] | None,
    rollouts: Sequence[Any] = (),
    metrics: Sequence[str] = (),
    uris: Iterable[str] | None = None,
    ran_by: Sequence[str] = (),
) -> Provenance | None:
    """None if they say nothing. `rollouts` has each rollout's scores, if the report came as those."""
    draws = None if lost is None else tuple(map(_lost_draw, _items("lost", lost)))
    names = [] if others is None else _items("others", others)
    if not all(isinstance(name, str) and name.isprintable() for name in names):
        raise Invalid(f"others must be workers' names, not {names!r:.200}")
    lengths = _lengths(seconds)
    links = () if uris is None else tuple(map(checked_uri, _items("uris", uris)))
    if draws is None and not (names or lengths or links):
        return None
    if len(lengths) > 1 and len(lengths) != len(rollouts):
        each = (
            f"one for each of its {len(rollouts):,} scores" if rollouts else "with report_scores one for each"
        )
        raise Invalid(f"seconds must be one number for the whole shard, or {each}, not {len(lengths):,}")
    places = [draw.rollout for draw in draws or () if draw.rollout != EVERY_ROLLOUT]
    if rollouts and max(places, default=0) >= len(rollouts):
        raise Invalid(f"lost names rollout {max(places)}, and the scores are of 0 to {len(rollouts) - 1}")
    scores: Any = rollouts if places or links or ran_by or len(lengths) > 1 else ()
    if scores and metrics:
        scores = {name: [one.get(name) if one else None for one in rollouts] for name in metrics}
    helpers = tuple(sorted(set(map(plain, names)) - {worker}))
    index = {name: at for at, name in enumerate(helpers, 1)}
    runners = pack_ran_by(index.get(name, 0) for name in ran_by)
    provenance = Provenance(
        worker, helpers, "", draws, pack_seconds(lengths), pack_scores(scores), ran_by=runners, uris=links
    )
    check_provenance(provenance, len(metrics) or 1)
    return fitted(provenance)


def rollouts_provenance(
    worker: str, rollout: int, uri: object, lost: RolloutsLost | None
) -> Provenance | None:
    """The same for a single rollout, whose lost draws need not name it."""
    draws: tuple[LostDraw, ...] | None = None if lost is None else ()
    if lost is not None and (type(lost) not in (list, tuple) or lost):  # most lists are empty
        draws = tuple(_own_draw(rollout, one) for one in _items("lost", lost))
    if draws and len(draws) > limits.MAX_LOST_DRAWS:
        raise Invalid(f"a rollout may have {limits.MAX_LOST_DRAWS:,} lost draws")
    text = checked_uri(uri)
    return Provenance(worker, lost=draws, uri=text) if text or draws is not None else None


def _own_draw(rollout: int, given: Any) -> LostDraw:
    if isinstance(given, str):
        given = rollout, given
    elif isinstance(given, Mapping):
        given = {"rollout": rollout, **given}
    elif isinstance(given, Sequence) and given and isinstance(given[0], str):
        given = rollout, *given
    if (draw := _lost_draw(given)).rollout not in (rollout, EVERY_ROLLOUT):
        raise Invalid(f"lost names rollout {draw.rollout}, and this is rollout {rollout}")
    return draw


def _items(name: str, given: Any) -> list[Any]:
    if isinstance(given, str | bytes | Mapping) or not isinstance(given, Iterable):
        raise Invalid(f"{name} must be a list, not {given!r:.200}")
    return list(given)


def _lost_draw(given: Any) -> LostDraw:
    try:
        draw = given
        if not isinstance(given, LostDraw):
            draw = LostDraw(**given) if isinstance(given, Mapping) else LostDraw(*given)
        rollout, age_s = operator.index(draw.rollout), in_seconds(draw.age_s)
    except (TypeError, ValueError, OverflowError):
        raise Invalid(f"each of lost must be a LostDraw(rollout, cause, age_s), not {given!r:.200}") from None
    if draw.cause not in (causes := get_args(LossCause)):
        raise Invalid(f"a lost draw's cause must be one of {', '.join(causes)}, not {draw.cause!r:.200}")
    return LostDraw(rollout, causes[causes.index(draw.cause)], age_s)


def in_seconds(length: Any) -> float:
    return length.total_seconds() if isinstance(length, timedelta) else float(length)


def _lengths(seconds: Any) -> list[float | None]:
    if seconds is None:
        return []
    is_one = not isinstance(seconds, Iterable) or getattr(seconds, "ndim", 1) == 0
    given = [seconds] if is_one else _items("seconds", seconds)
    try:
        return [None if length is None else in_seconds(length) for length in given]
    except (TypeError, ValueError, OverflowError) as error:
        raise Invalid(f"seconds must be numbers: {error}") from None
