"""Whose fault a failed import is, by the files in its traceback."""

import os

import pytest
from inspect_ai.log import EvalError

from clippool.inspect.epochs import _is_of_worker


@pytest.mark.parametrize(
    ("frame", "is_of_worker"),
    [("pyarrow/array.pxi", True), ("{}/old.zip/helper.py", True), ("{}/gone.py", False), ("<string>", False)],
)
def test_compiled_and_zipped_code_was_installed(tmp_path, frame, is_of_worker):
    (tmp_path / "old.zip").touch()
    os.utime(tmp_path / "old.zip", (1, 1))
    lines = f'Traceback (most recent call last):\n  File "{frame.format(tmp_path)}", line 1, in run\n'
    error = EvalError(message="ModuleNotFoundError('pandas')", traceback=lines, traceback_ansi="")
    assert _is_of_worker(error) == is_of_worker
