# What an independent test found in the new readers

**Method.** New public files were pooled, and compared with the harness's own figure or with a mean worked out apart from the readers: 184 Harbor jobs (164 of one
trial, the rest of up to 89), each as a folder and as its `result.json`, 190 tau2-bench files, 26 SWE-bench reports, and a few each of Terminal-Bench, NeMo Gym and promptfoo.
None gave a wrong figure. Made-up folders then combined such files as a team would, and these were misread with no error:

| Input | Gave | Now |
|---|---|---|
| Harbor's `result.json` alone, with tasks that share their first 32 characters | 0.8 for 0.2, since 16 tasks weighed as one | Refused, if such a name has more trials than another. An unfinished trial takes its task from its config |
| SWE-bench's reports of instances, with no report of the run | 0.8 for 0.4: an empty or broken patch has no report | Needs `--shards`, and the rest are missing |
| A harness's second run of only the failed tasks | 0.625 for 0.25 | Refused. Harbor's jobs are now runs, and runs with clearly other scores are refused, as in a table |
| Tasks tried until they pass, with no `attempt` column | 0.48 for 0.3 | Refused |
| Parquet partitioned by model or suite | Two models pooled, or two suites' ids merged | The folders' names are columns |
| A CSV export beside its JSON Lines, with fewer columns or nested cells as text | Each rollout twice | Left out, if the shared flat columns agree |
| promptfoo's JSON beside its JSON Lines | Each rollout twice | Matched by the results' ids |
| A file joined to its own copy | Each rollout twice | Refused. With only ids and scores it gets a note, since two runs may then agree |

**Options.** SWE-bench's predictions could have supplied the absent instances. But one with a patch and no report may have failed or not yet have run, so that would be a new guess.
tau2-bench's `llm_args` could have told two settings of a model apart. They also hold addresses that differ between sound runs, so the scores decide instead, and a note says that two runs were pooled.

**A wrong guess.** The first check for tries that stop at a pass needed only uneven sizes. It refused two sound files: one with a row for each lost draw, and one of two epochs
whose second always passed. It now looks only at scored rows, and needs some tasks that stopped after one.
