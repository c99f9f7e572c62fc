# The finer rules of the service

These are rules of 0.16 that the manual listed until [5930](5930-halving-the-reference.md). A user needs none of them to predict an answer, but whoever changes the code may.

## Replication

Each replica keeps a table of a job's reports, with a *cell* for each shard. A redo of a worker changes which report wins a cell, and a
replica may hear of the redo late. So it also keeps the reports that lost to another worker's (`protocol/reports/outranked.py`). If it holds too many that it
cannot safely drop, it leaves the job's new reports to the other replicas.

A replica that has missed a worker's redo may also take a row that the redo ends, such as a report of that worker's job token. Every replica that knows of
the redo drops such rows, whenever and however they come (`protocol/reports/ended.py`). A proposer knows every redo, so no result has one.

A seal copies no rows. It freezes the table, and a later change goes to a copy (`protocol/reports/draws/sealed.py`). A result's digest is made of the sums of
hashes that each table keeps for its blocks of rollouts. So only the replica that pools a job reads its rows before the result, and it skips their `uri`s.
A peek also runs at a replica, which is sent only the blocks that it lacks (`reducer/own_rows.py`). It keeps a large job's figures for a minute, for as long as its rows are the same.

A partition's first replica usually proposes.
Another replica takes over once the first has been silent for 0.12 s, and the protocol's other time-outs are multiples of that. Heartbeats come every 0.06 s, and
silence counts from 0.03 s after one. While the first is
down, the others share its jobs by their keys. A proposer keeps saying that it is at work, so it is never outbid for being slow. A replica
bids only while it hears a quorum, since one that is half cut off would otherwise keep outbidding the others.

The replica votes once a majority of the disks are known to be current. Failing that, it waits to hear from every disk that is not fenced, and
needs a majority that are neither new nor damaged. With fewer, it waits for an operator. If a slot's new
holder has not voted yet, the last holder's disk answers for the slot. Earlier holders keep their data until the slot has settled, for the
same purpose.

A disk that has missed an `accept-loss` may have results that the cluster has since decided again. If its reducer was given up, or has run on another disk, it neither votes nor serves. Its supervisor
sets it aside, and restores it like a backup (`node/backup/giving_back.py`). Likewise, a ledger member's log counts as empty if it has missed a `recover`.

**Fencing** lets the others recover without a reducer that stays away. After 30 s of silence, the map marks it as fenced, and it has no vote
until it has claimed its slots again. No data is copied for this. `protocol/placement/recovery.py` shows why it is safe.

The ledger fences one of its own members by removing it (`node/seating.py`, which also moves the members). A member whose log goes past that removal need not wait for
the removed one, which later returns empty, as a learner. If only the other member's log does, it catches up from that one, and hears no other meanwhile. `node/guard.py` has the rules by which a member starts.

A reducer is healthy if, in the last 10 s, it has caught up with enough replicas to make a quorum with itself. It is unhealthy until it has
caught up again after being cut off or standing still for 1 s, and while it copies a job that it never heard of. Another node's absence does
not make it unhealthy. A node's `/healthz` also needs the ledger's quorum, and waits for
repairs after damage.

Late reports are saved on a quorum, and read from one. So are the losing reports of a counted shard. Replicas compare them by content every
2.4 s, and after an absence before they are healthy again.

The other replicas serve throughout. So a slot that can vote moves only while all of the others can, or have been given up. A slot that cannot
vote needs only a quorum of them. A newcomer that is short of disk settles without the jobs that it has stayed out of since it recovered.

With zones, a partition goes from three slots to five, or back, in one step, since one of three zones would hold half of four slots. Two new slots each
recover from two others. When two slots are dropped, the other three each recover from a majority of the five as well as of the three, and the two keep
their data until most of the three are settled.

A node counts as silent only if no other node hears it, so a cut link moves nothing. Nor does a lost zone, or a slow start of many nodes
(`protocol/placement/roster.py`).

With zones, no zone holds a majority of a partition's slots or of the ledger (`protocol/placement/zones.py`). Each step of a
move keeps that rule, and reducers trade partitions until their loads are within 8%, or as even as it allows (`balance.py`). A change of nodes
mends the present layout, unless a new ring would move little more, or mending would leave a reducer with too many peers.

