"""The estimator's passes over workers, in the notation of `_by_report.pyi`.

A worker's total adds its reports in the order given. `sent` is how many reports each worker has.
"""

from clippool.pooling.spans import Floats, Hashes, Indexes, Mask, ReportSet, Span
from clippool.pooling.workers import Workers

def tag_keys(keys: Hashes, /) -> Hashes:
    """Each key, with its index in the low 24 bits, or in more if they are needed."""

def number_workers(tagged_ascending: Hashes, /) -> tuple[Indexes, Floats, int, int, float]:
    """Each report's worker, numbered by key; `sent`, padded at its end; and three counts.

    They are the workers; those with several reports; and those workers' reports, the two busiest aside.
    Each report with key 0 is a worker of its own.
    """

def totals(workers: Workers, values: Floats, /) -> Floats:
    """Each worker's total."""

def largest_chosen(
    values: Floats, chosen: Span[Mask], workers: Workers | None, may_vote: Span[Mask] | None, /
) -> Span[Floats]:
    """Each worker's largest chosen value, or 0 if it has none or may not vote. None: each report's."""

def largest_up_to(values: Floats, limit: Span[float], workers: Workers | None, /) -> tuple[Span[Floats], int]:
    """Each worker's largest value <= limit, or 0; and how many workers have any value above 0."""

def count_near(
    workers: Workers, strays: Floats, limit: Span[float], benefit: Span[float], /
) -> tuple[Span[Floats], Floats, Span[Mask], int, int, int]:
    """By worker: near = how many strays <= limit; the smallest stray; and whether it may vote.

    It may if sent > 1 and near + benefit >= sent / 2.
    Then how many workers surely, here and possibly have sent > 1 and near = 0.
    """

def fade_nearest(
    sent: Floats,
    nearest: Floats,
    slack: float,
    lone: Span[float],
    pair: Span[float],
    many: Span[float],
    end: float,
    pass_mark: Span[float],
    /,
) -> tuple[Span[Floats], int, int, int]:
    """fade(worst-first nearest, the level for 1, 2 or more reports, end); by side, how many < pass_mark."""

def clip_pulls(
    workers: Workers, sizes: Floats, offsets: Floats, limit: Span[float], slack: float, /
) -> tuple[Floats, Floats, Floats, Floats, Floats, float, float]:
    """pulls = sizes offsets, clipped at limit.mid either way; four figures by worker; and two for all.

    A report's play is |sizes offsets| + slack - limit.lo, kept between 0 and limit.hi - limit.lo + 2 slack.
    By worker: total pulls; total play; highest = max(pulls, 0); lowest = max(-pulls, 0).
    For all: max(highest + lowest); sum(play^2).
    """

def squares_within(workers: Workers, values: Floats, totals: Floats, /) -> float:
    """sum((value - its worker's total / sent)^2)."""

def mean_offsets(sums: Floats, plays: Floats, sizes: Floats, /) -> Span[Floats]:
    """(sums + (-plays, 0, plays)) / sizes."""

def excesses(
    sent: Floats,
    sums: Floats,
    sizes: Floats,
    highest: Floats,
    lowest: Floats,
    plays: Floats,
    upper: Span[float],
    lower: Span[float],
    slack: float,
    /,
) -> tuple[Span[Floats], Span[Floats]]:
    """The excess E, worst first with a slack of plays + slack; and E / sqrt(max(sent - 1, 1)), least first.

    E = max(sums - highest - upper sizes, lower.flipped sizes - (sums + lowest)).
    """

def fade_excesses(
    excess: Span[Floats],
    sent: Floats,
    sizes: Floats,
    highest: Floats,
    lowest: Floats,
    plays: Floats,
    per_size: float,
    most_per_size: float,
    cap: float,
    step: Span[float],
    room: Span[float],
    floor: Span[float],
    own_slack: float,
    new_pull: float,
    end: float,
    /,
) -> tuple[Span[Floats], Floats, Floats]:
    """fade(excess, allowed(others), end), and its least and most for a worker that is touched.

    allowed(r) = max(step sqrt(max(r, 1)) + room, floor). `others` counts the reports beside the largest:
        lo: sent - 1
        mid: max(sent, sizes per_size) - 1
        hi: max(sent + 1, (sizes + cap) most_per_size) - 1
    With own = highest + lowest + plays + own_slack:
        least = fade(excess.lo + own, allowed(sent - 2).lo, end)
        most = fade(excess.hi - own - new_pull, allowed(others).hi, end)
    """

def lesser_trust(
    far: Span[Floats], lean: Span[Floats], least: Floats, most: Floats, near: Floats, floor: float, /
) -> tuple[Span[Floats], Floats, Floats, Floats]:
    """max(min(far, lean), floor); `least` where near >= 2, else 0; that for near >= 1; max(most, floor)."""

def times_trust(workers: Workers, terms: Span[Floats], level: Span[Floats], /) -> Span[Floats]:
    """Each report's term, times its worker's level."""

def touched_pulls(
    workers: Workers,
    residuals: Floats,
    weights: Floats,
    level: Span[Floats],
    losing: Floats,
    gaining: Floats,
    most: Floats,
    gone_down: float,
    gone_up: float,
    /,
) -> tuple[float, float, float]:
    """A + B for the rise; A + B for the fall; and max((level.lo - losing) total weight), over workers.

    For the rise, a worker's `helping` totals its positive weights residuals, `opposing` the sizes of its
    negative ones, and gone = gone_down. For the fall they swap, and gone = gone_up.
        helped = (most - level.hi) helping
        A = max(helped + (level.lo - losing) opposing + gone losing / level.lo)
        B = max(helped + (level.lo - gaining) opposing)
    """

def sent_by_at_most(workers: Workers, values: Floats, limit: float, /) -> ReportSet:
    """The reports of the workers whose value <= limit."""

def sent_by_wholly(workers: Workers, chosen: ReportSet, /) -> tuple[ReportSet, int]:
    """The reports of the workers with several, all of them chosen; and how many such workers there are."""

def sent_in_runs(workers: Workers, chosen: ReportSet, places: Indexes, per_run: float, /) -> ReportSet:
    """The reports of the workers with sent >= per_run x the number of runs that they appear in.

    A run is a stretch of chosen reports at consecutive places.
    """
