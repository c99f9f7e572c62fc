# A user's trial of ranks, gates and figures

**Problem.** These features had only their authors' tests. Someone else tried them from the manual, on three nodes, with named teams, single rollouts, two metrics and groups.

**What held.** With six models on four benchmarks, the SDK, HTTP, the command, one CSV file and the dashboard all found the two planted leaders, and called the two ties unproven.
The dashboard was looked at in Chromium, 1,200 and 360 pixels wide. It kept the focus as a job arrived among 3,000, warned of a later ban, and foretold a missed deadline, as `status` did.
pass@5, pass^3, a ratio and two quantiles equalled numpy's and scipy's, a paired interval was 1.5% wider than `ttest_rel`'s, and the means of six logs were Inspect's own.
Seven answers were the same, field for field, after a node's loss, from a wiped node, and after a restore into a new cluster. Sharing, unsharing and deletion held on every route tried.

**What did not.**

| Found | Now |
|---|---|
| `compare`, `rank` and the gate ignored a ban that came after the close. A gate passed on the word of a worker whom the job's page warned of. | Banned and convicted workers are doubted. A goal's stored verdict stands only if it holds that reading too. |
| After the redo that the dashboard advises, `rank --label` set the job against its own copy: "no clear best, since any of 2 may be". | A copy with the same labels takes its source's place. |
| A ranking by label left out a rival that was still running, and said nothing. | The SDK, the command and the page warn. |
| `compare logs/ --split-by model --fail-if-worse` took the first model for the baseline. Inspect's logs of one second come in any order: we got c, b, a. | The gate needs `--baseline`. |

**Left as it is.** A node whose cores are all busy gave no ranking in 30 s, since it works only on idle ones. Two jobs of 240,000 single rollouts with links pass its 64 MiB, and the page says to use the command.

## Figures

`python -m benchmarks.questions 400 400 910000`, on seeds that had not been used, before these changes and that of entry 2941.

| | Plain | Groups | Missing | Liars | Lost | Shared |
|---|---|---|---|---|---|---|
| The least coverage of 12 figures and differences | 94.0% | 93.8% | 95.8% | 96.0% | 96.5% | 98.5% |
| A false win among 20 equal models | 2.5% | 4.8% | 1.0% | 1.8% | | |
| A run planned for 80% shows its gain | 74.5% | 76.5% | | | | |

Plans are a little short. Another 300 gave 80.0%, and there `compare`'s margin averaged 2.01 standard errors, where the plan takes 1.96.
Four new kinds of sweep had false wins in 0.5% (one rollout of 60 tasks), 0.25% (rare passes), 0% (heavy-tailed costs) and 2.75% (models with strengths of their own) of 400.