One node's supervisor runs the *shipper*, which writes the continuous backup (`node/backup/`). It asks a quorum of each
partition's replicas what has changed. Objects in the store never change, and merge in any order. So the choice of that node needs no consensus,
and two shippers at once do no harm. A shipper judges what is saved by the objects that the store has. It deletes a job's notes only if it had read them before it asked for the ones that replace them,
and it merges the ledger's keys into their saved copy by the rules of a restore. So no pause, wrong clock or old disk replaces a better copy.
An open job's changes go only once a saved result covers them. If any reducer restarted or moved while the job was open, or the shipper changed, it compares the two first (`node/backup/retiring.py`).
A restore decides each job in its register, so it cannot race a submit. It knows a job by its id and its nonce, since a forgotten id can be used again.

## Storage

A result that no replica can read is mended from the vote of a replica that missed the close, if the record's checksum proves that vote. The checksum is in the record's header, and again in a file beside the segment. With no checksum left,
a majority that still has the job open decides it again. Otherwise that job alone gives 503 until you restore a backup. Every reducer notes that the job exists,
and serves the others. An unproven vote stays in the log, in case a checksum turns up.

A power cut can tear the end of the log, which is dropped, since it was never confirmed. The file `wal/end` says how far the log had been
confirmed, so a last block that is lost later counts as damage. That file is not synced: after a power cut, the other replicas vouch for the end.

A result has a digest of its counted reports, so their loss is easy to see. Late reports keep arriving after that, so they need more care. A `from_job`
must get all of them or fail, and it fails with 410. `/shards/{n}` then does too, for a shard that was not counted, and a backup names the job.

**A large job's** late reports are compared in parts of 1,024 shards or rollouts, and a replica appends the rows that it lacks. A `from_job` reads them from a quorum a page at a time.
With a million reports of 16 metrics, a reducer peaks at about 0.3 GB in a repair, and 0.9 GB in a `from_job` (`python benchmarks/pauses.py late`, on two cores).
Damaged and restored late reports are copied whole.

**After damage,** a reducer does not answer for a job's late reports until a hash proves that it has the lost ones back, or it has compared them with every
other replica. A reducer that is rebuilt from it meanwhile does the same. Until then no reducer that is leaving those partitions drops its data, and `/healthz`
names any node that is needed and silent. With no such proof, it takes a majority of undamaged replicas to vouch for the job. Otherwise the answer is 410,
until you restore a backup that has the lost reports. Even the loss of all of `archive/late/` on every replica is noticed, since the
`*.witness` files in `archive/results/` say which jobs had any.

**After expiry,** which is once the job is older than `keep_reports_s`, a `from_job` gets 410 even if the job counted no report. Raising the setting does not
undo that, but restoring a backup with all of the reports does. Their digest is kept for good, in `archive/results/*.owed` and in each backup, so that a backup
with only some of them is not taken as complete. If a new report comes
after the expiry, it is in no backup, so the 410 stays. A repeat of an old one changes nothing.

## Load

A job's reports arrive long after it is accepted, when it is too late to refuse it. So each reducer measures how fast it can work, and
admits jobs freely up to that speed. While more are offered, it admits them at a lower rate, which falls further while its queues are long
or a replica is down. That rate leaves room for the jobs that it would inherit from a lost node or zone (`protocol/admission/duties.py`).
While a replica is down, 15% is kept free for the copies that its return will need. A team that has lately submitted little may go past the limit,
and so may a task of any team, by half as much. So a sweep holds up neither other teams nor its own team's other tasks.
An idle cluster takes about 250 more jobs at once, less those whose reports it has lately begun to wait for.

A job with a task is charged for its opening when it is admitted, and for its close when that comes, since its workers set the pace of both that and its rollouts.
Its submit first waits in its task's *line*, for 2 s at most (`reducer/lines.py`). A line passes on only as many at once as keep the reducers' queues short, so a sweep does not
delay other jobs. If the line is longer, a first try is refused, with a time of its own to come back.

Refusing must itself be cheap. Once a replica has refused a team's job, the reducer that asked refuses that team's
first tries of that task for 0.25 s without asking again (`protocol/admission/door.py`). While reducers lag by over 60 ms,
it goes on doing so for up to 4 s. A reducer that is refusing jobs passes submits on in rounds of 60 ms unless it lags, and slows its scrub and repairs.

