"""Which generation a job is in. Each redo begins one, and a decision that only lifts a seal does not."""

from collections.abc import Iterable

from clippool.protocol.reports.values import RedoDecision


def by_generation(decided: Iterable[RedoDecision], first: int = 1) -> list[tuple[int, RedoDecision]]:
    """The redos among them, each with the generation that it began."""
    return list(enumerate((one for one in decided if one.request), first))


def generation_of(decided: Iterable[RedoDecision]) -> int:
    """Of a job that has had these decisions since it opened."""
    return len(by_generation(decided))
