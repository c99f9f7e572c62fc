"""Runs the examples of README.md and docs/, each page in order, in an empty folder, on a cluster of its own.

`python` blocks share one namespace. `pycon` blocks are doctests in it. `sh` and `bash` blocks run under
`set -e`. Other blocks are only shown. A comment on the line above a block changes that:

    <!-- not run: REASON -->    the block is only shown
    <!-- file: NAME -->         the block is saved as NAME, for later ones to use
    <!-- exit: CODE -->         the shell block must end with this exit code
"""

import contextlib
import doctest
import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

import pytest

from clippool.node.local import LocalCluster

pytestmark = pytest.mark.integration

ROOT = Path(__file__).parent.parent
PAGES = [ROOT / "README.md", *sorted(ROOT.glob("docs/**/*.md"))]
PAGE_TIMEOUT_S = 300
BLOCK = re.compile(
    r"(?:^<!-- (not run|file|exit): ([^\n]+?) -->\n+)?^```(\w*)[^\n]*\n(.*?)^```$", re.MULTILINE | re.DOTALL
)


class Block(NamedTuple):
    line: int
    mark: str | None
    argument: str | None
    language: str
    code: str


def blocks_to_run(page):
    text = page.read_text()
    blocks = [Block(text.count("\n", 0, found.start(4)), *found.groups()) for found in BLOCK.finditer(text)]
    runs = ("python", "pycon", "sh", "bash")
    return [one for one in blocks if one.mark == "file" or (one.language in runs and one.mark != "not run")]


def run_page(page):
    names = {"__name__": "__main__"}
    sys.path.insert(0, os.getcwd())
    for block in blocks_to_run(page):
        print(f"--- {page.name}, line {block.line}", flush=True)
        if block.mark == "file":
            Path(block.argument).write_text(block.code)
        elif block.language == "python":
            exec(compile("\n" * block.line + block.code, str(page), "exec"), names)
        elif block.language == "pycon":
            test = doctest.DocTestParser().get_doctest(block.code, names, page.name, str(page), block.line)
            assert not doctest.DocTestRunner(optionflags=doctest.ELLIPSIS).run(test, clear_globs=False).failed
            names.update(test.globs)
        else:
            code = subprocess.run(["bash", "-eo", "pipefail", "-c", block.code]).returncode
            assert code == int(block.argument or 0), f"the block ended with exit code {code}"


def run_in_child(page, folder, env):
    """The exit code and the output. Whatever the page left running in the background is killed."""
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with open(folder / ".output", "w+") as output:
        child = subprocess.Popen(
            [sys.executable, "-P", __file__, page],
            cwd=folder,
            env=os.environ | env | {"PATH": path, "no_proxy": "127.0.0.1"},
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            process_group=0,
        )
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(PAGE_TIMEOUT_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(child.pid, signal.SIGKILL)
        output.seek(0)
        return child.wait(), output.read()


@pytest.mark.parametrize("page", [page for page in PAGES if blocks_to_run(page)], ids=lambda page: page.name)
def test_the_examples_run(page, tmp_path, tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("cluster"), reducers=1) as cluster:
        code, output = run_in_child(page, tmp_path, cluster.env())
    assert code == 0, output[-4000:]


@pytest.mark.parametrize("block", ["python\n1 / 0", "sh\nfalse\ntrue", "pycon\n>>> 1 + 1\n3"])
def test_a_broken_example_fails(block, tmp_path):
    page = tmp_path / "page.md"
    page.write_text(f"```{block}\n```\n")
    assert run_in_child(page, tmp_path, {})[0] == 1
    page.write_text(f"<!-- not run: it is broken -->\n```{block}\n```\n")
    assert not blocks_to_run(page)


def anchors_of(page):
    headings = re.findall(r"^#+ (.*)", BLOCK.sub("", page.read_text()), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@pytest.mark.parametrize("page", [*PAGES, ROOT / "CHANGELOG.md"], ids=lambda page: page.name)
def test_links_to_files_and_headings_lead_somewhere(page):
    for name, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)", BLOCK.sub("", page.read_text())):
        target = page.parent / name if name else page
        assert target.exists() and (not anchor or anchor in anchors_of(target)), f"{name}#{anchor}"


if __name__ == "__main__":
    run_page(Path(sys.argv[1]))
