# A version is all of a project's files

**The problem.** The fingerprint predicted a task's imports from its syntax, and told a rollout's files from a deployment's by their times. Both guesses failed in plain use: see 6211 to 6214.

**The rule.** The version covers every Python file of the project, and Python reads each from the worker's copy, by whatever way it is loaded. A file that a rollout has written is no part of it.

| Question | Chosen | Passed over |
|---|---|---|
| Which files? | All in the worker's folder and on Python's path, less installed ones and what Git ignores | Those that rollouts are seen to run: that set differs between sound workers, so each job would need a replicated list of files, and each worker a say in whom it fits. Git's tracked files: an image with no `.git` would have another version, and a grader that is not added yet would have none |
| Where does the code run? | In place, with `SourceFileLoader.get_code` and `io.open_code` serving the copy | In a copied folder: paths beside `__file__` and the files that rollouts write would break |
| Who wrote a file? | An audit hook sees the process's own writes | Its time: `shutil.copy2` keeps it, and a pull sets it |
| What keeps rollouts' files out of the next start's version? | A list in `__pycache__` | Nothing: each machine whose rollouts save `runs/7/solution.py` would have a version of its own, and a job would run on one worker |
| Open jobs of 0.16 | The fingerprint's first part is 0.16's, and a job that is tied to that part takes any second one | Freeing those jobs: a grader that changed with the upgrade would mix |

**What is still a guess.** No process can see who wrote a file from outside. If a file of the version changes while a rollout has run commands, it counts as that rollout's if a command named it, or if it is loaded afresh:
by its path, a second time, or after `invalidate_caches`. A first plain `import` gets the copy. A subprocess reads the disk, so a pull changes what `python grader.py` runs.

**What it costs.** An edit to any Python file of the project, followed by a restart, now needs `allow-version`. That is the safe error.
A first process spends 3 ms on a project of one file, and 0.14 s on one of 880. The audit hook adds about 1 µs to each `open`. It also hears every call of `id`, so `copy.deepcopy` of small objects took 1.4 to 1.6 times as long. Each figure is one run on a busy machine.
