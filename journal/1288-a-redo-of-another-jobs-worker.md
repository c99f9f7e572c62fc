# A redo of another job's worker answered 200

**Found by** a model's reading of [907](907-a-redo-of-a-mistyped-worker.md).

**How it showed.** A name that the job had never heard from got 200 or 422, depending on the other jobs of its replicas. With 200 it voided nothing, and undid a `close`.

**Cause.** A replica looked the name up among those of all its jobs. The manual promises 422, which is also the safer answer: a mistyped `w17` is likely to be some other job's `w71`.

**Fix** (`protocol/tables.py`). It looks at the job's own reports, at those that a redo voided, and at the workers whose reports met a rival.

A replica that had some of the job from a checkpoint or a peer still went by all its names, until [1522](1522-a-copied-job-knew-every-worker.md).

**Cost.** Another worker's equal copy of a report is now merged as any rival is, and no longer dropped in `_place.c`. Without that, its worker could not be redone.

**Test:** `tests/reducer/test_redone_workers.py`.
