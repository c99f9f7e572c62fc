"""Crosses fences, witnesses and zones with bad disks and an operator's commands, under the checker's load.

    python benchmarks/crossed_faults.py STORY FOLDER [--seed N] [--older PYTHONPATH]

Each story is a fixed order of faults on a real cluster with TLS, and stays within the promises' assumptions.
It needs root, takes a few minutes, and exits 1 if the cluster stalls or the record breaks a rule.
"""

import argparse
import contextlib
import json
import shutil
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from clippool.client import Client
from clippool.model.errors import Unavailable
from clippool.simulate.chaos import copies, damage, runs
from clippool.simulate.chaos.faults import FAULTS, Fault
from clippool.simulate.chaos.stage import Stage, new_folder
from clippool.simulate.checker import load, steady

FENCED_S = 16  # with `runs.MIXED_TUNING`, this stands for the manual's minute
LAG_S = 2
PATIENCE_S = 75


def say(text: str) -> None:
    print(f"{time.strftime('%X')} {time.monotonic():.1f}  {text}", flush=True)


class Hands:
    def __init__(self, stage: Stage) -> None:
        self.stage, self.cluster = stage, stage.cluster

    def healthy(self, what: str, *names: str) -> None:
        start = time.monotonic()
        self.cluster.start(*names)
        self.cluster.wait_healthy(*names, timeout_s=PATIENCE_S)
        say(f"{what}: healthy in {time.monotonic() - start:.1f} s")

    def all_back(self, what: str) -> None:
        self.stage.sandbox.heal()
        self.cluster.resume(*self.stage.names)
        self.healthy(what, *self.stage.names)

    def wait_for_moves(self) -> None:
        """A node that is taking a slot is briefly unhealthy, and the last reads would leave it out."""
        give_up_at = time.monotonic() + PATIENCE_S
        with Client(self.cluster.urls) as client:
            while time.monotonic() < give_up_at:
                time.sleep(LAG_S)
                if (counts := client.cluster().partitions) and not counts.moving:
                    return
        raise Unavailable("partitions are still moving")

    def machine_of(self, name: str, *newcomers: str) -> str:
        """Its address. The newcomers will run there too."""
        sandbox, prefix = self.stage.sandbox, self.stage.sandbox.prefix
        sandbox.prefix = lambda one: prefix(name if one in newcomers else one)  # type: ignore[method-assign,assignment]
        return sandbox.addresses[name]

    def cut(self, *names: str) -> None:
        """From the other nodes. Clients still reach them."""
        far = [name for name in self.stage.sandbox.addresses if name not in names]
        self.stage.sandbox.drop(far, names)
        self.stage.sandbox.drop(names, far)

    def lag(self, *names: str) -> None:
        """The latest reports are then only on the other nodes. It ends every cut."""
        self.cut(*names)
        time.sleep(LAG_S)
        self.stage.sandbox.heal()

    def copy(self, name: str) -> Path:
        folder = self.cluster.dir / f"copy-{name}-{time.monotonic_ns()}"
        with copies.paused(self.cluster, name):
            damage.copy(self.cluster.data_dir(name), folder)
        return folder

    def swap(self, name: str, copy: Path | None, *, reboot: bool = True) -> None:
        """Leaves the node down, with that copy or an empty disk."""
        (self.cluster.power_off if reboot else self.cluster.kill)(name)
        damage.empty(self.cluster.data_dir(name))
        if copy:
            damage.copy(copy, self.cluster.data_dir(name))
            shutil.rmtree(copy)

    def waits(self, what: str, *names: str) -> None:
        self.cluster.start(*names)
        time.sleep(8)
        say(f"{what}: {(self.cluster.trouble(names[0]) or 'HEALTHY')[:200]}")

    def operate(self, verb: str, *words: object) -> None:
        start, done = time.monotonic(), copies.operate(self.cluster.dir, verb, *words)
        say(f"{verb} {words}: exit {done.returncode} in {time.monotonic() - start:.1f} s")
        if done.returncode:
            raise Unavailable(f"{verb}: {(done.stdout + done.stderr)[-600:]}")


def old_copies(do: Hands) -> None:
    for reboot in False, True:
        before = do.copy("n1")
        do.lag("n2")
        do.cut("n3")
        do.swap("n1", before, reboot=reboot)
        do.waits(f"a copy with no fence, {reboot=}", "n1")
        do.all_back("the third returns")
    before = do.copy("n1")
    do.lag("n2")
    do.cut("n3")
    time.sleep(FENCED_S)
    for name, reboot in ("n1", False), ("n2", True):
        after = do.copy(name)
        time.sleep(LAG_S)
        do.swap(name, after, reboot=reboot)
        do.healthy(f"a copy from after the fence, {reboot=}", "n1", "n2")
    do.swap("n1", before, reboot=False)
    do.stage.sandbox.heal()
    do.cut("n2")
    do.waits("a copy from before the fence, beside only the fenced node", "n1")
    do.all_back("the third returns")


def absences_in_turn(do: Hands) -> None:
    do.cluster.pause("n3")
    time.sleep(FENCED_S)
    first = do.copy("n1")
    do.all_back("a pause past the fence")
    do.lag("n3")
    do.cluster.kill("n2")
    time.sleep(FENCED_S)
    do.cluster.power_off("n1", "n3")
    do.healthy("both reboot in the second absence", "n1", "n3")
    do.cluster.kill("n3")
    do.swap("n1", first)
    do.waits("a copy from the first absence, beside the second absentee", "n1", "n2")
    do.all_back("the third returns")
    do.swap("n3", None)
    time.sleep(FENCED_S)
    do.cluster.power_off("n1", "n2")
    do.all_back("all lose power, and the fenced node returns empty")