A submit waits for about twelve turns of the event loop, so turns are kept short. Votes and calls are served in every turn. Reading reports and
pooling each get a bounded part of one. A turn starts up to 64 of one connection's calls, and opens one new connection, or up to 16 while the loop lags (`server/listener.py`).

A task's leader takes its turns in the background, and each is followed by a few turns of the loop with none (`reducer/background.py`). Since
it gives way to other work, admission does not count its time as load.

## The scheduler's turns

A worker of over 10 tasks *rests* from each that has no job, for up to 20 s between frames. A new job wakes it, and grants it nothing until it is heard.

A job's last draws are *hurried*: their workers tell of their ends at once. The end of its very last draw also passes the nodes with no wait for their next turn.
The scheduler takes an extra turn for that end, and for the moment when a job's last draws are overdue or their workers' silence runs out.

An internal error in scheduling restarts the task's leader. If it recurs, the leader sets jobs aside and takes them up by halves, until only the job at fault is left.
That job says so in `waiting_for`, keeps its scores, and is tried again at doubling waits of up to ten minutes. Each failed try pauses the task's other jobs for a restart. Deadlines run on meanwhile.

## A close that senders confirm

`expect` is the shards that were computed, or their count. The job closes as soon as they are in, or after 2 s. Without
`expect`, it waits 120 ms for reports in flight, or up to 0.8 s while they keep coming quickly, unless their senders confirm sooner. It also waits up to 0.8 s for a report over plain HTTP
that has reached a node, while that node makes its round trip to the sender.

A job that is under `min_coverage` stays open until it gets there, or until its deadline. It then waits those 120 ms, unless it has
all that `expect` named and the last report came alone. Rollouts with no score count
against its coverage, as do those that a report lacks of `rollouts_per_shard`. `progress.short` lists their shards for a `redo`. A late report is refused as `closed`, and kept for a job that resumes this one.

## When senders confirm

A job need not wait those 120 ms if it can learn that no report is on its way. So 5 ms after a `close`, the cluster asks every connected SDK whether it holds reports for that job. Each sends what it holds, and
answers once that is saved. The job closes when all have answered. So give each report to its reporter before you call `close`, or name it in `expect`.
A later report, or one from a process that is not connected, counts only if it arrives in those few milliseconds. An SDK connects at its first call or report, and stays connected while it has a reporter.

The job keeps its usual wait, and never a longer one, in each of these cases:

- An SDK does not answer, or a node is down or has yet to be upgraded to 0.11.
- Since the job was submitted, any job got reports over plain HTTP or from an SDK before 0.11, or a node has restarted or run short of connections.
- An SDK has begun to report in the last 2 s, or in the latter half of the job's life, since others may be about to begin too.
- An SDK has disconnected in the last 0.5 s.
- The job's reports were still coming quickly: more than 0.25% of them came since 120 ms before the `close`.
- The job has under 800 shards, so that even one or two missed reports would matter.
- The job is very large, or so many jobs close that asking would take over a fifth of the reducers' time.

## Repeated calls

**Close the connection of a try that you give up on,** as any time-out does. A node acts only while its caller waits, and only on the state that it found by then.
So if a paused node reads your try later, it does nothing. A try that a cut-off replica has already stored may still act, but a `redo` never does after a later `redo`.
Shutting down just the sending half of the connection counts as hanging up.

**Say when a try expires if a proxy may hold back a hang-up.** nginx passes one on by default. Most answers have the cluster's time in `Clippool-Clock`, in milliseconds. Send a later time as `Clippool-Expires`, and
no node begins your change from then on. Reports need none. Believe a refusal only once your other tries are answered or have expired. The SDK does this over plain HTTP. On its stream, the node asks it whether it still waits.
Without that header, a node that has stood still for over a second since your change arrived answers 503. Pauses of over half a second add up. That covers a paused node, but not a slow one, or a proxy that holds back the call itself.

**Mark your tries if another client may act between them.** A repeat is a new call, which finds the job as it is by then. With these marks, all tries count as one, whenever they arrive:

| Call | Give every try the same |
|---|---|
| `redo` | `request` |
| `close`, or a failure | `generation` |
| `ban`, `clear`, `drain`, `undrain`, `share`, `unshare`, or a change of labels, a priority, a limit or a quota | `Clippool-Nonce` header |

