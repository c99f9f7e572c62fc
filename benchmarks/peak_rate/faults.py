"""What may befall the node that leads the first task. Each is a generator that yields how long to wait."""

import time

SLOW_SYNC_S, STARVED_PERIOD_S, MOVE_EVERY_S = 0.25, 0.1, 3.0
SURGE = 7  # times the slots. That is five times capacity, for a fleet that used 70% of it


def kill(site, name, for_s):
    site.cluster.kill(name)
    yield for_s
    site.cluster.start(name)


def restart_all(site, _, for_s):
    site.cluster.kill(*site.cluster.names)
    yield for_s
    site.cluster.start(*site.cluster.names)


def pause(site, name, for_s):
    site.cluster.pause(name)
    yield for_s
    site.cluster.resume(name)


def cut_inward(site, name, for_s):
    site.sandbox.drop(set(site.cluster.names) - {name}, [name])
    yield for_s
    site.sandbox.heal()


def cut_outward(site, name, for_s):
    site.sandbox.drop([name], set(site.cluster.names) - {name})
    yield for_s
    site.sandbox.heal()


def starve(site, name, for_s, *others):
    until = time.monotonic() + for_s
    while time.monotonic() < until:
        site.cluster.pause(name, *others)
        yield (1 - site.starved_share) * STARVED_PERIOD_S
        site.cluster.resume(name, *others)
        yield site.starved_share * STARVED_PERIOD_S


def starve_all(site, name, for_s):
    return starve(site, name, for_s, *set(site.cluster.names) - {name})


def surge(site, _, for_s):
    site.board.surge[0] = SURGE
    yield for_s
    site.board.surge[0] = 1


def slow_disk(site, name, for_s):
    (flag := site.folder / f"{name}.slow").touch()
    yield for_s
    flag.unlink()


def keep_moving(site, name, for_s):
    """Its tasks leave it and come back, again and again."""
    for _ in range(round(for_s / MOVE_EVERY_S / 2)):
        yield from pause(site, name, MOVE_EVERY_S)
        yield MOVE_EVERY_S


FAULTS = {
    fault.__name__.replace("_", "-"): fault
    for fault in (
        kill,
        restart_all,
        pause,
        cut_inward,
        cut_outward,
        starve,
        starve_all,
        slow_disk,
        keep_moving,
        surge,
    )
}
