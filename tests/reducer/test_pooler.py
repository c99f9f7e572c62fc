import asyncio

from clippool.reducer.pooler import MAX_JOBS_PER_TURN, Pooler


def test_a_crowd_of_jobs_leaves_the_loop_its_turns_and_those_that_it_leads_go_first():
    events = []

    def work(rank):
        events.append(rank)
        return f"result {rank}"

    async def main():
        pooler, ranks = Pooler(asyncio.to_thread), [2, 0, 1] * 200
        results = asyncio.gather(*(pooler.run(lambda rank=rank: work(rank), 2000, rank) for rank in ranks))
        while not results.done():
            events.append("|")
            await asyncio.sleep(0)
        assert results.result() == [f"result {rank}" for rank in ranks]

    asyncio.run(main())
    turns = "".join(map(str, events)).split("|")
    assert max(map(len, turns)) == MAX_JOBS_PER_TURN
    assert "".join(turns) == "0" * 200 + "1" * 200 + "2" * 200
