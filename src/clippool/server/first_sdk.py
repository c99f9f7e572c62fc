"""What an SDK of release 0.3 is told instead of what it could not decode."""

import msgspec
from msgspec.structs import replace

from clippool.model.errors import Invalid
from clippool.model.report import Refusal
from clippool.model.spec import Spec
from clippool.server.routing import Response, problem


class _WithSpec(msgspec.Struct):
    id: str
    spec: Spec | None = None


def refusals(refused: list[Refusal]) -> list[Refusal]:
    return [replace(one, code="invalid") if one.code == "void" else one for one in refused]


def answer(method: str, response: Response) -> Response:
    """It does not read the answer to a submit."""
    if method != "PUT" and isinstance(response.body, bytes) and response.body.startswith(b'{"id":'):
        job = msgspec.json.decode(response.body, type=_WithSpec)
        if job.spec and (features := job.spec.new_features):
            return problem(Invalid(f"job {job.id} uses {features[0]}: upgrade clippool to read it"))
    return response
