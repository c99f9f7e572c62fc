# Lots, and the cost of judging a wave

**Problem.** In the first full lab, on nine nodes, the matcher filled its core while hosts used 0.6 each. Its profile was flat: hosts' offers 22%, decoding and turns 15%, garbage 10% and requests 9%.
In the second, on slower machines, its inbox grew without bound, and 61% of its time was in `Fleet.is_wave`.

**Waves.** Every job asks what became of each silent worker, and each answer walked all the silent workers. A matcher that lags sees more of them, and lags more. With many silent, their times are now
sorted and kept for up to half a second.

**Requests.** Each cost the matcher a request, a grant, two offers and an answer.

| Option | Outcome |
|---|---|
| Workers ask less often | Not built. Slots would stand idle |
| A matcher for each part of the fleet | Not built. Waves, limits and tests of workers need the whole fleet ([2090](2090-homes-hosts-and-a-matcher.md)) |
| **The matcher lends homes lots of slots, in its usual order** | Chosen, from 1,000 workers on |

With scripted hosts and homes and no network, 20,000 starts a second took 0.35, 0.27 and 0.20 of a core with lots. Side by side, on busy cores, they took 0.53, 0.40 and 0.33 without.
That is a third less, so a matcher that filled its core will probably still need over half of one.

A real lab at scale 0.005 with lots forced on filled 6,089 slots from them, lost a zone, and passed its audit in 24 of 24 jobs. It took 1.54 times the ideal, against 1.42 without lots, but it also redid 700 draws for a conviction
that the other run lacked. In that other run, of about a minute, a half-broken worker among 25 was never convicted, and left a bias of 0.3 standard errors.

**Not done.** Neither change has been measured here on a fleet of 1,000 real workers, and the first was not timed at all. Idle workers still poll. A worker whose cross-check has gone in its favour so far can get lots, which slows that check.
[Entry 2800](2800-a-matcher-that-is-behind.md) replaced this design.
