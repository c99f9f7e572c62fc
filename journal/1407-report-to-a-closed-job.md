# `report` exited 0 for other reports than a closed job had counted

**Found by** an independent test of files and connectors, run by a model: `files3-report-closed-job-exit-0`.

**How it showed.** A second run's file of reports was called saved, so its script read the first run's result.

**Cause.** Only files of scores were compared.

**Fix.** All are. A shard passes if any of its rows is the one that counted, so a file with rivals is still safe to repeat.

**Test:** `tests/formats/test_parts.py`.
