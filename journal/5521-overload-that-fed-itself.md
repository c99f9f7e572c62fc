# Overload that fed itself

All figures are from `benchmarks/peak_rate`, with three nodes of one reducer on four cores of a busy machine. Each is one run.

## Too many rollouts was never the problem

A leader grants only what it can handle. With 1,500 workers that offered 120,000, 270,000 and 675,000 rollouts a second, it carried 109,000, 108,000 and 106,000.

## Too many frames was

Frames come by the clock, and each costs an age for every running draw. So 5,000 workers with rollouts of 20 s need 0.46 of a core, whatever is granted.
We gave every node a quarter of a core, which is about twice its capacity. The leader fell ever further behind, its grants fell with the square of its lag, and the fleet ran dry.

| Each row adds to the one above | Slots that were busy after 30 s or more |
|---|---|
| As it was | 3% |
| Beats stretch up to four times, and a write is repeated only after four usual saves | 11 to 18%, but about 60% in a run of 22 s |
| The leader hears nothing while its writer holds more than a batch | 43 to 50%, and 63 to 76% |
| The same, once a quarter of a batch waits behind one that is on its way | 58 to 75% |

All slots were busy 1.0 s after the fault's end, where that had taken 5.6 s.

**A wrong guess** was that fewer frames would be enough. With longer beats, one turn's rows passed the size of a batch. A batch that is cut holds its ages back, and the next one sorted all that waited.
That took a quarter of the leader's time, so still more waited. Jobs that have failed to save do not count toward the new limit, so they hold up no other.

| Other option | Why not |
|---|---|
| Drop frames | Each gap begins a new session, which costs more |
| Send replicas fewer ages | Scores would outrun ages, which biases the correction for lost draws |
| Always a longer beat | It dates deaths less well. See [5520](5520-a-load-that-is-cheaper-than-the-nodes.md) |

Beats stretch only after 2 s of lag, and only in a fleet of 1,000 or more. While they do, a wave may pass for single deaths, which errs toward a wider interval.
With a tenth of a core, that fleet saved nothing at all before these changes. That case was not run again.

## Handshakes were made in vain

20,000 workers that called at once over TLS never got through. On a host that prefers P-384, a handshake costs a node about 5 ms. That choice is the host's, and we leave it.
The queue grew until its oldest caller was about to give up, and that one was served. It was reproduced with 3,000 workers and one core for all three nodes.

| Each row adds to the one above | Slots that were busy after 35 s |
|---|---|
| As it was | 39% |
| The newest caller goes first once the queue is long | 42% |
| 16 accepts in a turn, and a look for a hang-up before each handshake | 59%. In a second run, some seconds had every handshake in vain |
| 128 accepts, and a turn's share of handshakes follows their measured time | 100% after 30 s, with none in vain |

The first change alone did nothing, since the crowd was waiting in the kernel's queue. And a turn allowed handshakes by its own length at a supposed 2 ms each, so slow ones made it longer still.
Resumed sessions were not tried, since they still exchange keys on that curve.

## A restart held results for half a minute

After all nodes restarted under 5,000 new workers, results came up to 29 s late, long after the fleet was busy again. We suspected the lease of forgotten ages.
But the new leader was holding every ended job for lack of evidence: it had restored 9,953 of its predecessor's 504,000 units, and the draws that it took over added none. It held 222 jobs 40 s after it began.
The table is now also stored whenever it has grown by a quarter. In the same run the new leader then restored 325,000 units, and held no job. The machine was too busy to time that run.

## A wrong measure

"Starts are back at 90%" misleads once a fleet has run dry: all its slots fill at once, and then nothing starts until the shortest rollouts end. The benchmark also prints the busy slots.
Its first slow disk held up only `fsync`, and so missed the log, which syncs as it writes.
