# One job mixed two message limits

**Found** by an independent test of the connectors, run by a model: `team-inspect-resume-mixes-limits`. A job that was carried on with a higher limit gave 0.5, where Inspect gives 0 or 1.

**Cause.** The fingerprints left limits out on purpose. But a sample that reaches one is scored as it stands.

**Fix.** Limits have a fingerprint of their own, which a team can waive. An older test changed a solver's `max_messages` between two calls, and now keeps it. A job from an earlier release has no such fingerprint.

**Test.** `tests/harnesses/test_inspect_options.py`.
