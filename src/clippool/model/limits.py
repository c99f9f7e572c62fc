"""Limits on input. Anything past one of them is refused."""

MAX_SHARDS = 1_000_000
MAX_DEADLINE_S = 366 * 86_400
MAX_ESTIMATE = 1e50
MAX_ATTEMPT = 2**31 - 1
MAX_WORKER_CHARS = 128
MAX_URI_CHARS = 2048  # of a rollout's transcript
MAX_OTHER_WORKERS = 5_000  # of one report
MAX_PROVENANCE_BYTES = 1024 * 1024  # of one report: about 85,000 timed draws of one metric, or 21,000 lost
MAX_JOB_DRAWS_BYTES = 256 * 1024 * 1024  # of all its draws' lengths and scores: 22 million of one metric
MAX_SPEC_BYTES = 64 * 1024  # apart from its lists of shards
MAX_SHARD_NAME_CHARS = 256
MAX_SHARD_NAMES_BYTES = 2 * 1024 * 1024  # in total, since every read of the job includes them
MAX_RANGES = 100_000  # in a request's lists of shards: any interleaving of that many shards fits
MAX_BASELINE_SHARDS = 100_000  # since every read of a job includes its baseline's scores
MAX_GROUPS = 1_000
MAX_METRICS = 16
MAX_NAME_CHARS = 128  # of a group or a metric
MAX_UNSCORED = 2**32 - 1
MAX_GENERATION = 2**32 - 1
MAX_PARAMS_DEPTH = 100  # far from where a codec would pass the interpreter's recursion limit
MAX_BODY_BYTES = 8 * 1024 * 1024
MAX_BATCH_REPORTS = 50_000
MAX_WAIT_S = 60
MAX_WANTED_SHARDS = 10_000  # in one answer
MAX_PAGE_JOBS = 500
MAX_FAILURE_CHARS = 1000
