# A restart with no edit changed the version

**Found by** an independent test of workers, run by a model (`worker-restart-changes-version`).

**How it showed.** Rollouts copied a repository with `cp -r`, or wrote over `answer.py`. After a plain restart, their jobs waited for the old version.

**Cause.** A command's new folder was not listed as an output, so it joined the next version. A file that was written over was listed, so it left.

**Fix.** A folder that a command names, and that exists only afterwards, is an output. That is checked at the rollout's next command and at its end.
A file that is written over keeps counting with its earlier text, which is saved beside the list. If the task loads it at the start, it counts and runs as it is.

**Passed over.** Listing whatever appears during a command would also cover `tar x`. But a grader that a pull added meanwhile would be left out of every later version, and a wait is better than mixed scores. So that case is a known issue.

**Test.** `test_a_restart_keeps_the_version_after_rollouts_write_over_a_file_or_copy_a_folder`.
