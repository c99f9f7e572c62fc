"""What a worker says of itself, and the limits that it shares with its task's leader."""

from collections.abc import Container
from typing import Annotated, Literal

from msgspec import Meta, Struct

from clippool.model import limits
from clippool.model.placing import Has

MAX_SLOTS = 4096
MAX_POLL_S = 2.0
MAX_BEAT_S = 1.0
DEFAULT_CLEANUP_S = 60.0
MAX_RETRY_S = 86_400

Name = Annotated[str, Meta(min_length=1, max_length=limits.MAX_WORKER_CHARS)]
TaskName = Annotated[str, Meta(min_length=1, max_length=256)]


class Mailbox(Struct, frozen=True, gc=False):
    """Where a worker receives other workers' parity fragments. It drops datagrams that lack its `cookie`."""

    host: Name
    port: Annotated[int, Meta(ge=1, le=65535)]
    cookie: Name


# A function runs any rollout alone, or a shard's in turn, or a shard's together. See `wire.fleet`.
Form = Literal["rollout", "generator", "list"]

FINGERPRINT_JOINER = "+"  # between its two parts. A fingerprint of release 0.16 has only the first


class WorkerInfo(Struct, frozen=True, omit_defaults=True, gc=False):
    """`zone` names what fails together with this worker. `code` is a fingerprint of the task's source.

    The service fills in `team`, `token` and `token_id` from the caller's token, whatever was sent.
    """

    name: Name
    task: TaskName
    zone: Name
    slots: Annotated[int, Meta(ge=1, le=MAX_SLOTS)] = 1
    mailbox: Mailbox | None = None
    task_version: TaskName | None = None
    code: Name | None = None
    team: str | None = None
    run_id: Name | None = None  # new each time that the worker starts
    form: Form = "rollout"
    token: str = ""
    zone_is_host: bool | None = None  # whether `zone` is the name of its own machine
    token_id: str = ""  # tells the token from others that have had its name
    has: Has = ()  # what a job may name in `needs`
    loads_first: bool = False  # its function loads a job's affinity before any draw starts


def as_known(version: str, known: Container[str]) -> str:
    """A fingerprint's first part, if that is how a job of release 0.16 knows the code."""
    return first if (first := version.partition(FINGERPRINT_JOINER)[0]) in known else version
