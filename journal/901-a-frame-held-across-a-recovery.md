# A refused frame counted after a recovery

**Found by** reading [515](515-a-refused-report-counted.md). The seeded reducers showed three ways for a replica to learn of a job without its fence, and then keep a report that had been refused.

| It learned of the job | Fix |
|---|---|
| From a donor's page, as it recovered | The page's copies carry fences. |
| From an archive, once the job had closed | The result's own fence, of [900](900-a-result-fences-answered-frames.md). |
| From replicas that had both restarted, before it had their map | News of a decision names its epoch, and frames are turned away until the replica has that map. |

**Test.** `tests/reducer/test_held_frames.py`. The model's `DONATION_WITHOUT_FENCE` and `NEWS_WITHOUT_EPOCH` plant the first and the last.
