#!/usr/bin/env bash
# One element of an array job runs one rollout, and reports it with curl:
#
#   clippool submit agent-1 --shards 100 --rollouts-per-shard 4 --deadline-s 86400
#   sbatch --array 0-399 --requeue array_job.sh agent-1 4 ./my_agent
#
# The agent gets a shard and a rollout, and prints a score as JSON. Slurm counts an element's restarts, so a
# rerun is reported as one. If you submit failed elements anew, that count starts again: set ROUND to 1, 2...
set -euo pipefail
job=$1 per_shard=$2
shift 2
shard=$((SLURM_ARRAY_TASK_ID / per_shard)) rollout=$((SLURM_ARRAY_TASK_ID % per_shard))
attempt=$((${ROUND:-0} * 100 + ${SLURM_RESTART_COUNT:-0}))

scores=$("$@" "$shard" "$rollout") # if the agent fails, nothing is reported

body=$(printf '{"job": "%s", "shard": %d, "rollout": %d, "scores": %s, "attempt": %d, "seconds": %d, "worker": "%s"}' \
  "$job" "$shard" "$rollout" "$scores" "$attempt" "$SECONDS" "$HOSTNAME")
# Sending a rollout again is safe, so try each node in turn.
for url in ${CLIPPOOL_URL//,/ }; do
  curl -sS --fail-with-body --max-time 30 --retry 5 -H "Authorization: Bearer $CLIPPOOL_TOKEN" \
    "$url/v1/rollouts" -d "$body" && exit
done
exit 1