**Use time-outs of over 0.1 s.** To learn that you still wait, a node sends the answer's first byte before it changes anything, and waits for your machine to acknowledge it. On a reused connection that can take 40 ms.
So the node skips this check for reports, submits and marked calls that come within 0.1 s of the connection's last answer. It never skips the check for a submit within 16 minutes of any 429.

## Open shards

A job with a `task` is charged for its rollouts when it is accepted. Any other job is charged when they come, so a reducer can pass the limit.
At 1.5 times the limit, it answers `unavailable` to a job's first rollouts, to rollouts that have a `uri` or lost draws, and to whole reports with over 1 KiB of lost draws or other workers. It keeps the
memory up to twice the limit for the oldest jobs, which can then finish in turn. If a large job needs more of it, those that could finish only after that job wait earlier. The oldest may always take a million shards. Close or cancel a job to make room.
Waiting cannot help if the oldest job would not fit even alone, or if waiting jobs fill the memory because their needs were not foreseen, as when `uri`s grow longer. The oldest job's next such rollouts and reports are then refused as `invalid`. Send them without their `uri`s and lists. A job with a `task` saves its further scores without them instead.
A quarter of the limit stays open to jobs of up to 100,000 shards, however much larger ones take, and to other teams, however much one takes.

A team that uses little of this limit, or of `max_open_jobs`, may pass it by a quarter.

## Child processes

A pool may end its children without warning, so a child's call waits for the cluster's answer. That takes about 20 ms, so use `report_many` for many
reports at once. With a named spool, the call waits for the disk instead. If the answer takes over 2 s, as in an outage, or an `on_receipt`
has run for 0.1 s, the call returns, and later calls do not wait until that answer has come.

Meanwhile the child's reports are in the default spool, which all of its ancestors read. An ancestor that has made a `Client` or an
`AsyncClient` sends what the child has not saved within a second, even if the child is killed. One that has only imported `clippool` does so when it exits. A job
handle's `status`, `peek`, `explain`, `close`, `redo` and `cancel` first wait up to 2 s for children's reports.

A refusal may be raised in the child and in each ancestor. A report that the child's `close` has raised as unsent is given up by all, and stays in the spool.

| The child uses | The parent learns what became of its reports from |
|---|---|
| A reporter that it inherited, or that both open alike when the main module is imported | That reporter's `flush`, `close`, `saved` and `late`. Its `on_receipt` gets the reports that the child's has not had within 2 s, or by a `flush`. |
| Any other `Reporter` | The `close()` of a `Client` or `AsyncClient` that has the child's token or one of its URLs. Of several such clients, the one that submitted the job, or else has a handle for it, raises a refusal, and each raises unsent reports. With none, the reports are flushed at exit, and any left are logged. |

| Rarer cases | What happens |
|---|---|
| All of a child's ancestors have ended, or its parent did not import `clippool` before it started children | Each report waits for its answer, and raises `Undelivered` after the client's `timeout`. With a named spool, only a pool's worker waits, for up to 2 s, and it raises nothing. |
| A child has no spool, or cannot write to it | Each call flushes, so it raises `Undelivered` for a refusal too. The parent's `saved` and `late` leave those reports out. |
| A plain fork's parent has ended, as for a daemon | Its calls wait for up to 2 s, and raise nothing. It flushes at exit. |
| The process execs, calls `os._exit` or is killed | A living ancestor sends its unsaved reports. With none, they stay in the spool. |
| A signal's handler runs | It may report, flush and close, even if it interrupted a report. |
| A `Reporter` is dropped unclosed, as at the end of a pool's task | It goes on sending, and then frees its files and its client's connections. |
| The process exits with a `Reporter` open | The reporter is flushed. A later report, as from `atexit`, waits for its answer. |

## Whole reports and single rollouts

- A whole report of a shard wins over that shard's single rollouts, whatever their attempts. The shard is flagged `conflicting` if they
  are known to differ. A redo that makes the whole report void does the same to them.
- A redone worker's whole report of an earlier generation comes last. It gives way once all of the shard's single rollouts are in, if one with a score does not come last too. With only `max_rollouts_per_shard`, as many as it has itself will do. If they have fewer scores or do not fill the shard, it shows until the close, and then counts only if the job would otherwise miss `min_coverage`. Another redo of its worker makes it void, and leaves those rollouts. In a job with a goal it gives way at once, and a shard that is not full is wanted again.
- What came last for its worker's redo still comes last in a `from_job`.

