# What a test of the lines to ancestors found

**Found by** an independent test of [1001](1001-a-line-for-every-child.md), run by a model. The scripts' names begin with `clients2-`.

| Script | Cause | Fix |
|---|---|---|
| `fork-hook-deadlocks`, `fork-hook-swallows-signal` | 1001 loaded the client in a fork's hook, under other libraries' locks | It loads when a `Process` is made |
| `async-close-skips-children` | Since 1001, only a blocking handle waited for children's reports | An async `close` waits too |
| `close-leaves-children-to-other-client` | `close` left a reused pool's reports to an older client, which may never close | Every `close` covers them |
| `spool-follows-chdir` | A child resolved a relative spool anew | It is resolved once |

Their tests are in `tests/client/test_lineage.py`.

Its other finds are in [1010](1010-abrupt-ends.md) and [1011](1011-a-parent-held-too-much.md).
