# A worker in a home folder mixes graders

**Found by** an independent test of the fixes to versions (journal 6210), run by a model (`worker-home-folder-mixes-graders`). It is open.

**How it showed.** A worker ran in its `HOME`, and imported `graders/exact.py` by name, with no `__init__.py`. After an edit and a restart, the job was final at 0.78, between graders of 0 and 1, with one version. It showed in 2 of 2 runs, and not with another `HOME`. 0.16 has it too.

**Promise.** N1: a job counts one version. The manual's list of what is left out does not have this.

**Cause, by reading.** `files_in` searches only packages if the folder `is_wide`. By reading, so it is with a conda or pixi environment inside the project.

**Fix.** [6252](6252-a-worker-in-a-home-folder-mixed-graders.md) has the fix and its test.
