"""A replay gives the bits and the types that the function itself gives."""

import logging
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import clippool
from benchmarks.sweeps import SETUPS, sweep
from clippool.model.codec import to_json
from clippool.pooling import fused, recording
from clippool.pooling._replay import Paths
from clippool.pooling.rehearsal import rehearse
from clippool.pooling.reports import Workers
from tests.pooling.hostile import brittle_case, extreme_case, hostile_case
from tests.pooling.hostile_draws import case_with_draws


@pytest.fixture
def eagerly():
    token = fused.is_rehearsal.set(True)
    yield
    fused.is_rehearsal.reset(token)


def scaled(x, by=2):
    return x * by if x[0] > 0 else -x


def test_a_replay_ends_at_a_branch_that_no_recording_took():
    paths, up, down = Paths(), np.ones(3), -np.ones(3)
    paths.add(recording.record(scaled, (up,))[1])
    assert paths.replay((3 * up,)).tolist() == [6] * 3 and paths.replay((down,)) is NotImplemented
    paths.add(recording.record(scaled, (down,))[1])
    before = sys.getrefcount(up)
    assert paths.replay((up,)).tolist() == [2] * 3 and paths.replay((3 * down,)).tolist() == [3] * 3
    assert sys.getrefcount(up) == before


def test_a_recording_with_a_default_does_not_serve_a_call_without_it(eagerly):
    quick, x = fused.fused(scaled), np.ones(1)
    assert [quick(x)[0], quick(x, 5)[0], quick(x)[0], quick(x, by=7)[0]] == [2, 5, 2, 7]


def test_a_function_that_cannot_be_recorded_still_runs(eagerly):
    quick = fused.fused(lambda x: f"{x}")
    assert [quick(1), quick(2)] == ["1", "2"]


def test_workers_whose_keys_differ_only_in_their_low_bits_are_told_apart():
    assert Workers(np.array([3, 0, 2, 3, 0, 1], np.uint64)).of_report.tolist() == [4, 0, 3, 4, 1, 2]


@pytest.mark.slow
def test_results_have_the_same_bytes_with_and_without_c(eagerly, monkeypatch, caplog):
    rng = np.random.default_rng(0)
    kinds = hostile_case, brittle_case, case_with_draws, lambda rng: extreme_case(rng)[0]
    cases = [kind(rng) for kind in kinds for _ in range(120)]
    pairs = [sweep(rng, [0, 0.05], 300, setup) for setup in SETUPS for _ in range(4)]

    def results():
        return [to_json(one.pool()) for one in cases] + [to_json(clippool.compare(*one)) for one in pairs]

    assert fused.is_exact()
    with caplog.at_level(logging.INFO, recording.logger.name):
        rehearse()
        recorded, again = results(), results()
    assert not [one.message for one in caplog.records if one.name == recording.logger.name]
    with ThreadPoolExecutor(3) as threads:
        at_once = [threads.submit(results) for _ in range(3)]
    monkeypatch.setattr(fused, "_replay", None)
    assert [recorded, again, *(one.result() for one in at_once)] == [results()] * 5
