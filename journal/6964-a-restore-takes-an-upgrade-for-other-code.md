# A restore takes an upgrade for other code

**Found by** an independent test of [6700](6700-draws-go-back-as-draws.md), run by a model. The script is `restore-after-upgrade`.

**How it showed.** A job began on workers of 0.16, and went on with upgraded ones that had the same files. After two disks were lost, the restore gave it none of the 270 scores that it lacked, and put them in a copy.

**The cause.** `topping_up._forgotten` compares whole versions. A fingerprint now has a second part, which only `Traits.has_any` allows for.

**The fix.** A restore takes a fingerprint for its first part, if the job knows the code by that.

**The test** is `test_a_job_that_spans_the_upgrade_gets_its_scores_back` in `tests/backup/test_whole_draws.py`.
