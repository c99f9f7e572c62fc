# Lost draws excused a quick broken worker

**Found by** the known issues. With a team's own scheduler, and lost draws that name no worker, a broken worker that ends every draw early looks like a sound one whose long draws were preempted.
The interval took it for sound, and held the truth in none of 100 runs.

**Fix.** The two histories look alike, so the interval now holds under both. If no worker is a suspect, it also holds the reading without the quick worker that differs most.
It held the truth in all of 30 new seeds each, where a wave took one, three or five of the sound workers. The estimate is still 0.08 too low there.
Asking that this worker also stand out from the median worker failed when the wave took all five: none of 20.

**Cost.** A sound job with such a wave, whose passes are 20 times as quick as its failures, has an interval 1.46 times as wide at the median, and 1.86 times at most. Naming the worker in `lost_by` avoids that.
The test is `test_the_interval_allows_for_a_quick_worker_that_lost_draws_with_no_names_excuse`.
