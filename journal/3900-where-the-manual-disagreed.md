# Where the manual disagreed

A model that wrote none of the code listed 49 places where 0.12's pages disagreed with each other or with the brief. Another read each against today's pages, and some against the code. No case was run.
Where the stronger promise is not kept, its words stay, and the item is a bug or a design choice below.

| Item | Subject | Outcome |
|---|---|---|
| D1, UX8 | A result changes after `accept-loss` | Settled. The runbook says that this takes more bad disks than the promises assume |
| D2 | A restore cancels a job that closed after the backup | Design choice. Every disk that had the result is gone, and the id gets no other estimate |
| D3 | A deleted id always answers 410 | Design choice. A cut-off node serves a plain result, so that results outlast an outage. An older backup cannot know of the deletion |
| D4 | A reboot goes on after a minute | **Open bug.** Under overload the fence and the ledger take 75 s |
| D5 | No partition moves when a zone is lost | Design choice. A zone of one node looks like one dead node, which should be replaced |
| D6 | A scheduler moves in about 2 s | Design choice. A busy one gets 5 s, since a move is costly |
| D7 | When a slow disk stops voting | Settled. The runbook says that it does once a write hangs for 5 s |
| D8 | An accepted job closes | Design choice. If pooling fails, the job keeps its reports and is tried again. Each such failure is a bug of its own |
| D9 | 429 or 503 under overload | Design choice. A 429 says that there is no job, which a node cannot say without reading the call |
| D10 | Results in an outage | Design choice. A lone node cannot know that a token is still good |
| D11 | How long a revoked token works | Settled. "Only" now follows the 10 s that both pages gave |
| D12 | Tokens that reach other teams' jobs | Settled. The page says that only an operator grants that |
| D13 | Who manages a job with no owner | Settled. The unnamed `submit` token or an admin |
| D14 | What wall clocks do | Settled. The list has job tokens and certificates |
| D15 | A removed node is let in | Fixed earlier. It is refused at once |
| D16 | What health needs | Settled. The page on replication names the ledger and repairs |
| D17 | etcd during a held upgrade | Settled. The guide has the changelog's step |
| D18 | A resent report counts as saved | **Open bug.** Past a closed job's limit on late reports, a resend is refused as `invalid` before any replica compares it. Nothing is lost |
| D19, UX17 | Where latency starts | Open, until the README says that it starts at the end of the map phase. No page or journal entry was found to give its median of 30 ms |
| D20 | Every read is identical | Design choice, as in D1 to D3. A 503 is no other answer |
| D21, UX24 | Too little coverage is "incomplete" | Design choice. A goal asks to stop early, a stand-in widens the interval, downtime gives workers no time, and `pool` has no deadline |
| D22, UX9, UX23 | The bound may be the whole range, or `None` | Design choice. No smaller bound is true if scores are believed, reports are under three, or the job stopped. That it reaches 205 standard errors with lost draws is **open** |
| D23 | Accepted jobs are never lost | Design choice. That needs a disk or a backup that has the job |
| D24, UX22 | The answer within 3 s | Design choice for a job that nobody closes, and for a cross-check: closing sooner biases a result for good. Single rollouts' miss is a **known issue** |
| D25, UX21 | Slow workers do not stall a result | Design choice for a list, or one long draw: it looks like a slow outcome. A new fleet's delay is a **known issue** |
| UX1 | Each score is saved as it comes | **Open bug.** A job that waits for a cross-check leaves its last scores with their workers. Whole shards are a design choice, for lists and very large jobs |
| UX2 | Three runs or four | Settled. Three by default, 2 and 4 s apart, and an outage uses up none |
| UX3 | The five rules under every policy | Settled for `seeded`, where every draw has the first one's scores. Design choice: a slow worker gets counted work that delays nothing, and `none` stops no draw |
| UX4 | A cut-off worker under `parity` | Settled. It ends its shards, and gets no new ones |
| UX5 | A stretch of 1.18 under a floor of 1.27 | Settled. The baselines differ, and both pages say so |
| UX6 | A ban in a job with no task | Design choice. No scheduler could rerun those shards, so the page now says to `redo` |
| UX7 | "Final" and "incomplete" | Settled for a job whose scores were all cut. A stopped job is as in D21 |
| UX10 | 95%, or less | **Open.** 5.8% of 1,000 is within chance of 5%, and the gates allow for such chance. The 91.2% for shared shards and the 90% of `interval_these_tasks` were not measured again |
| UX11 | Absurd scores under `own_scores` | Settled. No report is absurd under `own_scores`, and the page says so |
| UX12 | Files that could mean two things | Design choice. Asking whenever ids are absent would refuse ordinary files |
| UX13 | Harnesses need no options | Design choice. Each option supplies what the file lacks, or chooses among its models or metrics |
| UX14 | The weights of an lm-eval group | **Open bug.** On workers, `ShardFunction.spec` ignores a group whose tasks weigh alike, so its estimate differs from that of the harness's files |
| UX15 | What `inspect.run` saves and reruns | Design choice. A reduced score needs every epoch, very large jobs save whole shards, and a rerun is no fair replacement for a failure |
| UX16 | The causes of a lost draw | Settled. The guide has `slow_worker` |
| UX18 | Inverse-variance weights | Design choice. A precision that comes from the scores goes with their mean, so it is used only where it helps |
| UX19 | The median absolute deviation | Design choice. A fence that tight cuts honest hard tasks, and a team's own scores hold no lies |
| UX20 | Coding across workers | Design choice. Scores are replicated as they come, and a draw that never ended cannot be decoded |
