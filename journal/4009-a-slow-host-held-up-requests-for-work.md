# A slow host held up requests for work

**Found** by a model that read the code, and listed as a known issue of 0.14.

**How it showed.** Beside a job whose host had 1.8 s of lag, another job took about twice as long in virtual time.

**Cause.** A request for work is answered once each host that it was granted to has answered, or 1.5 s have passed. The matcher kept granting to a host whose grants all lapsed. The worker's denials of those assignments then held up its calls as well.

**Fix.** The matcher times each grant. A host that lets one lapse gets only grants of no slots, for which no worker waits, until it answers one in time. One that takes over 0.4 s lets the same owner's equally urgent jobs go first, so that a worker waits for it a tenth of the time. No call waits for a denial.

**Left.** Another owner's jobs, and less urgent ones, still wait for a host that takes 0.4 to 1.5 s. Passing it would give its owner less than a fair share. We also designed requests that go in pieces, and did not build them: they would multiply a slow matcher's load by up to eight, just when it is overloaded.

**Test.** `tests/scheduler/test_slow_host.py`.
