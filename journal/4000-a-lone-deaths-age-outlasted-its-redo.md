# A lone death's age outlasted its worker's redo

**Found** by a model that read the code, and listed as a known issue of 0.14.

**How it showed.** A worker died alone, its shard was saved whole by another, and the team redid the dead worker. Its quick outcomes were drawn again, but its lost draw kept its age, so the estimate leaned to slow ones.

**Cause.** A whole report named the workers of its preempted draws among its `others`. A draw that is `crashed` and cut short is corrected for its age too, and its worker was not named, so the redo did not find the report.

**Fix.** The report names the worker of every draw that has an age. A job from before format 8 can name only one worker, so there such a draw is not marked as cut short. Its replicas never kept that mark.

**Test.** `tests/scheduler/test_redone_losses.py`.
