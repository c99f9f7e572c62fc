# The SDK of 0.9 could not list a doubted worker

A model that read 0.12's upgrade code found this.

**How it showed.** `Client.workers()` of 0.9 could not decode the standing `doubted`, and so gave no list.

**Fix.** A node already gives that SDK the nearest cause of a doubt that it knows. It now gives it `suspect` too. As with causes, a node cannot recognise that SDK over plain HTTP.

**Test.** `tests/migration/test_older_sdk.py`. The real 0.9 also listed a real cluster's doubted workers, in one run.