## Inspect AI

Default ids only count the samples, so a job's `params` also have hashes of its first 128 questions, and a byte for each of up to 2,048 evenly spaced ones. So has a spec that `pool --print-spec` prints from one task's logs.
`compare` pairs by the hashes, and refuses if the bytes show that later ids have moved. To pair larger jobs after a shuffle or a dropped question, or jobs whose inputs gained much text, give the samples ids that do not count from 1, or compare their logs.

A worker loads a model, and makes the task for it, when their first job comes. That counts toward no time limit.
If the provider loads the model into the worker, as `hf`, `vllm` and any of your own do, `spec` makes the model and its options the job's affinity. The worker then holds one such model, and frees it by a new process.
A model that a server runs has none, so several run at once. If your own provider only calls a server, submit `spec | {"affinity": None}`.
A task must have the same samples for every model. Under `max_samples`, or if any of its tasks has a `time_limit`, each process runs no more samples at once than Inspect would.
`rollout_timeout_s` counts from when an epoch's sandbox is there, until its last score, with any wait for a connection or for `max_subprocesses`.
Pulling images, and making and removing all of a rollout's sandboxes, together have as long again, plus `cleanup_s`, and earn no declared score. A score stands whatever becomes of its sandbox or its log. `max_sandboxes` is unlimited by default, since `--concurrency` limits the sandboxes.

A rollout fails, and is retried, if it has no score, or if a fault left it without the job's first metric. Otherwise its scores stand.
It gets no `score_on_error` if nothing raised, as when a grader gave no verdict. Nor does it if the worker lacked a key or a package, a provider answered 401, or the evaluation ended under it, as when the log cannot be written.
A failed import is the worker's error, unless it came through code that the model may have written: a text that the task runs with `exec`, or a file that is newer than the worker's process.

With a reducer, a rollout is all of a sample's epochs. Only those that raise get `score_on_error`, and only those that are unfinished at `rollout_timeout_s` get `score_on_timeout`.
The reducer then takes them all, so `max` keeps a pass. If a function of your own wraps this one, a time-out after a pass is a lost draw. To limit one epoch, give the task a `time_limit`.

The rollouts of a job that overlap in a process share a log, of up to 1,000 epochs. With a reducer, a rollout runs its sample's epochs in turn.

## Folders and files

- **Summaries.** A run's folder often holds more than its scores. So clippool leaves out files with no scores, a lone record with no task's id beside
  files that have ids, and a file named like `summary` or `metrics` that adds no task. A crashed task's record with no score is kept, as unscored.
- **Copies.** A file whose rows are all in another file is left out, even if it has another format or fewer columns. Two runs of under 20 rows may be
  alike by chance, so they are refused unless a run's id or a time shows the copy. Files of one row each count. A file whose second half repeats its
  first is refused, or gets a note if it has only ids and scores.
- **Torn records.** If a writer was killed, its last record is left out and the rest is read. A cut Parquet file is left out whole.
  A cut in a CSV file's very last cell cannot always be seen.
- **Invalid rows.** One stops the command before anything is pooled or sent. `--skip-invalid` goes on, and lists those shards under
  `flags.invalid`. It also passes over broken lines of JSON, and unreadable files in a folder.
- **Spreadsheets.** Other separators, title lines, repeated headers and decimal commas are understood. A closing `Total` or `Average` row is left out.
  So is a row with a label like `Sum`, if it holds the sum or mean of the rows above it, or is off their scale of 0 to 1. A file with only numbers
  like `1,200` is refused, since its decimal mark is unclear.

