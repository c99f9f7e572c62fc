# The lab's twin at full scale

**Question.** Do nine nodes take 20,000 single rollouts a second from 5,000 SDK reporters, through a lost zone, with right results and a p99 of 0.25 s? The cluster alone needs 36 cores, and this has never been run.
