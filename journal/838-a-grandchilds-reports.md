# A grandchild's reports are lost if its parent ends without flushing

**Fixed in [1000](1000-a-child-tells-every-ancestor.md). Found by** an independent test of forks and pools, run by a model.

**How it shows.** A forked process ran a pool, and ended with `os._exit`. 97 of 200 reports were lost.

**Cause.** A process tells its own parent of a child's report only when it takes that over, up to 0.5 s later.
