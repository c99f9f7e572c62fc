"""Open bugs of scheduling. The README's known issues describe each."""

import pytest

pytestmark = pytest.mark.slow


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