def commands(do: Hands) -> None:
    do.cluster.power_off("n3")
    time.sleep(FENCED_S)
    do.operate("add", "--host", do.machine_of("n3", "n5"), "--name", "n5")
    do.healthy("a node is added in an absence", "n5")
    before = do.copy("n2")
    do.operate("drain", "n1", "--timeout", PATIENCE_S)
    do.swap("n2", before)
    do.healthy("a copy from before the drain", "n1", "n2", "n4", "n5")
    do.operate("drain", "n1", "--undo")
    do.operate("remove", "n3", "--timeout", PATIENCE_S)
    do.cluster.power_off(*do.stage.names)
    do.all_back("all lose power")


def replacing(do: Hands) -> None:
    old = do.cluster.config.node("n3")
    host = do.machine_of("n3", "n4", "n5")
    before = do.copy("n1")
    do.lag("n2")
    do.cluster.pause("n3")
    time.sleep(FENCED_S)
    with ThreadPoolExecutor() as pool:
        done = pool.submit(do.operate, "replace", "n3", "--host", host, "--timeout", PATIENCE_S)
        while "n4" not in do.stage.names and not done.done():
            time.sleep(0.1)
        do.cluster.start("n4")
        time.sleep(4)
        do.cluster.power_off("n2")
        do.cluster.start("n2")
        done.result()
    do.healthy("a reboot during a replace", "n1", "n2", "n4")
    do.swap("n1", before)
    do.cluster.resume("n3")
    do.healthy("a copy from before it, as the replaced node wakes", "n1", "n2", "n4")
    do.cluster.kill("n3")
    do.operate("add", "--host", host, "--name", "n5", "--port", old.port)
    do.all_back("a new node has the address that the clients know")


def zones(do: Hands) -> None:
    do.operate("zones", "n1=a,n2=a,n3=b,n4=b,n5=c,n6=c", "--timeout", 2 * PATIENCE_S)
    do.all_back("zones are given")
    do.lag("n3", "n4")
    for name in "n1", "n2":
        do.swap(name, None)
    time.sleep(FENCED_S)
    do.cluster.power_off("n5", "n6")
    do.healthy("a zone reboots while another is down", "n3", "n4", "n5", "n6")
    do.all_back("a zone returns empty")
    old = {name: do.copy(name) for name in ("n3", "n4")}
    do.lag("n1", "n2")
    do.cut(*old)
    time.sleep(FENCED_S)
    for name, copy in old.items():
        do.swap(name, copy, reboot=False)
    do.all_back("a zone returns on old copies")


def five(do: Hands) -> None:
    do.operate("ledger", "n1,n2,n3,n4,n5", "--timeout", 2 * PATIENCE_S)
    do.all_back("five replicas")
    before = {name: do.copy(name) for name in ("n3", "n4")}
    do.lag("n1", "n2")
    do.cut("n5")
    time.sleep(FENCED_S)
    after = {name: do.copy(name) for name in ("n1", "n2")}
    with copies.paused(do.cluster, "n3"):
        time.sleep(LAG_S)
        do.cluster.power_off(*after)
    for name, copy in after.items():
        do.swap(name, copy)
    do.healthy("two copies from after the fence", "n1", "n2", "n3", "n4")
    do.cluster.power_off("n1", "n2", "n3", "n4")
    do.healthy("all four reboot", "n1", "n2", "n3", "n4")
    for name, copy in before.items():
        do.swap(name, copy, reboot=False)
    do.stage.sandbox.heal()
    do.cut("n1", "n2")
    do.waits("two copies from before the fence, beside only the fenced node", "n3", "n4")
    do.all_back("all return")


def upgrade(do: Hands) -> None:
    """It needs `--older`."""

    def upgraded(name: str) -> str:
        do.cluster.stop(name)
        do.stage.releases[name] = []
        return name

    do.lag("n2")
    do.cluster.power_off("n3")
    do.waits("an upgrade with a node down", upgraded("n1"))
    do.operate("recover", "--without", "n3")
    do.healthy("it is given up", "n1", "n2")
    do.healthy("the second is upgraded", upgraded("n2"), "n1")
    do.waits("the third returns on the old release", "n3")
    do.cluster.kill("n1")
    do.healthy("a restart beside it", "n1", "n2")
    upgraded("n3")
    do.all_back("the third is upgraded")


NODES: dict[Callable[[Hands], None], int] = {
    old_copies: 3,
    absences_in_turn: 3,
    commands: 4,
    replacing: 3,
    zones: 6,
    five: 5,
    upgrade: 3,
}


def main() -> None:
    stories = {story.__name__: story for story in NODES}
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("story", choices=stories)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--older")
    options = parser.parse_args()
    story = stories[options.story]

    @contextlib.contextmanager
    def cause(stage: Stage, _: list[str]) -> Iterator[None]:
        story(do := Hands(stage))
        do.wait_for_moves()
        yield

    FAULTS[options.story] = Fault(cause, harms_disk=True, needs_sandbox=True)
    how: dict[str, Any] = {"seed": options.seed, "tuning": runs.MIXED_TUNING, "old": options.older}
    with (
        new_folder(options.folder) as folder,
        runs.staged(folder, NODES[story], 1, [options.story], say, **how) as (stage, kinds),
    ):
        shape = steady.shape_of(options.seed, shards=100, workers=10, rate=2)
        plan = load.Plan(folder=folder, steady=shape, tokens={}, teams=1, light=True, release=options.older)
        summary = runs.MixedRun(stage, plan, 0, say).run(kinds, 1, None, forge=False)
    for violation in summary.pop("violations")[:30]:
        print(json.dumps(violation)[:700])
    print(json.dumps(summary))
    sys.exit(bool(summary["broken"]))


if __name__ == "__main__":
    main()
