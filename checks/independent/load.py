"""Loads a cluster until SIGTERM or --seconds, lets the jobs finish, then reads everything from every node."""

import argparse
import asyncio
import contextlib
import json
import logging
import os
import random
import signal
import sys
import time
import traceback
from pathlib import Path

import crowd
import shard_task
from recorder import Recorder
from stories import Stories

import clippool

SWEEP_LANES = 32
SWEEP_TRIES = 20
FLOOD_EVERY_S = 100
WALK_EVERY_S = 6
WORKERS = 4
MIX = {
    Stories.full: 5,
    Stories.closed_in_a_race: 6,
    Stories.cancelled_in_a_race: 3,
    Stories.deadline_in_a_race: 3,
    Stories.starved_then_resumed: 1,
    Stories.rival_specs: 1,
    Stories.twins: 2,
    Stories.by_reporter: 3,
    Stories.without_the_role: 0.3,
}


async def lane(stories, stop, mix, pause_s=0.1):
    while not stop.is_set():
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(stop.wait(), pause_s)
            return
        try:
            await random.choices(list(mix), list(mix.values()))[0](stories)
        except Exception:
            stories.rec.write(traceback.format_exc(), op="crash", job=None, t0=0, t1=0, status=0, node="")


async def reader(stories, node):
    """Stays with one node, whatever side of a partition it is on."""
    while True:
        await asyncio.sleep(0.04)
        draw = random.random()
        if draw < 0.02:
            answer = await stories.rec.once(node, "list", None, query="?limit=5")
        elif draw < 0.1 or not stories.hot:
            answer = await stories.rec.once(node, "health", None)
        elif draw < 0.2:
            answer = await stories.rec.once(
                node, "counted", random.choice([*stories.hot, *stories.tried[::50]])
            )
        else:
            answer = await stories.rec.once(
                node, "get", random.choice(stories.hot if draw < 0.7 else stories.tried)
            )
        if answer.status == 0:
            await asyncio.sleep(0.3)


async def restarting_worker(args, token, number):
    env = os.environ | {"CLIPPOOL_URL": args.urls, "CLIPPOOL_TOKEN": token}
    env |= {"CLIPPOOL_CA": args.ca} if args.ca else {}
    command = [
        *args.clippool.split(),
        "worker",
        "--task",
        shard_task.NAME,
        "--slots",
        "3",
        "--zone",
        f"z{number}",
    ]
    with open(f"{args.record}.worker{number}.log", "w") as log:
        while True:
            process = await asyncio.create_subprocess_exec(
                *command, env=env, cwd=Path(__file__).parent, stdout=log, stderr=log, start_new_session=True
            )
            try:
                await asyncio.sleep(random.uniform(20, 80))
            finally:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
                await process.wait()


async def insist(rec, node, op, job, query=""):
    for _ in range(SWEEP_TRIES):
        answer = await rec.once(node, op, job, query=query)
        if answer.status not in (0, 503):
            break
        await asyncio.sleep(0.25)
    return answer


async def sweep(rec, jobs):
    nodes = [url for url in rec.urls if (await rec.once(url, "health", None)).status == 200]
    start, todo, listed, cursor = time.monotonic(), list(jobs), [], ""

    async def read():
        while todo:
            job = todo.pop()
            for node in nodes:
                if (await insist(rec, node, "get", job)).status == 200:
                    await insist(rec, node, "counted", job)

    await asyncio.gather(*(read() for _ in range(SWEEP_LANES)))
    while nodes and cursor is not None:
        answer = await insist(rec, random.choice(nodes), "list", None, f"?limit=500&cursor={cursor}")
        page = answer.json() if answer.status == 200 else {"jobs": []}
        listed += [job["id"] for job in page["jobs"]]
        cursor = page.get("next")
    sent = {"nodes": nodes, "jobs": jobs, "listed": listed}
    rec.write("", op="sweep", job=None, node="", sent=sent, status=0, t0=start, t1=time.monotonic())


async def main(args):
    tokens, urls = json.loads(Path(args.tokens).read_text())["tokens"], args.urls.split(",")
    rec, stop, loop = (
        Recorder(args.record, urls, tokens, args.ca),
        asyncio.Event(),
        asyncio.get_running_loop(),
    )
    loop.add_signal_handler(signal.SIGTERM, stop.set)
    loop.call_later(args.seconds, stop.set)
    async with clippool.AsyncClient(url=urls, token=tokens["report"], ca=args.ca) as sdk:
        stories = Stories(rec, sdk, args.prefix)
        lanes = [lane(stories, stop, MIX) for _ in range(args.lanes)]
        lanes += [lane(stories, stop, {Stories.long_lived: 1}) for _ in range(args.lanes // 2)]
        helpers = [reader(stories, url) for url in urls for _ in range(2)]
        if args.crowds:
            lanes += [lane(stories, stop, {story: 1}) for story in (crowd.crowd, crowd.busy_crowd)]
            lanes += [lane(stories, stop, {crowd.walk: 1}, WALK_EVERY_S)]
        if args.extras:
            lanes += [lane(stories, stop, {Stories.by_workers: 1}) for _ in range(3)]
            lanes += [lane(stories, stop, {Stories.flood: 1}, FLOOD_EVERY_S)]
            helpers += [restarting_worker(args, tokens["report"], number) for number in range(WORKERS)]
        lanes, helpers = [*map(asyncio.create_task, lanes)], [*map(asyncio.create_task, helpers)]
        while not stop.is_set():
            print(f"{time.time():.0f} monotonic={time.monotonic():.0f} jobs={len(stories.tried)}", flush=True)
            await asyncio.sleep(2)
        await asyncio.wait(lanes, timeout=args.settle_s)
        for task in lanes + helpers:
            task.cancel()
        await asyncio.wait(lanes + helpers + list(stories.side_calls), timeout=10)
        await sweep(rec, stories.tried)
        await rec.close()
        print("done", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", required=True, help="every node, spares too, comma-separated")
    parser.add_argument("--tokens", required=True, help="a file with the output of `clippool init --json`")
    parser.add_argument("--ca", help="the cluster's CA certificate, by its absolute path")
    parser.add_argument("--record", required=True, help="the file to write")
    parser.add_argument("--prefix", required=True, help="starts each job id; unique to this process")
    parser.add_argument("--seconds", type=float, default=3600)
    parser.add_argument("--settle-s", type=float, default=90, help="how long open jobs get to close")
    parser.add_argument("--lanes", type=int, default=16, help="short jobs at a time")
    parser.add_argument("--crowds", action="store_true", help="also run crowds of jobs, and walk the listing")
    parser.add_argument("--extras", action="store_true", help="also run real workers, and floods of jobs")
    parser.add_argument(
        "--clippool", default=str(Path(sys.executable).with_name("clippool")), help="the command"
    )
    logging.getLogger("clippool.reporter").setLevel(logging.ERROR)  # late reports are in the record
    asyncio.run(main(parser.parse_args()))
