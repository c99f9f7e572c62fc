"""A warning for suites that seem to score on different scales, so that their joint mean says little."""

from collections.abc import Mapping

LEAST_PERCENT = 5  # a lower mean beside a fraction is as likely a cost or a count


def note_on_scales(means: Mapping[str, float | None]) -> str | None:
    """`means` has each suite's or group's.

    >>> note_on_scales({"math": 0.62, "code": 0.4, "none yet": None})
    >>> note_on_scales({"math": 0.62, "code": 71.0})[:39]
    "'math' averages 0.62 and 'code' 71, as "
    """
    fraction = next((name for name, mean in means.items() if mean and 0 < mean <= 1), None)
    percent = next((name for name, mean in means.items() if mean and LEAST_PERCENT <= mean <= 100), None)
    if fraction is None or percent is None:
        return None
    return (
        f"{fraction!r} averages {means[fraction]:.3g} and {percent!r} {means[percent]:.3g}, as if one were "
        "scored from 0 to 1 and the other in percent. If so, put them on one scale before you pool them"
    )
