# A worker in a home folder mixed graders

**Found by** an independent test of workers, run by a model (`worker-home-folder-mixes-graders`).

**How it showed.** After an edit of `graders/exact.py` and a restart, a job was final at 0.78, between graders of 0 and 1, with one version.

**Cause.** In a home folder, or one that holds Python itself, only packages were searched.

**Fix.** Both are searched like any other, less Python's own folder. So an unrelated Python file in the home folder now counts too, if the worker runs there. A folder above the home folder, such as `/`, is still a known issue.

**Test.** `test_a_project_in_the_home_folder_is_covered_whole`.
