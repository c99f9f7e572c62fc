"""Where continuous backups go: a folder, or a prefix of an S3 bucket. An object appears whole, or not at all.

Every call blocks. It raises `FileNotFoundError` for a missing object, and `Unavailable` for other failures.
"""

import errno
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from typing import Protocol

from clippool.model.errors import Invalid, Unavailable
from clippool.model.files import make_folder, write_whole

S3 = "s3://"
REQUEST_TIMEOUT_S = 120
MAX_ERROR_CHARS = 400
BLOCK_BYTES = 4096
_DAMAGE = errno.EIO, errno.EBADMSG
# With neither pair, the library would ask the cloud's metadata service for the machine's own credentials.
_CREDENTIALS = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"), ("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN")


class Store(Protocol):
    location: str

    def put(self, name: str, data: bytes) -> None: ...

    def get(self, name: str) -> bytes: ...

    def delete(self, name: str) -> None:
        """It need not exist."""

    def sizes(self, folder: str = "") -> dict[str, int]:
        """Of every object under the folder, by its whole name."""


def open_store(location: str) -> Store:
    if location.startswith(S3):
        return S3Store(location.rstrip("/"))
    if "://" in location or not os.path.isabs(location):
        raise Invalid(f"a backup store is s3://BUCKET/PREFIX or a folder's absolute path, not {location!r}")
    return FolderStore(Path(location))


@contextmanager
def _failures(location: str, kind: type[Exception] = OSError, may_lack: bool = False) -> Iterator[None]:
    try:
        yield
    except (OSError, ValueError, kind) as error:
        if may_lack and isinstance(error, FileNotFoundError):
            raise
        reason = " ".join(str(error).partition("\n\nDebug source")[0].split())
        raise Unavailable(f"{location}: {reason[:MAX_ERROR_CHARS]}") from None


@contextmanager
def _unless_damaged() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _DAMAGE:
            raise


class FolderStore:
    """It never makes the folder itself, whose absence may mean that a disk is not mounted."""

    def __init__(self, folder: Path) -> None:
        self._root, self.location = folder, str(folder)
        self._series = ""

    def expect(self, series: str) -> None:
        """Fail from now on while it lacks this folder, since a mount that has gone leaves an empty one."""
        self._series = series

    def _check_mounted(self) -> None:
        self._root.stat()
        if not (own := self._root / self._series).is_dir():
            raise OSError(f"it lacks this cluster's series. Mount it, or if that is lost, make {own}")

    def put(self, name: str, data: bytes) -> None:
        with _failures(self.location):
            self._check_mounted()
            if not (path := self._root / name).parent.is_dir():
                make_folder(path.parent)
            try:
                write_whole(path, data)
            except OSError:
                self.delete(f"{name}.partial")
                raise

    def get(self, name: str) -> bytes:
        """A block that the disk cannot read comes as zeros, so it fails a checksum like other damage."""
        with _failures(self.location, may_lack=True), (self._root / name).open("rb", buffering=0) as file:
            with _unless_damaged():
                return file.readall()
            data = bytearray(os.fstat(file.fileno()).st_size)
            for at in range(0, len(data), BLOCK_BYTES):
                with _unless_damaged():
                    data[at : at + BLOCK_BYTES] = os.pread(file.fileno(), BLOCK_BYTES, at)
            os.listdir(self._root)  # fails if it is the whole mount that gives errors
            return bytes(data)

    def delete(self, name: str) -> None:
        with _failures(self.location):
            (self._root / name).unlink(missing_ok=True)

    def sizes(self, folder: str = "") -> dict[str, int]:
        found = {}
        with _failures(self.location):
            self._check_mounted()
            for entry in list(os.scandir(self._root / folder)) if (self._root / folder).exists() else ():
                name = f"{folder}/{entry.name}".lstrip("/")
                with suppress(FileNotFoundError):
                    if entry.is_file():
                        found[name] = entry.stat().st_size
                    elif entry.name != "lost+found":
                        found |= self.sizes(name)
        return found


class S3Store:
    """The `AWS_*` variables give its address, region and credentials."""

    def __init__(self, location: str) -> None:
        try:
            from obstore import exceptions, store
        except ImportError:
            raise Invalid("backups to S3 need a library: pip install 'clippool[s3]'") from None
        if not any(all(map(os.environ.get, pair)) for pair in _CREDENTIALS):
            raise Invalid(f"{location} needs {', or '.join(map(' and '.join, _CREDENTIALS))}")
        bucket, _, prefix = location.removeprefix(S3).partition("/")
        allows_http = os.environ.get("AWS_ALLOW_HTTP", "").lower() == "true"
        self.location, self._error = location, exceptions.BaseError
        try:
            self._bucket = store.S3Store(
                bucket,
                prefix=prefix or None,
                disable_bulk_delete=True,  # some servers lack it, and objects go one at a time anyway
                client_options={"timeout": timedelta(seconds=REQUEST_TIMEOUT_S), "allow_http": allows_http},
                retry_config={"max_retries": 3, "retry_timeout": timedelta(seconds=10)},
            )
        except (ValueError, self._error) as error:
            raise Invalid(f"{location}: {str(error).splitlines()[0]}") from None

    def put(self, name: str, data: bytes) -> None:
        with _failures(self.location, self._error):
            self._bucket.put(name, data, use_multipart=False)  # a killed upload then leaves nothing behind

    def get(self, name: str) -> bytes:
        with _failures(self.location, self._error, may_lack=True):
            return bytes(self._bucket.get(name).bytes())

    def delete(self, name: str) -> None:
        with _failures(self.location, self._error), suppress(FileNotFoundError):
            self._bucket.delete(name)

    def sizes(self, folder: str = "") -> dict[str, int]:
        with _failures(self.location, self._error):
            return {one["path"]: one["size"] for one in self._bucket.list(folder or None).collect()}
