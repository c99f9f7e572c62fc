"""What a redo makes of lost draws with an age, which says that their rollouts were slow.

A redo draws the finished rollouts afresh, and those are the quick outcomes. If the lost draws beside them
kept their ages, the job would lean to slow ones.
"""

from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property

from msgspec import UNSET, Struct
from msgspec.structs import replace

from clippool.model.provenance import CENSORING_CAUSES, LostDraw, Provenance

MIN_AGE_S = 1e-3  # an age that says nothing. One of 0 would make the draw unknown


def has_age(loss: LostDraw) -> bool:
    """Whether the estimate is corrected for its age."""
    return loss.age_s > MIN_AGE_S and (loss.cause in CENSORING_CAUSES or bool(loss.cut_short))


def ageless(loss: LostDraw) -> LostDraw:
    """The same draw, with an age that says nothing of its outcome. An unknown one stays unknown."""
    return replace(loss, age_s=MIN_AGE_S * (loss.cause in CENSORING_CAUSES)) if has_age(loss) else loss


def with_first_loser(lost: tuple[LostDraw, ...], dealt_to: tuple[str, str] | None) -> tuple[LostDraw, ...]:
    """A list from before format 12 has no `lost_by`. Its rollout's `dealt_to` lost the first censored one."""
    place = next((at for at, one in enumerate(lost) if one.cause in CENSORING_CAUSES), None)
    if place is None or not dealt_to or any(one.lost_by for one in lost):
        return lost
    return *lost[:place], replace(lost[place], lost_by=dealt_to), *lost[place + 1 :]


def losses_of(source: Provenance) -> tuple[LostDraw, ...]:
    """With their workers, as far as it shows them. A timed report is charged to its first rollout's loser."""
    lost = source.lost or ()
    first = next((one for one in lost if one.cause in CENSORING_CAUSES), None)
    if source.seconds and first and first.rollout <= 0:
        return with_first_loser(lost, (source.worker, source.teams[0] if source.teams else source.token))
    return with_first_loser(lost, source.dealt_to)


def relisted(own: tuple[LostDraw, ...], anew: tuple[LostDraw, ...]) -> tuple[LostDraw, ...]:
    """A saved rollout's list, less the ages that a later list of the same draws has taken away."""
    if len(own) != len(anew) or not all(
        old.cause == new.cause and old.lost_by in (UNSET, new.lost_by)
        for old, new in zip(own, anew, strict=True)
    ):
        return own
    return tuple(
        old if has_age(new) else replace(old, age_s=new.age_s) for old, new in zip(own, anew, strict=True)
    )


def afresh(lost: Iterable[LostDraw], *, is_restart: bool) -> list[LostDraw]:
    """The losses that stay with a shard that its team has named. A *restart* is a redo that spares no report.

    Any other redo may have named its shards for their censored draws, and would lean to quick outcomes
    without them. So they become unknown, which is right whatever the team's reason was.
    """
    return [
        replace(one, age_s=0) if has_age(one) else one
        for one in lost
        if one.cause not in CENSORING_CAUSES or (one.age_s != MIN_AGE_S and not is_restart)
    ]


class Redos(Struct, frozen=True, dict=True):
    """What a job's redos have voided. Each number is the generation that the last such redo began.

    A list of lost draws is *of* the generation in which it was saved, and only later redos change it.
    """

    workers: dict[str, int] = {}  # by name: those of verdicts too, even if these have been lifted
    named_in: dict[int, int] = {}  # by shard
    restarted_in: int = 0

    @cached_property
    def last_of_workers(self) -> int:
        return max(self.workers.values(), default=0)

    def has_voided(self, worker: str, generation: int) -> bool:
        return self.workers.get(worker, 0) > generation

    def of_workers(self, lost: Iterable[LostDraw], generation: int) -> tuple[LostDraw, ...]:
        """Less the ages of redone workers' draws. One with no `lost_by` may be such, and becomes unknown."""

        def left_of(loss: LostDraw) -> LostDraw:
            if loss.lost_by:
                return ageless(loss) if self.has_voided(loss.lost_by[0], generation) else loss
            return replace(loss, age_s=0) if has_age(loss) else loss

        return tuple(map(left_of, lost) if self.last_of_workers > generation else lost)

    def outlasting(self, lost: Iterable[LostDraw], shard: int, generation: int) -> tuple[LostDraw, ...]:
        """What is left of a shard's list of this generation."""
        if self.named_in.get(shard, 0) > generation:
            lost = afresh(lost, is_restart=self.restarted_in > generation)
        return self.of_workers(lost, generation)

    def outlasting_all(self, voided: Sequence[Mapping[int, Sequence[LostDraw]]]) -> dict[int, list[LostDraw]]:
        """By shard, from the lists in the reports that each generation left out. A rollout keeps its last."""
        found = dict[int, list[LostDraw]]()
        for generation, by_shard in enumerate(voided):
            for shard, listed in by_shard.items():
                lost = self.outlasting(listed, shard, max(generation - 1, 0))
                own = {loss.rollout for loss in lost}
                found[shard] = [*(loss for loss in found.get(shard, ()) if loss.rollout not in own), *lost]
        return {shard: lost for shard, lost in found.items() if lost}
