# A stalled reducer asked a dead witness

**Problem.** In `tests/reducer/test_copies_in_a_surge.py`, with the third node returning, one refusal took 1.14 s against a limit of 0.9 s. Nine of 40 other seeds failed too, at up to 3 s.

**Cause.** In nine of the ten failures, a reducer stalls for about 0.2 s, and then sends its only witness read to the dead node.
Its sound peer has timed it out meanwhile, and says so in its heartbeats. So for a moment neither peer is live, and `Witnesses.ask_beside` chose between them by their order. In the tenth, the sound peer had stalled, with the same effect.
The dead node returns before that read times out. It is then live, so its silence is taken for a queue, and the stall's own lag has stretched the wait.

The flaw is older than the failure. That code is the same at `172ea476`, where the test's own seed passed and two of the 40 failed. We did not find which change made it more frequent.

| Seeds that fail | Of 2 to 41 | Of 42 to 161 |
|---|---|---|
| `172ea476` | 2 | not run |
| Before the fix | 9 | 19 |
| A: ask all witnesses when too few seem able | 0 | 0 |
| B: give up the calls to a peer whose heartbeat names a new run | 0 | 0 |
| Both | 0 | 0 |

**Chosen: A.** It also helps if the dead node stays away, where a refusal waited out a time-out: 0.52 s in all for a stall of 0.22 s. A new test stages that, and allows 0.34 s.
With three replicas it costs one more read, and only while no witness seems able.

B was two lines at the end of `Peers._on_heartbeat`. It would gain only on the seeded network, since over TCP a returning peer's new connection already ends the calls on its old one (`TcpNetwork.add_link`).
For the same reason, a real cluster should have met only the shorter wait, and only beside a node that died silently. No real cluster was measured.

```python
if last and last.run_id not in (0, heartbeat.run_id):
    self._give_up(lambda asked, _: asked == sender)
```
