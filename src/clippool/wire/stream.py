"""The SDK's stream: the HTTP API, and packed reports, over one connection with many calls in flight.

A client opens it with `upgrade_request` as the first bytes of a connection to a node's URL. The node
answers `SWITCHED`, or an HTTP error with a problem document. From then on both sides send msgpack frames,
and each answer repeats the `id` of its request.
"""

import msgspec

from clippool.model.provenance import Provenance
from clippool.model.report import Refusal

FORMAT_HEADER = "Clippool-Format", "2"  # the latest spec format that the client can read
REQUEST_LINE = b"GET /v1/stream HTTP/1.1\r\n"
VERSION_HEADER = b"clippool-stream"  # in a node's answer. Nodes before 0.10 send none, and have version 1
CHECKS_VERSION = 3  # from 0.11 on. An earlier node hangs up at `Reporting`
MARK_BYTES = 3  # of a job's key. That is enough to find its reports, and too little to tell its id
SWITCHED = (
    b"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: clippool.1\r\n%b: 3\r\n\r\n"
    % VERSION_HEADER
)


def upgrade_request(host: str, token: str) -> bytes:
    headers = f"Host: {host}\r\nConnection: Upgrade\r\nUpgrade: clippool.1\r\nAuthorization: Bearer {token}"
    return REQUEST_LINE + f"{headers}\r\n{': '.join(FORMAT_HEADER)}\r\n\r\n".encode()


class Records(msgspec.Struct, array_like=True, tag=6, gc=False):
    """`rows` is reports packed as `model.report.packed`. Answered by `Saved`, or by an error `Answer`.

    `metrics` is the sorted names of the rows' columns: any of a job's metrics that include its first.
    It is empty for the one unnamed metric.

    A reporter does not know which metric a job has first. With `unscored_of`, each row's `unscored` is of
    that metric, and the node recounts it for the job's first.

    `are_moved` says that the reports were made for an earlier job. The node then refuses as void those that
    their new job was submitted without.

    `worker` is the name of all the rows' worker, or each row's provenance.
    """

    id: int
    worker: str | list[Provenance]
    rows: bytes
    metrics: tuple[str, ...] = ()
    unscored_of: str = ""
    are_moved: bool = False

    @property
    def needs_specs(self) -> bool:
        """Whether a node must look up the rows' jobs before it can save them."""
        return bool(self.unscored_of) or self.are_moved or not isinstance(self.worker, str)


class Rollouts(Records, tag=7):
    """Single rollouts, packed as `wire.rollouts.packed_outcome`.

    Of a row's provenance, only the worker, `uri` and lost draws are read.
    """

    @property
    def needs_specs(self) -> bool:
        return True


NONCE_HEADER = "Clippool-Nonce"  # carries `Call.nonce` over plain HTTP
FIRST_TRY_HEADER = "Clippool-First-Try"  # with the value 1, it is `Call.is_first`
CLOCK_HEADER = "Clippool-Clock"  # in a node's answer over plain HTTP: the cluster's time, in ms
EXPIRES_HEADER = "Clippool-Expires"  # in a request: a time of that clock, from which no node acts on it
ANY_ANSWER = b"HTTP/1."  # begins with this, which a node may send before it acts


class Call(msgspec.Struct, array_like=True, tag=2, gc=False):
    """Any call of the HTTP API. `target` is the path with its query."""

    id: int
    method: str
    target: str
    body: bytes = b""
    nonce: str = ""  # the same in every try of one submit
    is_first: bool = False  # the client has no earlier try of this submit without an answer
    confirms: bool = False  # the client answers each `Waiting` for this call


class Waiting(msgspec.Struct, array_like=True, tag=493, gc=False):
    """A node asks whether the client still waits for a call. If it does, it sends this back.

    Unlike the lack of a hang-up, that holds however long a proxy or a network has kept either message.
    """

    id: int
    number: int  # of the question, on this stream


class Ping(msgspec.Struct, array_like=True, tag=3, gc=False):
    """Answered at once: 200 if this process can reach enough of the cluster to serve, else 503.

    With 200, `retry_after_s` is how long the client should wait for an answer before it sends anything for
    the lack of one: a ping, a further batch, or a copy to another node.
    """

    id: int


class Reporting(msgspec.Struct, array_like=True, tag=490, gc=False):
    """The client will answer each `Check`. It begins a stream, and comes again when it first `is_new`."""

    is_new: bool = True  # it has a reporter, and has said so on no connection before


class Check(msgspec.Struct, array_like=True, tag=491, gc=False):
    """A node asks a `Reporting` client to send the reports of some closing jobs now, and then `Clear`.

    Each mark is the first `MARK_BYTES` of such a job's rows. The node asks again only after the answer.
    """

    marks: list[bytes]


class Clear(msgspec.Struct, array_like=True, tag=492, gc=False):
    """Each of the client's reports with a mark of the `Check` is saved, or refused for good."""


class Saved(msgspec.Struct, array_like=True, tag=4, gc=False):
    """Every report of the request is saved, but for those refused."""

    id: int
    refused: list[Refusal]
    conflicting: list[int] = []  # as in `Receipt`


class Answer(msgspec.Struct, array_like=True, tag=5, gc=False):
    id: int
    status: int
    body: bytes
    retry_after_s: float | None = None


encode = msgspec.msgpack.Encoder().encode
decode_request = msgspec.msgpack.Decoder(
    Records | Rollouts | Call | Ping | Reporting | Clear | Waiting
).decode
decode_from_node = msgspec.msgpack.Decoder(Saved | Answer | Check | Waiting).decode
decode_answer = msgspec.msgpack.Decoder(Saved | Answer).decode
PROMPT = encode(Saved(-1, []))  # answers no request, so every SDK ignores it


def around_body(request_id: int, status: int, size: int) -> tuple[bytes, bytes]:
    """What comes before and after the body of an `Answer`, for one that is too large to encode whole."""
    head, _, tail = encode(Answer(request_id, status, b"")).rpartition(b"\xc4\0")  # msgpack's empty bytes
    return head + b"\xc6" + size.to_bytes(4, "big"), tail
