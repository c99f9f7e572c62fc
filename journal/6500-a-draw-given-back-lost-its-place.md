# A draw that a process gave back lost its place

**Found by** CI, where `test_each_switch_has_new_processes_and_draws_keep_their_order[2]` failed now and then.

**How it showed.** A worker of two processes ran a rollout of one affinity after those of the next, which cost two more loads.

**Cause.** A worker takes grants back from a crowded process for an idle one. `Crew._take_back` put them at the end of the queue, behind the draws that waited for a switch.

**Fix.** `Switching` reads the queue in the order of the grants.

**Test.** `tests/worker/parts/test_switching.py::test_a_draw_that_a_process_gives_back_keeps_its_place_before_the_next_affinity` runs in virtual time, so it does not depend on chance.
