"""Tells what rollouts write from what a deployment does. A grader may import what its agent has written."""

import contextlib
import os
import re
import sys
import time
from collections.abc import Mapping
from functools import partial
from typing import Any

from clippool.worker.child.project import Outputs
from clippool.worker.child.run import Run, current_run

COARSE_S = 0.01  # by which a file's time may lag
_PYTHON_FILE = re.compile(r"(?<![\w./+-])[\w./+-]+\.py\b")
MAX_WORDS = 100  # from each end of a command, which may hold a whole script
MAX_PATH = 1_000
_WORD = re.compile(r"[\w./+@-]+")
_WRITING = os.O_WRONLY | os.O_RDWR
# The place of the path that each changes, and of the folder that this may be relative to.
_CHANGES = {
    "os.rename": (1, 3),
    "os.link": (1, 3),
    "os.symlink": (1, 2),
    "os.remove": (0, 1),
    "os.mkdir": (0, 2),
}
_EVENTS = {*_CHANGES, "open", "subprocess.Popen", "os.system"}


class Writes:
    """It sees this process's writes, and only signs of its commands'. `kept` are the version's files."""

    def __init__(self, kept: Mapping[str, bytes]) -> None:
        self.outputs, self.roots = Outputs(), tuple[str, ...]()  # these end in a slash
        self.is_reloading = False  # the team's code has said that files may be new
        self._kept, self._commanded_at, self._named = kept, 0.0, set[str]()

    def watch(self) -> None:
        def hear(event: str, arguments: tuple[Any, ...]) -> None:
            if event in _EVENTS:
                with contextlib.suppress(Exception):  # the call itself will object to its arguments
                    self._hear(event, arguments)

        self.is_reloading = False
        sys.addaudithook(hear)

    def _hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open":
            if arguments[2] & _WRITING and os.fsdecode(arguments[0]).endswith(".py"):
                self._note(arguments[0])
        elif event in _CHANGES:
            path, folder = map(arguments.__getitem__, _CHANGES[event])
            is_new_folder = event == "os.mkdir" and not os.path.exists(path)
            if folder in (None, -1) and (is_new_folder or os.fsdecode(path).endswith(".py")):
                self._note(path)
        else:
            command, folder = ([arguments[0]], None) if event == "os.system" else arguments[1:3]
            self._commanded_at = time.monotonic()
            line = " ".join(arguments := tuple(map(os.fsdecode, command)))
            if run := current_run():
                words = _WORD.findall(line)
                self._expect(run, folder, {*arguments[-2:], *words[:MAX_WORDS], *words[-MAX_WORDS:]})
            for name in _PYTHON_FILE.findall(line):
                path = os.path.abspath(os.path.join(os.fsdecode(folder or ""), name))
                if path in self._kept:
                    self._named.add(path)
                elif not os.path.exists(path):
                    self._note(path)

    def _expect(self, run: Run, folder: Any, words: set[str]) -> None:
        """A folder that a command names, and that is there only afterwards, is that command's work."""
        earlier = run.note_folders() if run.note_folders else set()
        paths = earlier if any(not one.has_exited for one in run.offspring or ()) else set()
        words |= {os.path.basename(word).removesuffix(".git") for word in words if "/" in word}  # a clone's
        start = os.path.abspath(os.fsdecode(folder or ""))
        for word in words:
            path, missing = os.path.normpath(os.path.join(start, word)), ""
            while len(word) < MAX_PATH and path.startswith(self.roots) and not os.path.lexists(path):
                path, missing = os.path.dirname(path), path
            paths.update(filter(None, [missing]))
        run.note_folders = partial(self._note_folders, paths)

    def _note_folders(self, paths: set[str]) -> set[str]:
        """Returns those that are not there yet."""
        for path in (made := set(filter(os.path.isdir, paths))):
            self._note(path)
        return paths - made

    def _note(self, name: Any) -> None:
        if (path := os.path.abspath(os.fsdecode(name))).startswith(self.roots) and "__pycache__" not in path:
            self.outputs.add(path, self._kept.get(path))

    def is_rollouts(self, path: str, is_afresh: bool) -> bool:
        """Whether to load this file as it is now. A module's first plain `import` is not `is_afresh`.

        Such an import lasts for the whole process, so it is not how a grader reads each rollout's answer.
        """
        if path in self.outputs:
            return True
        if not (run := current_run()) or self._commanded_at < run.started_at:
            return False
        try:
            is_changed = time.time() - os.stat(path).st_ctime <= time.monotonic() - run.started_at + COARSE_S
        except OSError:
            return path in self._named
        if is_changed and path not in self._kept:
            self._note(path)
        return is_changed and (is_afresh or self.is_reloading or path in self._named)
