"""Which remembered ages may be believed. `proofs/epochs.pml` is the model.

A draw's age says that it had not ended when its worker's scores were last heard. The draws that end first are
the quick ones, so an old age beside a newer score of the same worker would bias the estimate. So a replica's
ages of a runner count only if it has all of that runner's scores, and each of those came with ages. A replica
that gets a score in any other way forgets them, until that runner is heard again. A write that may be
older than such a copy does not bring them back, so each write names the last answer that it follows.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import AGE, Ages, DrawRows, Stage, draw_keys

Keys = NDArray[np.uint64]  # of runners


def ages_in(rows: DrawRows) -> bytes:
    """Of the open draws whose `seconds` give one, as AGE."""
    rows = rows.take((rows["stage"] == int(Stage.GRANTED)).nonzero()[0])
    ages: Ages = rows[list(AGE.names or ())].compress(~np.isnan(rows["seconds"])).astype(AGE)
    return ages.tobytes()


def scored(rows: DrawRows) -> DrawRows:
    return rows.compress(rows["stage"] == int(Stage.SCORED))


def runners_ahead(rows: DrawRows, held: DrawRows) -> Keys:
    """Those that have a score in `rows` which `held` lacks."""
    rows = scored(rows)
    keys: Keys = rows["runner"].compress(~np.isin(draw_keys(rows), draw_keys(scored(held))))
    return keys


def to_forget(rows: DrawRows, runners: Keys) -> Ages:
    """For each open draw of these runners, the age that makes a replica forget its own."""
    rows = rows.compress((rows["stage"] == int(Stage.GRANTED)) & np.isin(rows["runner"], runners))
    ages: Ages = rows[list(AGE.names or ())].astype(AGE)
    ages["seconds"] = np.nan
    return ages


def without(ages: bytes, rows: DrawRows, runners: Keys) -> bytes:
    """Those that are not of these runners' open draws among `rows`."""
    if not len(runners):
        return ages
    listed = np.frombuffer(ages, AGE)
    return listed.compress(~np.isin(draw_keys(listed), draw_keys(to_forget(rows, runners)))).tobytes()
