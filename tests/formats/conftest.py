import io
from functools import partial

import pytest

from clippool import formats


@pytest.fixture(scope="session")
def read():
    def read(content, metric=None, filter_name=None, **rules):
        """`content` is one file's, or a list of several. `metric` is one name, or a tuple of them."""
        files = content if isinstance(content, list) else [content]
        data = [one.encode() if isinstance(one, str) else one for one in files]
        sources = [formats.Source(f"file{at}", partial(io.BytesIO, one)) for at, one in enumerate(data)]
        metrics = (metric,) if isinstance(metric, str) else metric or ()
        return formats.read(sources, formats.Rules(metrics=metrics, filter_name=filter_name, **rules))

    return read


@pytest.fixture
def options(tmp_path, monkeypatch):
    """For `inspect_ai.eval`."""
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))
    return {"model": "mockllm/model", "display": "none", "log_dir": str(tmp_path / "logs")}
