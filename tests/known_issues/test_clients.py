"""Open bugs that a user of the SDK meets."""

import pytest

pytestmark = pytest.mark.integration


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
