"""Job ids for the keys in packed reports, so that an error can name the job."""

from clippool.model.spec import check_job_id, key_of

MAX_NAMES = 65_536

_keys: dict[str, int] = {}
_names: dict[int, str] = {}


def plain(name: str) -> str:
    """The same text as an exact `str`. A subclass, such as numpy's or an enum, cannot be encoded."""
    return str.__str__(name)


def job_key(job: str) -> int:
    """Raises `Invalid` for a bad id."""
    if type(job) is str and (key := _keys.get(job)):
        return key
    key = key_of(job := plain(check_job_id(job)))
    if len(_keys) >= MAX_NAMES:
        _keys.clear()
        _names.clear()
    _keys[job], _names[key] = key, job
    return key


def job_id_of(key: int) -> str | None:
    return _names.get(key)


def job_name(key: int) -> str:
    return _names.get(key) or f"the job with key {key}"
