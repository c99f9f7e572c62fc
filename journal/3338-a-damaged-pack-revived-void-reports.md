# A damaged pack revived void reports

Found by an independent test of the operator's tools, run by a model, with `operator-damaged-pack-revives-void-reports`.

**How it showed.** After one bad sector in a pack that held redos, the resumed jobs ended final on the broken worker's scores.

**Cause.** A redo was stored only in that pack, and damage to one length cost the whole pack.

**Fix.** Redos have a second copy in packs of their own. A reader finds the sound pieces behind a damaged length. If later pieces show that a redo is lost all the same, as in an older series, the job's earlier reports are left out and the job is named. `resume` then refuses it if it has a task. A redo whose every copy is lost, with no later piece, leaves no trace, and `restore` can name only the objects.

**Test.** `tests/backup/test_writers.py`, `test_no_loss_of_packs_revives_a_void_report` and the next.
