"""The blocking client offers all that the async one does."""

import inspect
import pickle

import pytest

from clippool.client.api.aio import AsyncClient, AsyncJobHandle
from clippool.client.api.sync import Client, JobHandle


@pytest.mark.parametrize(("source", "blocking"), [(AsyncClient, Client), (AsyncJobHandle, JobHandle)])
def test_each_method_has_a_blocking_form_that_can_be_sent_to_a_pool(source, blocking):
    for name in (name for name in vars(source) if not name.startswith("_")):
        assert not inspect.iscoroutinefunction(method := getattr(blocking, name))
        assert pickle.loads(pickle.dumps(method)) is method


def test_help_on_a_blocking_method_shows_its_options_and_its_text():
    assert "lower_is_better" in inspect.signature(Client.rank).parameters
    assert JobHandle.extend.__doc__ == AsyncJobHandle.extend.__doc__
