"""Loads the tasks, and makes sure that a worker runs one version of the team's code for as long as it lives.

The team's *own* modules are the task's package, and those that are outside the standard library and the
installed packages. A task's fingerprint has two parts. The first covers the modules that it imports, as
release 0.16's did, and the second all the files of `project`. The worker keeps their sources from its first
process, and Python then reads those, whatever is on disk, unless a rollout has written the file.
"""

import ast
import contextlib
import hashlib
import importlib
import importlib.util
import io
import os
import sys
import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import reduce
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from pathlib import Path
from types import CodeType
from typing import IO, Any

from clippool.wire.work import FINGERPRINT_JOINER
from clippool.worker.child.output import print_for
from clippool.worker.child.project import CLIPPOOL, files_in, is_installed, roots_among
from clippool.worker.child.run import current_run
from clippool.worker.child.writes import Writes

_get_code, _open_code = SourceFileLoader.get_code, io.open_code
_BEFORE = "~"  # after a path in `sources`: its text before rollouts wrote it, or nothing if they made it


class Code:
    """`sources` has each file compressed, by path, and the second part of each fingerprint, by task."""

    def __init__(self, tasks: Sequence[str], sources: dict[str, bytes]) -> None:
        self.sources, self.has_loaded, self._writes = sources, False, Writes(sources)
        self._last_task, self._packages = (
            tasks[-1],
            {task.partition(":")[0].partition(".")[0] for task in tasks},
        )
        self._found: dict[str, ModuleSpec | None] = {}
        self._loaded: list[str] = []
        self._imported: dict[str, dict[str, str]] = {}  # by a task's module: the paths of those it imports
        self._first_imports, self._read = set[str](), set[str]()  # paths that are being imported, and were
        self._folders = _folders_of(sources)
        self._given = set(sources)  # empty in a worker's first process
        if not sources:
            sources |= {path + _BEFORE: text for path, text in self._writes.outputs.originals().items()}
        sys.meta_path.insert(sys.meta_path.index(PathFinder), self)
        SourceFileLoader.get_code = lambda loader, name: self._get_code(loader, name)  # type: ignore
        io.open_code = self._open_code

    # Python's hooks

    def invalidate_caches(self) -> None:
        self._writes.is_reloading = True

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: Any = None
    ) -> ModuleSpec | None:
        spec = self._find(name, path, target)
        if _path_of(spec) in self.sources:
            self._first_imports.update({_path_of(spec)} - self._read)
            self._loaded += [name] * (not self.has_loaded)
        return spec

    def _get_code(self, loader: SourceFileLoader, name: str) -> CodeType | None:
        """A cached file knows its source only by size and time, so it may be of another version."""
        if (source := self._source_of(path := os.fspath(loader.path))) is None:
            return _get_code(loader, name)
        return loader.source_to_code(source, path)

    def _open_code(self, path: str) -> IO[bytes]:
        return _open_code(path) if (source := self._source_of(path)) is None else io.BytesIO(source)

    def _source_of(self, path: str) -> bytes | None:
        """None if the file is not the team's."""
        path = os.path.abspath(path)
        if not self.has_loaded and path.endswith(".py") and self._is_own("", path):
            self._keep(path)
        if path not in self.sources and not path.startswith(self._writes.roots):
            return None
        is_afresh = path not in self._first_imports
        self._first_imports.discard(path)
        if self.has_loaded and self._writes.is_rollouts(path, is_afresh):
            if path not in self._writes.outputs and (run := current_run()):
                print_for(
                    run, f"{path} has changed during this rollout's commands, and is loaded as it is now"
                )
            return Path(path).read_bytes()
        if path not in self.sources:
            return None
        self._read.add(path)
        return zlib.decompress(self.sources[path])

    def _find(self, name: str, path: Sequence[str] | None, target: Any = None) -> ModuleSpec | None:
        others = (finder for finder in sys.meta_path[sys.meta_path.index(self) + 1 :])
        specs = (finder.find_spec(name, path, target) for finder in others if hasattr(finder, "find_spec"))
        spec = self._find_kept(name, path, next(filter(None, specs), None))
        if spec and spec.origin and type(spec.loader) is SourceFileLoader:
            if not self.has_loaded and self._is_own(name, _path_of(spec)):
                self._keep(_path_of(spec))
            self._found[name] = spec
        return spec

    def _find_kept(
        self, name: str, path: Sequence[str] | None, found: ModuleSpec | None
    ) -> ModuleSpec | None:
        """In place of the one `found` on disk, since a deployment may have moved or removed its file."""
        if (origin := _path_of(found)) in self.sources:
            return found
        portions, entries = [], sys.path if path is None else path
        for entry in (os.path.abspath(one) for one in entries if isinstance(one, str)):
            stem = os.path.join(entry, name.rpartition(".")[2])
            for file in f"{stem}/__init__.py", f"{stem}.py":
                is_compiled = origin.startswith(stem) and not origin.endswith(".py")
                if file in self.sources and not (is_compiled or self._is_gone(file)):
                    return importlib.util.spec_from_file_location(name, file)
            if origin.startswith((f"{stem}.", f"{stem}/")):
                return found
            portions += [stem] * (stem in self._folders)
        if portions and not found:
            (found := ModuleSpec(name, None, is_package=True)).submodule_search_locations = portions
        return found

    def _is_gone(self, path: str) -> bool:
        return self.has_loaded and not os.path.exists(path) and self._writes.is_rollouts(path, False)

    def _is_own(self, name: str, path: str) -> bool:
        package = name.partition(".")[0]
        return not path.startswith(CLIPPOOL) and (package in self._packages or not is_installed(path))

    def _keep(self, path: str) -> None:
        if path not in self.sources:
            with contextlib.suppress(OSError):
                self.sources[path] = zlib.compress(Path(path).read_bytes(), 1)

    # Fingerprints

    def load(self, task: str) -> tuple[Callable[..., Any], str]:
        """The task's function and fingerprint. The function may name more `code_folders`."""
        module, _, name = task.partition(":")
        self._loaded.clear()
        function: Any = reduce(getattr, name.split("."), importlib.import_module(module))
        if not callable(function):
            raise TypeError(f"{name} is a {type(function).__name__}, not a function")
        if module not in self._imported:
            self._imported[module] = self._reached_from([module, *self._loaded])
        imported = self._imported[module]
        roots = roots_among([*sys.path, *getattr(function, "code_folders", ())])
        roots += (os.path.dirname(one) for one in imported.values() if one.endswith("/__init__.py"))
        self._writes.roots += tuple(os.path.join(root, "") for root in roots)
        if task not in self.sources:
            files = files_in(roots, self._is_output)
            by_path = self._read.difference(files, *(one.values() for one in self._imported.values()))
            files |= dict.fromkeys(by_path, "")
            self.sources[task] = self._digest((name, path) for path, name in files.items()).encode()
        if task == self._last_task:
            self._folders = _folders_of(self.sources)
            self._writes.watch()
        return function, self._digest(imported.items()) + FINGERPRINT_JOINER + self.sources[task].decode()

    def _digest(self, files: Iterable[tuple[str, str]]) -> str:
        """Of these names and paths."""
        digest, texts = hashlib.blake2b(digest_size=6), []
        for name, path in files:
            self._keep(path)
            texts += [(name, self._text_of(path))] if path in self.sources else []
        for name, source in sorted(texts):
            digest.update(os.fsencode(f"{name} {len(source)} ") + source)
        return digest.hexdigest()

    def _is_output(self, path: str) -> bool:
        """As the worker's first process found it. A file that rollouts only wrote over is none."""
        if self._given:
            return path not in self._given or self.sources.get(path + _BEFORE) == b""
        return path in self._writes.outputs and not self.sources.get(path + _BEFORE)

    def _text_of(self, path: str) -> bytes:
        """With which it counts in the version."""
        original = path not in self._read and self.sources.get(path + _BEFORE)
        return zlib.decompress(original or self.sources[path])

    def _reached_from(self, names: list[str]) -> dict[str, str]:
        reached, seen = {}, set()
        while names:
            if (name := names.pop()) and name not in seen:
                seen.add(name)
                names.append(name.rpartition(".")[0])
                if not (spec := self._spec_of(name)) or (path := _path_of(spec)) not in self.sources:
                    continue
                if path in self._read or not self._is_output(path):
                    reached[name] = path
                    names += _imports_of(self._text_of(path), spec.parent or "")
                else:
                    self.sources[path + _BEFORE] = b""
        return reached

    def _spec_of(self, name: str) -> ModuleSpec | None:
        """It imports nothing."""
        if name not in self._found:
            self._found[name] = None
            parent = self._spec_of(package) if (package := name.rpartition(".")[0]) else None
            if not package or (parent and parent.submodule_search_locations):
                with contextlib.suppress(Exception):  # as with a namespace in a package that is not loaded
                    path = list(parent.submodule_search_locations or ()) if parent else None
                    self._found[name] = self._find(name, path)
        return self._found[name]


def _path_of(spec: ModuleSpec | None) -> str:
    return os.path.abspath(spec.origin) if spec and spec.origin and spec.has_location else ""


def _folders_of(paths: Iterable[str]) -> set[str]:
    return {str(folder) for path in set(map(os.path.dirname, paths)) for folder in Path(path, "_").parents}


def _imports_of(source: bytes, package: str) -> Iterator[str]:
    with contextlib.suppress(SyntaxError, ValueError, ImportError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                yield from (alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                yield from (f"{base}.{alias.name}" for alias in node.names)
