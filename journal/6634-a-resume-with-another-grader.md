# A resume with another grader

This was found by an independent test of the clients and connectors, run by a model. It is not fixed, and has [a test](../tests/known_issues/test_live_inspect_runs.py) that is expected to fail.

**How it showed.** An Inspect run was killed, and resumed with another `base_url` for its role `grader`. One grader failed every answer and the other passed it, and the job was final at 0.67. The same change for the main model raises `Conflict`.

**Cause.** `role_settings` takes a role's `config` and `args`, but not its `base_url`.
