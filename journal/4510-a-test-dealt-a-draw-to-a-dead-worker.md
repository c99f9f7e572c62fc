# A test submitted its job just after it had killed a worker

**Found** by a run of `test_the_draws_that_may_have_been_running_are_unknown` on busy cores.

**How it showed.** The result had 7 unknown draws, and the test expects 6.

**Cause.** The stored reports showed a `crashed` draw of the worker that the test had killed a moment before the submit. The cluster had not yet heard of that, dealt it a draw, and rightly listed it.

**Fix.** That worker runs another task. The assertions are unchanged.
