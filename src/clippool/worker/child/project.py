"""Finds a team's own Python files, and tells them from those that its rollouts write.

A rollout may run any of them, by a computed name, by its path or in a subprocess, so a version covers all.
What rollouts have written is listed in a file, or each restart of a worker would find another version.
"""

import contextlib
import hashlib
import os
import subprocess
import sys
import sysconfig
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from pathlib import Path
from typing import Any

OUTPUTS = "__pycache__/clippool-outputs.txt"  # in the worker's folder
ORIGINALS = "clippool-originals"  # beside it: a version's files, as they were before rollouts wrote them
MAX_OUTPUTS = 10_000  # after which the list forgets those that are gone
MAX_ENTRIES = 1_000  # a folder with more has data, unless it is a package
GIT_TIMEOUT_S = 60

_INSTALLED = {"site-packages", "dist-packages"}
_STANDARD = sysconfig.get_path("stdlib") + os.sep
CLIPPOOL = os.path.join(Path(__file__).parents[2], "")
_FOREIGN_FOLDERS = {*_INSTALLED, "__pycache__", "node_modules"}
_FOREIGN_MARKS = {"pyvenv.cfg", "conda-meta"}


def is_installed(path: str) -> bool:
    return (path + os.sep).startswith(_STANDARD) or not _INSTALLED.isdisjoint(path.split(os.sep))


def roots_among(folders: Iterable[Any]) -> list[str]:
    """With the worker's own folder first. Libraries put caches on Python's path, which differ by machine."""
    others = (os.path.abspath(os.fsdecode(one)) for one in folders)
    return [os.getcwd(), *(one for one in others if not (is_installed(one) or "/.cache/" in one))]


class Outputs:
    """The files and folders that rollouts have made. All the workers of one folder share the list."""

    def __init__(self) -> None:
        self._folder, self._file, self._paths = os.getcwd(), Path(OUTPUTS).absolute(), set[str]()
        with contextlib.suppress(OSError):
            names = os.fsdecode(self._file.read_bytes()).splitlines()
            if len(names) > MAX_OUTPUTS and 2 * len(left := [*filter(os.path.exists, names)]) < len(names):
                self._file.write_bytes(os.fsencode("".join(f"{name}\n" for name in left)))
            self._paths.update(map(os.path.abspath, filter(None, names)))

    def __contains__(self, path: str) -> bool:
        while path not in self._paths:
            if path == (path := os.path.dirname(path)):
                return False
        return True

    def add(self, path: str, original: bytes | None = None) -> None:
        if path not in self and "\n" not in path:
            self._paths.add(path)
            if original:
                with contextlib.suppress(OSError):
                    (copy := self._copy_of(path)).parent.mkdir(parents=True, exist_ok=True)
                    (draft := copy.with_suffix(f".{os.getpid()}")).write_bytes(original)
                    draft.replace(copy)
            with contextlib.suppress(OSError):  # a folder that is read-only has no outputs
                self._file.parent.mkdir(exist_ok=True)
                with self._file.open("ab") as file:
                    file.write(os.fsencode(os.path.relpath(path, self._folder)) + b"\n")

    def originals(self) -> dict[str, bytes]:
        """By path. It forgets those whose files are gone, since a rollout may make them anew."""
        found = {}
        with contextlib.suppress(OSError):
            names = set(os.listdir(self._file.with_name(ORIGINALS)))
            for path in self._paths:
                if path.endswith(".py") and (copy := self._copy_of(path)).name in names:
                    with contextlib.suppress(OSError):
                        if os.path.exists(path):
                            found[path] = copy.read_bytes()
                        else:
                            copy.unlink()
        return found

    def _copy_of(self, path: str) -> Path:
        name = os.fsencode(os.path.relpath(path, self._folder))
        return self._file.with_name(ORIGINALS) / hashlib.blake2b(name, digest_size=12).hexdigest()


def files_in(roots: Iterable[str], is_output: Callable[[str], bool]) -> dict[str, str]:
    """By path: each one's name in the first of these folders that has it."""
    found, seen = dict[str, str](), {os.path.realpath(CLIPPOOL)}
    for root in roots:
        if os.path.realpath(root) not in seen:
            # Python's own folder, or one above the home folder, has the system's files or other users'.
            is_wide = root == sys.base_prefix or Path(os.path.expanduser("~")).parent.is_relative_to(root)
            ignored = {sys.base_prefix, *(() if is_wide else _ignored_by_git(root))}
            for path in _walk(root, ignored, is_output, seen, is_wide):
                found[path] = path.removeprefix(root).lstrip(os.sep)
    return found


def _walk(
    root: str, ignored: set[str], is_output: Callable[[str], bool], seen: set[str], is_wide: bool
) -> Iterator[str]:
    folders = [root]
    while folders:
        is_code = (folder := folders.pop()) == root or os.path.isfile(f"{folder}/__init__.py")
        if (real := os.path.realpath(folder)) in seen or (
            not is_code and (is_wide or os.path.islink(folder))
        ):
            continue
        seen.add(real)
        try:
            with os.scandir(folder) as listing:
                entries = {one.name: one for one in islice(listing, None if is_code else MAX_ENTRIES + 1)}
        except OSError:
            continue
        is_foreign = len(entries) > MAX_ENTRIES or not _FOREIGN_MARKS.isdisjoint(entries)
        if (is_foreign and not is_code) or any(name.endswith(".dist-info") for name in entries):
            continue
        for name, entry in sorted(entries.items()):
            is_wanted = name.endswith(".py") or (name not in _FOREIGN_FOLDERS and entry.is_dir())
            if is_wanted and not (name.startswith(".") or entry.path in ignored or is_output(entry.path)):
                if os.path.isdir(entry):
                    folders.append(entry.path)
                elif os.path.isfile(entry):
                    yield entry.path


def _ignored_by_git(root: str) -> set[str]:
    if not any((one / ".git").exists() for one in (Path(root), *Path(root).parents)):
        return set()
    command = "git", "ls-files", "-z", "--others", "--ignored", "--exclude-standard", "--directory"
    try:
        listed = subprocess.run(command, cwd=root, capture_output=True, timeout=GIT_TIMEOUT_S).stdout
    except (OSError, subprocess.TimeoutExpired):
        return set()
    return {os.path.normpath(os.path.join(root, name)) for name in os.fsdecode(listed).split("\0")}
