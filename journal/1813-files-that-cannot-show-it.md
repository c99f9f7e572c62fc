# Where a file cannot show it, the user says it

Three known wrong answers came from acting on something that the files did not say.

**A part closed a job that planned no rollouts.** Only a file of one epoch was refused, so two epochs of four passed. No pattern of rows shows
that there is no other file. Single rollouts now need a `rollouts_per_shard`, a printed spec, or `--whole-shards`. A token that cannot read its
job keeps the old check. Refusing there would stop every such sender, though the service itself counts short reports of jobs with a plan.

**A median was pooled as a mean.** lm-eval's samples do not say how their task aggregates. Trusting usual names such as `acc` would spare most
users an option, but a task may aggregate `acc` as it likes. So with no results file, `--metric` must ask for the mean.

**A redo missed shared shards.** A report now names all workers that scored in it. It is still charged to one only if that one ran most of it.

A row with a later attempt is sent as a stand-in for a lost draw, and `pool` treats it so too. Attempts count from 1 if no row has 0. That is a
guess, so the plan prints and stores it. `--repeats last` marks no retries, since the user has said that the later rows are the run.
