# An unknown cause wedged a job

**Found by** an independent test of the leaders, run by a model. The script is `leader-unknown-cause-wedges-job`.

**How it showed.** A worker told of one draw as lost for the cause 9. The job saved nothing more for as long as that worker stayed.

**The cause.** The cause went into the draw's row unchecked. The replicas refused the whole write, and the leader read the job again and wrote the same row.

**The fix.** `Frames` reads any cause that it does not know as `unaccounted`. To refuse the frame would shut out a worker of a later release.

**The test** is `test_a_draw_that_is_lost_for_a_cause_of_a_later_release_is_unaccounted`.
