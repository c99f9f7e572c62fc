# One fact for "every node is upgraded"

## The problem

The upgrade from 0.4 has to roll, and 0.5 changes messages and log records. Protocol code needs to know when it may use the new
forms. Release 0.4 had `known_format`: the least format among the planned reducers' last claims. That was enough to hold back a
spec, but not a message, for two reasons found by reading it:

- It could fall. A node that was rolled back claimed its slots again, beside logs and jobs that it could not read. Unknown fields
  of a spec are ignored, so it would have pooled such a job by the wrong rule.
- A draining node is not planned for, yet holds slots.

## Options

| Option | For | Against |
|---|---|---|
| Each peer's format in its heartbeat | No change to the ledger | Says nothing of logs, or of a peer that restarts as 0.4 between two beats |
| An operator's `finalize` command | Rollback stays open for as long as they like | A step to forget, and until then the defaults are the old ones |
| The map records the format, and never lowers it | One integer, which every replica already has | No rollback after the last node |

## The choice

The third. Every change of the map goes through `_next`, which takes the least format of all reducers that are planned for, hold
a slot or are leaving one, less those given up. So the claim of the last old reducer raises it, and so does its removal.

Nothing in 0.4 was written to refuse a later cluster, but it does refuse a map whose first byte is not 1. The byte is now the
format less one. A 0.4 reducer then cannot claim, and says that it waits for the ledger. It still listens, and can pass calls on,
so the old forms must stay readable.

The trial `nodes_roll_back` went with this, and `--upgrade and-back` turns round before the last node.

## How it is checked

`tests/migration/test_rolling.py` builds 0.4.0 from the Git history (an archive of `src`, and one call of the C compiler, so no
network). That release's SDK runs seven kinds of job, and its workers a task, through five restarts, one of them a rollback after
a kill. No call may raise, and no reducer may end. It takes about 40 s.

The tests with the real 0.3 were always skipped, since they wanted an installed copy. Built the same way, they first failed on
`hpack`, which 0.3 used and 0.4 dropped. It is now a dependency of the tests.
