# In a surge, a submit that its own copy had overtaken got 503

**Found by** a model, reading the errors of `simulate surge --times 5 --kill`.

**How it showed.** While queues were long after a kill or a return, the SDK sent a submit to a second node. That copy got 429, which fenced the id,
and the first then got 503 "refused meanwhile". About a quarter of the failed tries had such an answer.

**Fix.** If no replica can have taken the fenced submit, and jobs are being refused, it is refused like any other.

**Test:** `tests/reducer/test_fenced_in_a_surge.py`. The long queues themselves are [open](864-open-bugs-of-bounds.md).
