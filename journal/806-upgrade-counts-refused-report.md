# During the upgrade from 0.4, a refused report was counted

**Script:** `operator-upgrade-counts-refused-report`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Another team's report was refused as `not_assigned`, and was then counted in place of the owner's.

**Cause.** One new replica's refusal settles the answer, but replicas of 0.4 check no owner, and saved the row.

**Fix.** The sender names the team only once every node knows format 3. Until then the report is saved, and the answer says so, as in 0.4.
The choice is made once for a batch. Had each replica gone by its own map, two could disagree at the moment that the format rises.

**Test:** `tests/reducer/test_owners_in_an_upgrade.py`.
