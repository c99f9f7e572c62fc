# Two arms of one agent were merged

**Found.** Script `public-harbor-agent-settings-merged`, from an independent test of public result files, run by a model.

**How it showed.** Arms of 0.2 and 0.8 gave 0.5.

**Cause.** Only the names of the agent and the model were kept.

**Fix.** Settings that differ are part of the model's name, so `--where` and `--split-by` part the arms.

**Test.** `tests/formats/test_several_runs.py`.
