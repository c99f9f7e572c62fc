"""Does to an idle cluster what an operator would, after damage to its files or the loss of a node."""

import json
import shutil
import time
from collections.abc import Callable
from pathlib import Path
from typing import get_args

from clippool.client import Undelivered
from clippool.model.errors import ClippoolError, Unavailable
from clippool.simulate.chaos import copies, damage
from clippool.simulate.chaos.faults import NOTICE_S
from clippool.simulate.chaos.site import Site, require
from clippool.simulate.chaos.stage import Stage
from clippool.simulate.checker import spools
from clippool.simulate.run import Tell

Trial = Callable[[Site], None]

TRIALS: dict[str, Trial] = {}
FIRST_PAGES = 6  # where a file's header and the roots of its trees lie


def trial(function: Trial) -> Trial:
    return TRIALS.setdefault(function.__name__, function)


@trial
def a_bit_flips_in_each_file(site: Site) -> None:
    """One file at a time: anywhere, in a key, in a value. The others stop in turn, so n1 must serve."""
    folder, jobs, draw = site.cluster.data_dir("n1"), site.stage.some_jobs(), site.stage.draw
    for target in get_args(damage.Target):
        wanted = list(damage.spellings(target, jobs))
        for index in range(len(damage.files(folder))):
            site.cluster.stop("n1")
            for path in damage.files(folder)[index : index + 1]:
                damage.flip_bits(path, wanted, draw)
            site.cluster.start("n1")
            site.stage.wait_healthy()
            for other in "n2", "n3":
                site.cluster.stop(other)
                require(not site.lost("n1"), f"n1 serves other bytes after a flip in {path.name}, {target}")
                site.cluster.start(other)
                site.stage.wait_healthy()
        site.back_up()
        site.is_whole()


@trial
def bad_pages_meet_backups_and_restores(site: Site) -> None:
    first = site.back_up()
    for shares in [0.2], [0.1, 0.3, 0.5], [0.4, 0.4, 0.6]:
        for act in site.back_up, lambda: site.operate("restore", first):
            site.rot(shares)
            with site.replacing_archives(*site.cluster.names):
                act()
            site.is_whole()


@trial
def first_pages_rot(site: Site) -> None:
    """On two nodes, so that only the third can read every job."""

    def zero(name: str) -> None:
        damage.zero_page(site.archive(name), page)

    for page in range(FIRST_PAGES):  # noqa: B007 - `zero` reads it
        for name in "n1", "n2":
            site.while_stopped([name], zero)
        with site.replacing_archives("n1", "n2"):
            site.back_up()
        site.is_whole()


def _rot_everywhere(site: Site, share: float, *, keeps_parity: bool) -> bool:
    """Returns whether an operator was asked to accept a loss."""
    site.cluster.stop(*site.cluster.names)
    damage.zero_page(site.archive("n1"), share)
    if not keeps_parity:
        shutil.rmtree(site.archive("n1") / "parity", ignore_errors=True)
    for name in "n2", "n3":
        damage.delete(path := site.archive(name))
        (shutil.copytree if site.archive("n1").is_dir() else shutil.copy)(site.archive("n1"), path)
    site.cluster.start(*site.cluster.names)
    return site.accept_loss_if_asked()


@trial
def parity_rebuilds_a_page_that_rots_on_every_node(site: Site) -> None:
    """It takes each small manifest too, so an operator may be asked."""
    for share in 0.2, 0.5, 0.8:
        _rot_everywhere(site, share, keeps_parity=True)
        site.back_up()
        site.is_whole()


@trial
def the_same_page_rots_on_every_node(site: Site) -> None:
    """With no parity, no answer is wrong, and no loss is silent: the backup names it, or an operator must
    accept it."""
    first = site.back_up()
    for share in 0.2, 0.5, 0.8:
        accepted = _rot_everywhere(site, share, keeps_parity=False)
        done = site.operate("backup", site.folder / f"short-{share}.db", "--json", code=None)
        told, held = json.loads(done.stdout), copies.held_by(site.cluster, "n2")
        bare, gone = set(told["without_reports"]), site.held.keys() - held.keys()
        for job, (result, reports) in held.items():
            owed = site.held[job][0], None if job in bare else site.held[job][1]
            require((result, reports) == owed, f"{job} is not served as before, or as the backup says")
        require(accepted or len(gone) == told["damaged"], f"{len(gone)} jobs are gone without a word")
        require(done.returncode == bool(bare or told["damaged"]), "the backup's exit code hides a loss")
        require(0 < len(bare | gone) < len(site.held) / 2, f"a page took {len(bare | gone)} jobs with it")
        site.operate("restore", first)
        site.is_whole()


@trial
def archives_are_deleted(site: Site) -> None:
    for names in ["n1"], ["n2", "n3"]:
        with site.replacing_archives(*names):
            give_up_at, paths = time.monotonic() + NOTICE_S, [site.archive(name) for name in names]
            for path in paths:
                damage.delete(path)
            while not all(path.exists() for path in paths):
                require(time.monotonic() < give_up_at, "a deleted archive is not noticed")
                time.sleep(0.01)
        site.is_whole()


def _delete_two_archives(site: Site) -> None:
    for name in "n1", "n2":
        damage.delete(site.archive(name))


