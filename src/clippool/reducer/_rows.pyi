from collections.abc import Mapping

def split_by_job(batches: list[bytes], workers: list[int], /) -> dict[int, bytes]:
    """Regroup workers' packed reports into a run of `ROW` for each job, keeping their order."""

def keep_valid(run: bytes, limits: bytes, /) -> bytes:
    """The reports of a run that are within `limits_of` their job: the very same object if all are."""

def squeeze(run: bytes, /) -> bytes:
    """A run of valid reports as it is sent and logged, without the fields that repeat."""

def deal(
    runs: dict[int, bytes], routes: Mapping[int, tuple[tuple[str, ...], bytes, bool]], assigned: bool, /
) -> dict[str, tuple[list[int], list[bytes], bytearray]]:
    """Each reducer's share of the runs: its jobs, their squeezed runs, and a bitmap of their places.

    It leaves out a job that has no `Route`, needs a ticket unless `assigned`, or has an invalid report.
    """
