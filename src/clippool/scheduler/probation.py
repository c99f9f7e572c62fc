"""How a convicted worker returns: it replays shards of the job that convicted it, beside sound workers.

Only that job is known to show the fault, and only fresh controls allow for a model that has changed since.
The bet that convicted it is played again. A worker that is still broken keeps winning it, and a mended one
loses.
"""

import math
from dataclasses import dataclass

import numpy as np

from clippool.model.fleet import Verdict, name_among
from clippool.model.spec import Spec
from clippool.scheduler.ranks import BETS, TILTS
from clippool.scheduler.replays import Replays, params_digest

FIRST_WAIT_S, MAX_WAIT_S = 10.0, 3600.0
PASS_AT, FAIL_AT = -math.log(10_000), math.log(20)  # a broken worker passes about one round in 10,000
TIE = 0.05  # is lost for each set of a batch whose scores are all the same
MIN_SETS, MAX_SETS = 20, 1_000


@dataclass(eq=False)
class Probation:
    verdict: Verdict
    opens_at: float
    wait_s: float = FIRST_WAIT_S
    is_recalled: bool = False  # its job was looked up for this round
    replays: Replays | None = None  # if that job can still be run

    @property
    def is_under_way(self) -> bool:
        return bool(self.replays and (self.replays.job or self.replays.sets))

    def recall(self, spec: Spec | None, owner: str | None) -> None:
        self.is_recalled, verdict = True, self.verdict
        if spec and (exhibit := verdict.exhibit) and params_digest(spec) == exhibit.params:
            names = spec.metric_names or ("",)
            if (metric := name_among(names, verdict.metric)) in names and max(exhibit.shards) < spec.shards:
                self.replays = Replays(exhibit, spec, owner, names.index(metric), verdict.team, True)

    def has_passed(self, account: int, now: float) -> bool:
        """Call it after each batch. A round that fails is tried again after twice as long."""
        if not (replays := self.replays):
            return False
        bet = self.verdict.bet % BETS
        if bet < len(
            TILTS
        ):  # the bet that won most may have been too bold, and a broken worker can lose that
            bet = int(abs(TILTS - np.clip(TILTS[bet] / 1.9, -1, 1)).argmin())
        won = (replays.won[account][:, bet].max() if account in replays.won else 0) - TIE * replays.tied
        if won >= FAIL_AT or replays.unscored or replays.sets >= MAX_SETS:
            self.wait_s = min(2 * self.wait_s, MAX_WAIT_S)
            self.opens_at, self.is_recalled, self.replays = now + self.wait_s, False, None
            return False
        return bool(won <= PASS_AT and replays.sets >= MIN_SETS)
