# A restore takes an upgrade for other code

**Found by** an independent test of [6700](6700-draws-go-back-as-draws.md), run by a model. The script is `restore-after-upgrade`. It is not fixed.

**How it showed.** A job began on workers of 0.16, and went on with upgraded ones that had the same files. After two disks were lost, the restore gave it none of the 270 scores that it lacked, and put them in a copy.

**The cause.** `topping_up._forgotten` compares whole versions. A fingerprint now has a second part, which only `Traits.has_any` allows for.

**A possible fix.** Use the same rule in both.

**The test** is `test_a_job_that_spans_the_upgrade_gets_its_scores_back` in `tests/known_issues/test_restores_and_baselines.py`.
