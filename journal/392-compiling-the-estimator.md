# Compiling the estimator gains nothing

## The problem

Pooling is the largest step of a close: 2 ms of a burst's 7 to 8 for each job, and a fifth of a busy reducer's samples. [Entry 221](221-a-cheaper-bound-and-quicker-pooling.md)
left a native kernel as the next step. That would write the logic twice, so we first tried compiling the same source.

## What we measured

`pool_counted` on 30 jobs of the `burst` and `tenfold` loads, the least of 25 passes, in thread CPU time on a shared host. The two builds took turns, and gave the same bytes.

| µs a job | Python | The same modules through Cython, with no added types |
|---|---|---|
| `burst` | 955, 1,043, 1,184 | 1,193, 1,283, 1,263 |
| `tenfold` | 2,150, 1,639, 1,567 | 1,660, 1,060, 1,593 |

The host's noise is larger than any difference. In a profile no function has over 5% of its own, and the time is in some hundreds of calls into numpy.
Compiling removes only the bytecode between those calls.

## The choice

Nothing changed. Going much under 1 ms needs passes over the reports that are fused in C, which is the estimator written a second time, with the light client still needing the first.

Our interpreter was built without profile-guided optimization, as pyenv builds it by default. So every figure in these entries is from a slower Python than Debian's.
