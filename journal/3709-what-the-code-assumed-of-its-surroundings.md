# What the code assumed of Kubernetes, systemd and TLS

An independent reading of the code, by a model, listed these. None had a script, and none was run on Kubernetes or systemd.

| Lead | Outcome | Test |
|---|---|---|
| An update replaces a pod while an earlier one is down | `helm upgrade` refuses to begin then. `kubectl rollout restart`, and a pod that fails during the update, are not covered. | `tests/deploy/test_chart.py` |
| Running out of memory kills the whole node | The unit has `OOMPolicy=continue`. Where the kernel kills whole groups, the process that pools is limited to the room that is left. | `tests/deploy/test_sizes.py` |
| A ranking forks past a CPU quota | It keeps to the quota. | `tests/deploy/test_sizes.py` |
| A renewed certificate without the node's host is loaded | It is passed over, and logged. | `tests/node/test_stuck_ledger.py` |
| A starting worker ends if no name resolves | It waits. | `tests/client/test_proxies.py` |
| A spare whose peers were all replaced needs a second restart | Its supervisor restarts its reducers. | `tests/node/test_stuck_ledger.py` |
