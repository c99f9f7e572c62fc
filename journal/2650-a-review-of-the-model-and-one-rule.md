# A review of the model's edits, and of one rule

**The problem.** The partition's model, its runner, one fault test and the rule `backup_is_whole` had changed since 0.9.0, and only their authors had read the changes.

- **`partition.pml` is no weaker.** With no absences, each new term reduces to the old one. All 15 older small instances hold in both versions.
  Their counts of states differed by up to 0.8%, which comes from storing states as hashes. Three were run again with whole states, and both versions gave the same counts: 184,990, 820,515 and 1,653,715.
  So hashing skipped up to 1.1% of the states, even in a small instance. Whole states took up to about twice as long, on busy cores.
- **`check.py`** keeps every older instance. Two planted bugs were renamed, and only new ones were left out of the tests.
- **`test_stranded_batches.py`** changed only its imports and a marker.
- **`backup_is_whole` was looser than it needed to be.** The old rule faulted a backup that exits with 1 for missing late reports, which the manual allows. The new one excused that beside any fault.
  But one node's fault leaves a quorum to copy from. The excuse now needs faults on two nodes, counting the previous fault, whose node may still be catching up. The clause had no forgery, and now has two.
