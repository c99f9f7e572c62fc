"""A rollout's `uri`: the team's own text for where its transcript is. The service never opens it."""

import os

from clippool.model import limits
from clippool.model.errors import Invalid


def checked_uri(uri: object) -> str:
    """The `uri` as plain text, or "" for None.

    >>> from pathlib import Path
    >>> checked_uri(Path("logs/run 7.json")), checked_uri(None)
    ('logs/run 7.json', '')
    """
    if uri is None:
        return ""
    text = uri if isinstance(uri, str) or not isinstance(uri, os.PathLike) else os.fspath(uri)
    if not (isinstance(text, str) and len(text) <= limits.MAX_URI_CHARS):
        raise Invalid(f"uri must be text of at most {limits.MAX_URI_CHARS:,} characters, not {uri!r:.100}")
    try:
        return text.encode().decode()
    except UnicodeError:
        raise Invalid(f"uri must be valid Unicode, not {uri!r:.100}") from None
