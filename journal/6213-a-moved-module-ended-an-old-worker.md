# A moved module ended an old worker

**Found by** an independent test of workers, run by a model (`runner-moved-module-ends-old-worker`).

**How it showed.** After a pull that renamed a module, a running worker could start no new process.

**Cause.** A kept source was served only if Python's finders still found its file on disk.

**Fix.** `Code` finds modules and namespace packages among its kept files, in the order of Python's path.

**Test.** `test_a_new_process_loads_the_modules_that_a_pull_has_moved`.
