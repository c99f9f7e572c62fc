# A missing package scored zero

Found by an independent test of the connectors, run by a model: `clients-missing-package-scores-zero`.

**How it showed.** A scorer imported a package that its worker lacked. With `score_on_error=0`, a true 1 was final at 0.

**Cause.** Entry 4151 knew a missing package only by Inspect's own `PrerequisiteError`.

**Fix.** A sample whose own exception is a failed import gets no declared score. One that failed inside `exec` still does, since the model may have written that text, and so does an error that only quotes such a message.

**Test.** `test_a_package_that_the_task_itself_lacks_is_the_workers_error`.
