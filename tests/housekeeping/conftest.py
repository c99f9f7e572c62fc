import pytest

from tests.commands import run
from tests.security.lab import Lab


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab(tmp_path_factory.mktemp("lab")) as running:
        running.teams = running.add_tokens(red="", blue="", capped="")
        running.command = lambda token, *arguments: run(
            *arguments, env=running.env() | {"CLIPPOOL_TOKEN": token}
        )
        yield running
