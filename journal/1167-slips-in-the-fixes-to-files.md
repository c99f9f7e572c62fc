# Slips in the fixes to reading files

**Found by** an independent test of those fixes, run by a model. None was released.

| Script | Cause | Fix |
|---|---|---|
| `files3-early-stop-max-reads-zero`: 0 for 0.75 | [1159](1159-a-reducer-hid-failed-epochs.md) took an epoch that early stopping skipped for one that failed | In a finished run, only an entry with no score has failed |
| `files3-run-columns-taken-for-arms` | [1151](1151-arms-with-a-rollout-id.md) went by a heading's last word, so `run_dir` named arms | Any word counts, unless the last is one like `type`. Beside a rollout's id, so does a machine or a file |
| `files3-trial-runs-block-folder` | [1154](1154-unlike-parts-were-mixed.md) held two trial runs against each other, though a later run replaced both | A run that will be replaced is held only against those that share its samples |
| `files3-many-logs-quadratic` | It also worked out both set-ups anew for every pair of logs | Each is worked out once |
| `files3-where-drops-the-specs-where`: 0.50 for 0.75 | In [1158](1158-a-spec-forgot-its-filter.md), any `--where` replaced the spec's | It replaces only a condition on its own column |
| `files3-part-refused-for-shared-cluster` | [1157](1157-a-passage-in-two-groups.md) judged a part by its own share | A part takes its job's shards |

Their tests are in `tests/formats/test_same_run.py`, `test_parts.py` and `test_unlike_rows.py`. The fourth is a matter of time, and has only its script.
