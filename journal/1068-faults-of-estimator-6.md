# Faults that estimator 6 brought

Found by an independent test of the changes to the estimator, run by a model. Only the last was in a release. The tests are at the end of
`tests/pooling/test_measured.py`, and `a_small_job_of_costs_in_groups_of_three` in `test_hard_cases.py`.

| Script | Cause | Fix |
|---|---|---|
| `numbers3-sharp-liars-vouch-for-each-other` | Liars at 1e9 whose scores nearly agreed were each other's witnesses | A round precision is no witness and is not borne out, and the witnesses' precisions must differ |
| `numbers3-one-liar-makes-group-quiet` | One worker's three claims were most of a group | It takes three workers, or nine tenths of the group |
| `numbers3-one-odd-precision-widens-interval` | Only two digits made a precision round | So does a power of two, and for a job's only such report, four digits |
| `numbers3-honest-pile-widens-interval` | Ratings pile up at an end | Only shards of several rollouts make a doubtful pile. Honest ones that meet a limit still do |
| `numbers3-small-groups-hide-skew` | Groups of three take the skew into their means | The job's skew is then also read across groups |

**Open: `numbers3-one-blank-report-widens-interval`.** One report with an *n* of 30,000 among 20s, and no score for a metric, widens that metric's interval.
It no longer makes every missing shard as large (`tests/pooling/test_figures.py`), but its own rollouts keep their room.
The same report comes from an honest large shard whose judge timed out, and ignoring it gave [false verdicts](1060-unscored-large-shards.md). With a score, it widens
the interval as much. `rollouts_per_shard` settles it. It has a test in `tests/known_issues/test_numbers.py`.

Liars that forge both their scores' scatter and their precisions send what time-outs send, and count as they would with no claim.
