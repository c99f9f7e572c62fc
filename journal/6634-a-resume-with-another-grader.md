# A resume with another grader

This was found by an independent test of the clients and connectors, run by a model. Its test is in `tests/formats/test_inspect_carried_on.py`.

**How it showed.** An Inspect run was killed, and resumed with another `base_url` for its role `grader`. One grader failed every answer and the other passed it, and the job was final at 0.67. The same change for the main model raises `Conflict`.

**Cause.** `role_settings` takes a role's `config` and `args`, but not its `base_url`.

**Fix.** The run's `addresses` has each role's `base_url`. It is a new key, so older jobs keep their hashes.
