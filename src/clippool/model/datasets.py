"""Which edition of each lm-eval task's dataset a job ran. The harness knows a document only by its number."""

import hashlib
from collections.abc import Iterable, Mapping

from clippool.model.samples import param_of
from clippool.model.spec import Spec

PARAM = "datasets"  # each task's digest, end to end, in the order of the job's shards
DIGEST_CHARS = 8


def digest_of(document_hashes: Iterable[str]) -> str:
    """Of all of a task's documents in order, whichever of them ran. Each hash is the harness's `doc_hash`."""
    return hashlib.sha256(" ".join(document_hashes).encode()).hexdigest()[:DIGEST_CHARS]


def datasets_of(spec: Spec) -> dict[str, str]:
    """Each task's digest. Empty unless the job is of the connector, and says."""
    if not (param_of(spec, "documents_per_shard") and isinstance(digests := param_of(spec, PARAM), str)):
        return {}
    tasks = dict.fromkeys(name.rpartition("/")[0] for name in spec.shard_names or ())
    starts = range(0, len(digests), DIGEST_CHARS)
    return {task: digests[at : at + DIGEST_CHARS] for task, at in zip(tasks, starts, strict=False)}


def changed(first: Mapping[str, str], second: Mapping[str, str]) -> list[str]:
    """The tasks that have other documents in each."""
    return [task for task, digest in first.items() if second.get(task, digest) != digest]
