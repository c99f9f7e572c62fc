"""Bugs that cost one job or call, and leave the reducer running. No state that votes may be in doubt."""

import logging
import os
from collections.abc import Iterator
from contextlib import contextmanager

# With this set, any such bug stops the reducer, so that none passes unseen. It is off since one job's bug
# would then take all jobs down. Turn it on in tests, and to debug. See journal/500.
STOP_ON_ERROR = "CLIPPOOL_STOP_ON_ERROR"

count = 0  # in this process
logger = logging.getLogger(__name__)


def note(what: str, error: Exception) -> None:
    """`what` has failed, as in "the scheduler of job x"."""
    global count
    if os.environ.get(STOP_ON_ERROR):
        raise error
    count += 1
    logger.error("%s failed", what, exc_info=error)


@contextmanager
def reading(what: str) -> Iterator[None]:
    """Around work that changes nothing. After a bug in it, the code below the block gives a lesser answer."""
    try:
        yield
    except Exception as error:
        note(what, error)
