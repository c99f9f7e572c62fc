"""Tells a local checkpoint from a later one that was saved under the same path."""

import hashlib
import os
import re
from contextlib import suppress
from pathlib import Path

PARAM = "checkpoint"
PIECES, PIECE_BYTES = 256, 4096  # of each file. Reading all of a large model would take minutes

_WEIGHTS = re.compile(r"\.(safetensors|bin|pth?|gguf|ckpt|npz|onnx|msgpack|h5)$")
# These change beside a model that does not.
_NOTES = re.compile(r"^\.|\.(log|out|err|md|csv|jsonl|lock|tmp|pyc)$|tfevents|results|trainer_state")


def digest_of(*names: object) -> str:
    """Of the files that these name, as paths or as in "pretrained=PATH,dtype=auto". "" if they name none."""
    parts = (part for name in names if isinstance(name, str) for part in {name, *re.split("[,=]", name)})
    digest, has_files = hashlib.blake2b(digest_size=8), False
    for root in (Path(os.path.expanduser(part)) for part in sorted(filter(None, parts))):
        for path in _files_of(root):
            with suppress(OSError), path.open("rb") as file:
                size, has_files = os.fstat(file.fileno()).st_size, True
                digest.update(os.fsencode(f"{path.relative_to(root)} {size} "))
                for start in range(0, size, max(size // PIECES, PIECE_BYTES)):
                    digest.update(os.pread(file.fileno(), PIECE_BYTES, start))
    return digest.hexdigest() if has_files else ""


def _files_of(root: Path) -> list[Path]:
    """The folders beside a model's weights have other things, such as its earlier steps."""
    try:
        entries = sorted(one for one in root.iterdir() if not _NOTES.search(one.name))
    except (OSError, ValueError):
        return [root] if os.path.isfile(root) else []
    files = list(filter(os.path.isfile, entries))
    if any(_WEIGHTS.search(one.name) for one in files):
        return files
    return files + [
        path for one in entries if one.is_dir() and not one.is_symlink() for path in _files_of(one)
    ]


def check(model: str, wanted: str | None, found: str) -> None:
    """A machine that lacks the path has nothing to compare."""
    if wanted and found and wanted != found:
        raise RuntimeError(f"this worker differs from the job: {model} has other files than at its submit")
