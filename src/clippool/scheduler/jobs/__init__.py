"""One job's half of scheduling: who holds each rollout, which draws count, and when the job can end."""
