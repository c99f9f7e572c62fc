# `compare` paired two suites' plain numbers

Found by an independent test of files, run by a model: `files2-compare-pairs-other-suite`.

**How it showed.** One job ran `code` and `math`, and the other `code` and `swe`. Tasks 21 to 100 of `math` were paired with those of `swe`, and the verdict was -0.40 for jobs
that agreed on all that they shared.

**Cause.** A file's spec puts the suite before a name only where two suites use it, and whole names were matched whatever their groups ([606](606-compare-pairs-other-suites.md)).

**Fix.** A name counts only within its group on two of three signs: it is a number, the job has other names that need their group, and both jobs have groups of one kind.
Changing the specs of files would not have mended stored jobs. Always matching within groups would have refused jobs that group the same tasks in two ways.

**Tests.** `tests/client/test_pairing.py`.
