# A preempted list kept its quick scores

An independent test of the table of draws, run by a model, found it (`rows-preempted-list-keeps-quick-scores`). The estimate was 4 standard errors high.

**Cause.** The leader lost only a call's first draw. The others stayed open until the worker told of them, and counted if the call had ended before the stop came.

**Fix.** All of a call's draws are lost together, at one age. Stopping a slow worker's draws and stopping a hung draw had the same mistake.

**Test.** `test_a_list_is_lost_whole_even_if_it_ends_before_its_stop_arrives`.
