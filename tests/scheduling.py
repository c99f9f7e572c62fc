"""Which tests `make quick` runs, and how `make test` spreads all of them over its processes."""

import os
import sys
import zlib

import pytest

# These folders and files have the longest tests, which start early so that none is left for the end.
LONGEST = {"deploy", "faults", "migration", "seeded", "test_model.py", "test_packaging.py"}
LEFT_OUT_OF_QUICK = {
    "integration": "it opens a socket or starts a process",
    "slow": "its cases together take over half a second",
}
DOES_NOT_APPLY = "does not apply"  # in the reason for a skip that no tool would prevent
_INTEGRATION_EVENTS = {"socket.bind", "socket.connect", "subprocess.Popen", "os.fork"}
_guarded = []  # the quick test that is running


def pytest_addoption(parser):
    parser.addoption("--quick", action="store_true", help="leave out the integration tests and the slow ones")
    parser.addoption("--pool", choices=["clusters", "compute"], help="run only that part of `make test`")
    parser.addoption("--no-skips", action="store_true", help="fail a test that lacks a tool or a right")


def pytest_configure(config):
    for name, meaning in LEFT_OUT_OF_QUICK.items():
        config.addinivalue_line("markers", f"{name}: {meaning}")
    config.addinivalue_line("markers", "computes: it starts processes, but only to keep one core busy")
    if config.option.quick:
        os.environ["CLIPPOOL_PROCESSES"] = "1"  # or a ranking would fork
        sys.addaudithook(_refuse_integration)


def _refuse_integration(event, _arguments):
    if _guarded and event in _INTEGRATION_EVENTS:
        pytest.fail(f"{event} in a quick test: mark it `integration`")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    _guarded.append(item)
    try:
        return (yield)
    finally:
        _guarded.clear()


def _unskipped(config, report):
    if config.option.no_skips and report.skipped and not hasattr(report, "wasxfail"):
        reason = report.longrepr[-1]
        if DOES_NOT_APPLY not in reason:
            report.outcome, report.longrepr = "failed", f"{reason}, which --no-skips does not allow"
    return report


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    return _unskipped(item.config, (yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report(collector):
    return _unskipped(collector.config, (yield))


def _is_quick(item):
    return "cluster" not in item.fixturenames and not any(map(item.get_closest_marker, LEFT_OUT_OF_QUICK))


def _pools(items):
    """A file whose tests share a fixture stays in one pool."""
    acting = {
        item for item in items if "cluster" in item.fixturenames or item.get_closest_marker("integration")
    }
    acting -= {item for item in acting if item.get_closest_marker("computes")}
    files = {item.path for item in acting if _shares_a_fixture(item)}
    acting |= {item for item in items if item.path in files and _shares_a_fixture(item)}
    return {item: "clusters" if item in acting else "compute" for item in items}


def _shares_a_fixture(item):
    return any(found[-1].scope == "module" for found in item._fixtureinfo.name2fixturedefs.values())


def _turn(item):
    """A fixed shuffle. A cluster's test needs several cores, so many at once would starve each other."""
    if _shares_a_fixture(item):  # such a file runs whole, and in its own order
        return zlib.crc32(item.path.name.encode()) * 0.6
    place = item.path.name if item.path.parent.name == "tests" else item.path.parent.name
    return zlib.crc32(item.nodeid.encode()) * (0.6 if place in LONGEST else 1)


def _keep_only(config, items, is_kept):
    config.hook.pytest_deselected(items=[item for item in items if not is_kept(item)])
    items[:] = filter(is_kept, items)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    if config.option.quick:
        _keep_only(config, items, _is_quick)
    if config.option.pool:
        pools = _pools(items)
        _keep_only(config, items, lambda item: pools[item] == config.option.pool)
    for item in filter(_shares_a_fixture, items):
        item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}"))
    items.sort(key=_turn)
