# Specs that outlive a release

## The problem

One type was the API's, the peers' and the stored spec, and it refused unknown fields. A node with one more field made
the other two crash in a loop, and an SDK of 0.3.0 refuses such a spec in an answer too. Eight fields had to be added.

## Options

| Option | Old nodes | Old SDKs | Cost |
|---|---|---|---|
| Always write every field | crash | cannot read any job | none |
| Strip new fields for old readers | need a second encoder | a result's bytes would depend on the reader | breaks promise 2 |
| Write a new field only when it is used, and refuse it until every node knows it | work | work, but for jobs that use one | the defaults are not shown |

We chose the last. `SpecRequest` refuses unknown fields, `Spec` ignores them, and `StoredSpec` keeps the bytes as they came.

## What surprised us

- `assignment` defaults to `"random"` for a job with a task. Filling that in, as `redundancy` is, would have put a new field
  in every such job. It is stored only when it differs, and a property gives its value.
- The default of `close` changed, so "the same spec again" depends on the release that accepted the job. We first meant to let
  a silent spec match `"auto"` always. Then a team could believe a job was manual when it was not. The job records its format.
- Our first gate asked whether every node knew the spec's format, and a node that had never been heard from knew none. Plain
  submits crashed just after a restart. The seeded simulation found it on its first run, after we had pushed.
- Our first test of a repeated `from_job` submit passed on 0.3.0: 30,000 reports are copied in one message. With 250,000 it fails there.

## The rolling upgrade

From `2ec590d` to `62b7f8c`, one node at a time, under four 0.3.0 clients that ran 200-shard jobs throughout: 2,143 jobs, no
error and no restart, and every body was the same bytes on all three nodes afterwards. A job left half reported finished, and
its spec was the same job on each upgraded node. A spec with `groups` got 503 until the third node was upgraded. One run.

`62b7f8c` is before the partitioned core, whose upgrade stops all nodes.
