import pytest


@pytest.fixture
def no_damage():
    """An `on_damage` that fails the test. Raising would not: the event loop swallows a callback's errors."""
    calls = []
    yield lambda: calls.append(True)
    assert not calls, "a sound archive was set aside"
