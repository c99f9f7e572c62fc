"""Logs as JSON lines on standard error. Pass fields with `extra=`; never pass a token or a secret."""

import json
import logging
import os
from datetime import UTC, datetime

_encode = json.JSONEncoder(default=str).encode
_BUILT_IN = {*vars(logging.makeLogRecord({})), "message", "asctime"}


class JsonFormatter(logging.Formatter):
    def __init__(self, fields: dict[str, object]) -> None:
        super().__init__()
        self._fields = fields

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
            **self._fields,
            **{name: value for name, value in vars(record).items() if name not in _BUILT_IN},
        }
        if record.exc_info:
            line["exception"] = self.formatException(record.exc_info)
        return _encode(line)


def configure(**fields: object) -> None:
    """Every line carries `fields`. `CLIPPOOL_LOG` sets the level of our own loggers."""
    # No line shows its thread, process or source file, and every job has two audit lines.
    logging.logThreads = logging.logProcesses = logging.logMultiprocessing = False
    logging._srcfile = None
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(fields))
    logging.basicConfig(handlers=[handler], level=logging.WARNING, force=True)
    logging.getLogger("clippool").setLevel(os.environ.get("CLIPPOOL_LOG", "info").upper())
    logging.captureWarnings(True)
