"""Loads the tasks, and makes sure that a worker runs one version of the team's code for as long as it lives.

The team's *own* modules are the task's package, and those that are outside the standard library and the
installed packages. A task's fingerprint covers those that it loads, or names in an `import` anywhere. The
worker keeps their sources from its first process, and each later import reads those, whatever is on disk.
"""

import ast
import contextlib
import hashlib
import importlib
import importlib.util
import os
import sys
import sysconfig
import time
from collections.abc import Callable, Iterator, Sequence
from functools import reduce
from importlib.machinery import ModuleSpec, SourceFileLoader
from types import CodeType
from typing import Any

from clippool.worker.child.output import print_for
from clippool.worker.child.run import current_run

COARSE_S = 0.01  # by which a file's time may lag
_INSTALLED = {"site-packages", "dist-packages"}
_STANDARD = sysconfig.get_path("stdlib") + os.sep


class _Loader(SourceFileLoader):
    source = b""

    def get_code(self, fullname: str) -> CodeType:
        """A cached file knows its source only by size and time, so it may be of another version."""
        return self.source_to_code(self.source, self.path)

    def get_data(self, path: str) -> bytes:
        return self.source if path == self.path else super().get_data(path)


class Code:
    """`sources` are by path. It is a finder of modules, and goes first in `sys.meta_path`."""

    def __init__(self, tasks: Sequence[str], sources: dict[str, bytes]) -> None:
        self.sources, self.has_loaded = sources, False
        self._packages = {task.partition(":")[0].partition(".")[0] for task in tasks}
        self._found: dict[str, ModuleSpec | None] = {}
        self._loaded: list[str] = []
        self._fingerprints: dict[str, str] = {}  # by module
        sys.meta_path.insert(0, self)

    def find_spec(
        self, name: str, path: Sequence[str] | None = None, target: Any = None
    ) -> ModuleSpec | None:
        spec = self._find(name, path, target)
        if spec and isinstance(spec.loader, _Loader) and not self.has_loaded:
            self._loaded.append(name)
        return spec

    def _find(self, name: str, path: Sequence[str] | None, target: Any = None) -> ModuleSpec | None:
        others = (finder for finder in sys.meta_path[sys.meta_path.index(self) + 1 :])
        specs = (finder.find_spec(name, path, target) for finder in others if hasattr(finder, "find_spec"))
        spec = next(filter(None, specs), None)
        if not (spec and spec.origin and type(spec.loader) is SourceFileLoader):
            return spec
        if not self.has_loaded and spec.origin not in self.sources and self._is_own(name, spec.origin):
            self.sources[spec.origin] = spec.loader.get_data(spec.origin)
        if spec.origin in self.sources and not _is_written_by_rollout(spec.origin):
            spec.loader = loader = _Loader(name, spec.origin)
            loader.source = self.sources[spec.origin]
            self._found[name] = spec
        return spec

    def _is_own(self, name: str, path: str) -> bool:
        package = name.partition(".")[0]
        is_others = path.startswith(_STANDARD) or not _INSTALLED.isdisjoint(path.split(os.sep))
        return package != "clippool" and (package in self._packages or not is_others)

    def load(self, task: str) -> tuple[Callable[..., Any], str]:
        """The task's function and fingerprint."""
        module, _, name = task.partition(":")
        self._loaded.clear()
        function: Any = reduce(getattr, name.split("."), importlib.import_module(module))
        if not callable(function):
            raise TypeError(f"{name} is a {type(function).__name__}, not a function")
        if module not in self._fingerprints:
            digest = hashlib.blake2b(digest_size=6)
            for own, source in sorted(self._reached_from([module, *self._loaded]).items()):
                digest.update(f"{own} {len(source)} ".encode() + source)
            self._fingerprints[module] = digest.hexdigest()
        return function, self._fingerprints[module]

    def _reached_from(self, names: list[str]) -> dict[str, bytes]:
        reached, seen = {}, set()
        while names:
            if (name := names.pop()) and name not in seen:
                seen.add(name)
                names.append(name.rpartition(".")[0])
                if (spec := self._spec_of(name)) and isinstance(spec.loader, _Loader):
                    reached[name] = spec.loader.source
                    names += _imports_of(spec.loader.source, spec.parent or "")
        return reached

    def _spec_of(self, name: str) -> ModuleSpec | None:
        """It imports nothing."""
        if name not in self._found:
            self._found[name] = None
            parent = self._spec_of(package) if (package := name.rpartition(".")[0]) else None
            if not package or (parent and parent.submodule_search_locations):
                with contextlib.suppress(
                    Exception
                ):  # as with a namespace inside a package that is not loaded
                    path = list(parent.submodule_search_locations or ()) if parent else None
                    self._found[name] = self._find(name, path)
        return self._found[name]


def _is_written_by_rollout(path: str) -> bool:
    """A grader may import what its agent has written. Nothing tells that from a deployment, so it is said."""
    if (
        not (run := current_run())
        or time.time() - os.path.getmtime(path) > time.monotonic() - run.started_at + COARSE_S
    ):
        return False
    print_for(run, f"{path} has changed during this rollout, so it is loaded as it is now")
    return True


def _imports_of(source: bytes, package: str) -> Iterator[str]:
    with contextlib.suppress(SyntaxError, ValueError, ImportError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.Import):
                yield from (alias.name for alias in node.names)
            elif isinstance(node, ast.ImportFrom):
                base = importlib.util.resolve_name("." * node.level + (node.module or ""), package)
                yield from (f"{base}.{alias.name}" for alias in node.names)
