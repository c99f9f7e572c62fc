"""A worker that is kept out takes the ages of its lost draws with it, for the reason in `model.censoring`."""

from collections.abc import Iterable

from msgspec.structs import replace

from clippool.model.censoring import ageless, has_age
from clippool.model.provenance import LostDraw
from clippool.scheduler.messages import Eligibility


def is_kept_out(worker: tuple[str, str], eligibility: Eligibility) -> bool:
    return eligibility.excludes(worker[0], worker[1] or None)


def as_they_stand(
    lost: Iterable[LostDraw], eligibility: Eligibility, has_voided: bool
) -> tuple[LostDraw, ...]:
    """If the job `has_voided` scores, a draw that names no worker may be such a one's. It becomes unknown."""

    def stand(loss: LostDraw) -> LostDraw:
        if loss.lost_by:
            return ageless(loss) if is_kept_out(loss.lost_by, eligibility) else loss
        return replace(loss, age_s=0) if has_voided and has_age(loss) else loss

    return tuple(map(stand, lost) if eligibility.without else lost)
