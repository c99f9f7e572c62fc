# A missing package scored zero

Found by an independent test of the connectors, run by a model: `clients-missing-package-scores-zero`.

**How it showed.** A scorer imported a package that its worker lacked. With `score_on_error=0`, a true 1 was final at 0.

**Cause.** Entry 4151 knew a missing package only by Inspect's own `PrerequisiteError`.

**Fix.** A sample whose own exception is a failed import gets no declared score. One that failed inside `exec` still does, since the model may have written that text, and so does an error that only quotes such a message.

**A regression.** An independent test of this fix, run by a model, compiled the model's answer under a file's name, and its made-up import was redrawn (`again-tasks-compiled-answer-is-redrawn`). An import is now the worker's only if every frame is in a file that is older than its process.

**Test.** `test_a_package_that_the_task_itself_lacks_is_the_workers_error`.
