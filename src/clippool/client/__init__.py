"""The Python SDK. Importing it loads neither the server nor numpy."""

from clippool.client.aio import AsyncClient, AsyncJobHandle
from clippool.client.errors import StillRunning, Undelivered, Unsaved, body_of
from clippool.client.reporter import AsyncReporter
from clippool.client.sync import Client, JobHandle
from clippool.client.sync_reporter import Reporter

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