@trial
def an_archive_is_deleted_while_the_last_good_copy_is_away(site: Site) -> None:
    """The other two may be healthy only if they have found the jobs again, as in their own logs."""
    site.cluster.pause("n3")
    _delete_two_archives(site)
    time.sleep(NOTICE_S)
    waiting = {"n1", "n2"}
    for _ in range(100):
        site.must_hold_all(*(healthy := {name for name in waiting if not site.cluster.trouble(name)}))
        waiting -= healthy
        time.sleep(0.1)
    site.cluster.resume("n3")
    site.is_whole()


@trial
def a_dead_node_is_removed(site: Site) -> None:
    for name in "n3", "n2":
        site.grow()
        site.fill(300)
        site.cluster.wipe(name)
        site.operate("remove", name)
        site.must_hold_all(*site.cluster.names)
        site.is_whole()


@trial
def a_dead_node_has_the_last_copies(site: Site) -> None:
    """Its removal must wait until the loss is accepted. After that, no answer may be wrong."""
    first = site.back_up()
    site.cluster.kill("n3")
    _delete_two_archives(site)
    site.operate("add")
    site.cluster.start("n4")
    site.operate("remove", "n3", "--timeout", "15", code=1)
    site.operate("accept-loss")
    site.operate("remove", "n3")
    site.stage.wait_healthy()
    site.operate("restore", first)
    site.is_whole()


@trial
def a_node_given_up_comes_back(site: Site) -> None:
    site.cluster.pause("n3")
    _delete_two_archives(site)
    site.operate("add")
    site.cluster.start("n4")
    site.operate("drain", "n3", "--timeout", "10", code=1)
    site.operate("accept-loss")
    site.operate("drain", "n3")
    site.cluster.resume("n3")
    site.cluster.wait_healthy(timeout_s=120)
    site.operate("remove", "n3")
    site.cluster.kill("n3")
    site.is_whole()


def _recover_without_n3(site: Site, harm_n2: Callable[[str], None]) -> None:
    """The runbook's "The ledger waits" and then "Jobs wait", with a job open."""
    with site.client() as client, client.reporter("w") as out:
        client.submit("open", shards=20, deadline_s=3600, close="manual")
        out.report_many("open", range(10), 0.5, 10, 20)
    site.cluster.wipe("n3")
    harm_n2("n2")
    site.cluster.start("n2")
    time.sleep(5)
    site.operate("recover", "--without", "n3")
    site.operate("add")
    site.cluster.start("n4")
    if site.operate("remove", "n3", "--timeout", "20", code=None).returncode:
        site.operate("accept-loss")
        site.operate("remove", "n3", "--timeout", "40")
    with site.client() as client, client.reporter("w") as out:
        out.report_many("open", range(20), 0.5, 10, 20)
        require(client.job("open").result(timeout=60).coverage == 1, "the open job lacks shards")
    site.is_whole()


@trial
def one_node_is_gone_and_another_restarts(site: Site) -> None:
    _recover_without_n3(site, site.cluster.power_off)


@trial
def two_nodes_are_gone(site: Site) -> None:
    _recover_without_n3(site, site.cluster.wipe)


@trial
def two_of_five_nodes_are_away(site: Site) -> None:
    """Only the jobs with no quorum wait, one `Reporter` serves the rest, and a listing says it is partial."""
    jobs = [f"open-{number}" for number in range(60)]
    site.grow()
    site.grow()
    with site.client() as client:
        for job in jobs:
            client.submit(job, shards=5, deadline_s=3600)
    for away in ("n4", "n5"), ("n1", "n5"), ("n2", "n4"):
        here = [name for name in site.cluster.names if name not in away]
        site.cluster.pause(*away)
        with site.client(*here, timeout_s=3) as client:
            answers: dict[str, str] = {}
            for job in jobs[:15]:
                try:
                    answers[job] = client.job(job).status().status
                except Unavailable:
                    answers[job] = "waits"
            out = client.reporter("w")
            for job in sorted(answers, key=lambda job: answers[job] != "waits"):
                out.report_many(job, range(5), 0.5, 10, 20)
            for job in (job for job in answers if answers[job] == "running"):
                client.job(job).result(timeout=60)
            page = json.loads(client.call("GET", "/v1/jobs?limit=500", timeout=30).body)
            listed = {row["id"] for row in page["jobs"]}
            require(page.get("partial") or listed >= set(jobs), "a listing lacks jobs, and is not partial")
            site.cluster.resume(*away)
            try:
                out.close(timeout=60)
            except Undelivered as error:
                require(False, f"reports were lost: {error}")
        jobs = jobs[15:]
        site.is_whole()


@trial
def workers_with_spools_are_killed(site: Site) -> None:
    for job in map("spooled-{}".format, range(3)):
        require(not any((wrong := spools.run(job, site.folder / job)).values()), str(wrong))


def run(name: str, folder: Path, jobs: int, seed: int, tell: Tell) -> str | None:
    """Returns what was broken. At the end, each disk of a three-node cluster must hold every job."""
    stage = Stage(folder / "cluster", reducers=1, seed=seed)
    site = Site(folder, stage, tell)
    try:
        with stage.running():
            site.fill(jobs)
            TRIALS[name](site)
            if len(stage.names) == 3:
                time.sleep(copies.COPY_WITHIN_S)
                site.must_hold_all(*stage.names)
        site.try_copies()
    except ClippoolError as error:
        return f"{type(error).__name__}: {error}"
    shutil.rmtree(folder)
    return None
