"""A search for jobs, as a request's query gives it."""

import math
import re
from datetime import UTC, datetime
from typing import get_args

from msgspec.structs import replace

from clippool.model import labels_filter, limits
from clippool.model.errors import Invalid
from clippool.model.job import Status
from clippool.protocol.reports.values import Search
from clippool.server.routing import Request

DEFAULT_PAGE_JOBS = 50
FILTERS = "label", "since", "until", "search", "owner"
_CURSOR = re.compile(r"([0-9a-f]{28})?")


def _time_ms(request: Request, name: str) -> int | None:
    if name not in request.query:
        return None
    try:
        time = datetime.fromisoformat(request.query[name])
        return math.ceil((time if time.tzinfo else time.replace(tzinfo=UTC)).timestamp() * 1000)
    except (ValueError, OverflowError):
        raise Invalid(f"{name} must be a time such as 2027-01-05T12:00:00Z") from None


def search_of(request: Request) -> Search:
    query = request.query
    if not _CURSOR.fullmatch(cursor := query.get("cursor", "")):
        raise Invalid("cursor must be the `next` of an earlier page")
    if query.get("status") not in (None, *get_args(Status)):
        raise Invalid(f"status must be one of {', '.join(get_args(Status))}")
    labels = list(map(labels_filter.parse, request.labels))
    if len(set(labels)) > len(dict(labels)):
        raise Invalid("label names one label twice, and a job has only one value for it")
    search = Search(
        limit=int(request.number("limit", DEFAULT_PAGE_JOBS, 1, limits.MAX_PAGE_JOBS)),
        labels=dict(labels),
        status=query.get("status"),
        since_ms=_time_ms(request, "since"),
        until_ms=_time_ms(request, "until"),
        text=query.get("search") or None,
        owner=query.get("owner"),
    )
    return from_cursor(search, cursor)


def from_cursor(search: Search, cursor: str | None) -> Search:
    return replace(search, before=(int(cursor[:12], 16), int(cursor[12:], 16)) if cursor else None)
