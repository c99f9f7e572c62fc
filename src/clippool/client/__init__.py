"""The Python SDK. Importing it loads neither the server nor numpy.

Start at `api/aio.py`, the asyncio client, which the blocking one wraps. A score goes from `reporting`, which
checks and queues it, to `spool`, which keeps it on disk, and `transport`, which sends it to some node.
"""

from clippool.client.api.aio import AsyncClient, AsyncJobHandle
from clippool.client.api.sync import Client, JobHandle
from clippool.client.api.sync_reporter import Reporter
from clippool.client.errors import StillRunning, Undelivered, Unsaved, body_of
from clippool.client.reporting.reporter import AsyncReporter

__all__ = [
    "AsyncClient",
    "AsyncJobHandle",
    "AsyncReporter",
    "Client",
    "JobHandle",
    "Reporter",
    "StillRunning",
    "Undelivered",
    "Unsaved",
    "body_of",
]
