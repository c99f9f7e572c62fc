# Brief pauses were no standstill

A model that read the fix of [4052](4052-a-try-with-no-expiry.md) suspected this, and `calls-brief-pauses-evade-standstill` showed it.

**How it showed.** A node ran for a few ms after each 0.8 s. Of eight changes with no `Clippool-Expires`, two acted 5 and 6.5 s after they had arrived.

**Cause.** Only one gap of over a second counted.

**Fix.** Gaps of over half a second add up. None of eight then acted.

**What is left.** Shorter gaps are load, and counting them would refuse every such change on a busy node. So a slow node can still act late behind a proxy that holds back the hang-up. It sees the same bytes whether or not its caller still waits.

**Test.** `tests/reducer/test_busy_time.py`.