| The rows have | Pass |
|---|---|
| Several values in a `model`, `agent` or `provider` column | `--where model=A`, `--group-by model`, or `--one-model` |
| A column such as `domain` or `variant` that sorts the rows of one id into suites or arms | `--group-by domain`, `--where variant=A`, or `--repeats rollouts` to pool them as one |
| Checkpoints of a training run, in a column such as `step` or `global_step`, or in paths such as `checkpoint-500` | `--where step=500`, `--group-by step`, one checkpoint's files, or `--one-model` |
| Two scores for one rollout, extra rows for only some tasks, or passes or files with clearly other scores | `--repeats last` if later rows replace earlier ones, or `--repeats rollouts` to count all |
| No `rollout` column, and other scores from a second `attempt`, or from a second worker on one `shard` | The same. `last` keeps all rows of the last attempt |
| Two columns for one role, such as `task_id` and `sample_id`, or a `problem_id` with several `sample_id` | `--shard-by task_id`, or `--metric score` |
| No task's id, but a column such as `question` that repeats; or one id in every row | `--column task=NAME`, or `--column task=` if each row is a task |
| Reports of several tasks under one `shard` | `--shard-by task_id` |
| A blank group below a named one for the same task, and no `rollout` column | `--repeats rollouts` for a merged cell, or `--repeats apart` if the row has no group |
| With `--split-by`, values that look alike and have unequal numbers of rows | Correct the spelling |
| One task in two groups that differ only in case, a full stop or letters' width | `--repeats apart`, or correct the spelling |
| Tasks that were tried until they passed, with no `attempt` column | `--where trial=0` for the first tries, or `--column rollout= --repeats last` for the last |
| A harness's second run of only some tasks, such as those that failed | `--where run=NAME`, or `--repeats rollouts` to count all |
| Ids that start again in each file, and end differently | `--repeats apart`, if each file has other tasks |

| Harness | Give | A task is | The metric | Notes |
|---|---|---|---|---|
| Harbor | A job's folder, its `result.json`, or trials' folders | `task_name` | Each reward | Trials that have not ended are missing. Several datasets are groups, each with its own rewards, and several jobs are runs. If one model ran with several providers or `kwargs`, each is a model, such as `m effort=high`. `result.json` alone is refused if it has cut tasks' names to the same 32 characters. |
| tau2-bench | Results files, or a run's folder | `task_id` in its domain | `reward`, which gives pass^1 | Infrastructure errors and absent trials are missing. Simulations that the run discarded are left out. Several domains are groups. |
| SWE-bench | A run's report, its instances' reports, or Pro's `eval_results.json` | An instance | `resolved` | An instance with no prediction is missing, and a note has the leaderboard's figure. Give `--shards` with the leaderboard's `results.json`, or with instances' reports alone, merged or not, since an empty or broken patch has no report. Two lists from the leaderboard pair by the instances that either resolved. |
| NeMo Gym | The rollouts, or their folder with its failures and inputs | `_ng_task_index` | `reward` | Failed, masked and absent rollouts are missing. Files with one stem, as `a.jsonl` and `a_failures.jsonl`, are one run. Several agents are groups. A table of the rows that has kept `mask_sample` is read alike. |
| promptfoo | Its JSON or JSON Lines output | A test, with its `--repeat`s as rollouts | `score`, and `success` for the pass rate | Choose among prompts and providers with `--where promptIdx=0` or `--group-by provider`. |

The easy way is to let `pool --print-spec` write the job's spec, as in the first example. That job gives the same figures as `pool`. Its spec names the
shards, stores the plan and each shard's size in `params`, and has a `min_coverage` that the files meet. `report` then needs no options, and refuses another lm-eval filter than the plan's.
For a shard that several workers ran, the job learns who ran each rollout, so it compares those workers as `pool` does.
Such a shard goes as single rollouts if the job has that `rollouts_per_shard` and `shard_names`.

## Shard functions

A saved rollout runs again only as a replay, to reach the later ones, and a replayed score never counts. If a list fills a shard that has
some saved scores, a random sample of it is taken, since a list may be in the order of finishing. If a generator lags in a job's last wave,
another worker replays its shard, and takes over the rollouts that it has not begun. A job may have workers of every form.

## Time left

A running job's page, `clippool status` and `clippool peek` give the time until its last shard. For a job with a goal, they also give the time until its next look.
For a job on workers, that is the work that goes before its last rollout, over the slots that its limits and its team's share allow, and then the wait for its stragglers.
For any other job, it goes by each group's pace over its latest reports. Neither foresees jobs or workers that are yet to come.

The time is unknown, and `outlook_text` says why, if the job has no worker, is held, or has nothing left that could close it before its deadline. It is also unknown while few rollouts have ended,
and when stragglers could well double it. So a job with a heavy tail often gets no time, unless it has a `rollout_timeout_s` or may give up overdue draws. A time that it does get can still be far too short.
A job also gets none while its groups wait for different workers, or its time depends on when workers load its `affinity`.
