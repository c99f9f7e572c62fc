# One team's refusals slowed every team

An independent test of the operator's tools, run by a model, found it (`admin-one-teams-refusals-choke-shared-limit`). Ten jobs that always raised `RetryLater` took another team from 64 rollouts a second to 0.1.

**Cause.** A limit's keeper learnt one rate from everyone's refusals. The refused jobs got their share of each lower rate, so each cut led to another.

**Fix.** The leader learns a rate for each team and set of limits, and the keeper only keeps the declared one. The learnt rate is one more row among a job's limits, so it needed no new message.
Within a team, a job that is refused every time does not count while another is served.

A rate for each job was rejected on paper. A sweep of a thousand small jobs would each have to be refused before any slowed down.

One more fault showed on the way. Two refusals among a round's first starts paused it, and the pause was then taken for the service's rate: 25 a second for 100, with 3% refused. A pause now needs a clear excess.

**Cost.** Each team and task learns a service's rate by itself, so several are refused more often than one. While nodes of 0.16 remain, a leader of 0.16 whose keeper is newer learns no rate.

**Test.** `test_the_refusals_of_ten_jobs_do_not_slow_one_that_is_served`.
