"""Shows a reader of an open job only what a quorum holds, so that no close can leave it out.

A row that one replica of the quorum lacks may have been acknowledged, so it cannot be hidden. It may also be
on no other disk. So the replicas are asked again, until a quorum has all of the first answers. Nearly always
the row was only on its way, and one more trip does it. See journal/5560.
"""

from collections.abc import Callable, Hashable
from functools import partial

from clippool.protocol.messages import JobState, Message
from clippool.protocol.reports.values import Closed
from clippool.reducer.quorum import Quorum


async def ask_saved(
    quorum: Quorum,
    key: int,
    request: Callable[[int], Message],
    shown: Callable[[list[JobState]], Hashable],
    first: list[JobState] | None = None,
    brief: Callable[[int], Message] | None = None,
) -> Closed | list[JobState]:
    """The answers of a quorum at one step, such that a quorum holds all that is `shown` of them together.

    `first` are a quorum's answers to `request`, if the caller has them. `brief` asks for only that.
    """

    def likeness(states: list[JobState], one: JobState) -> Hashable:
        if step_of(one) != step_of(states[0]):
            return step_of(one)
        own = shown([one])
        return None if shown([one, *states]) == own else (own,)

    states = first or await quorum.ask(key, request, step_of)
    while not isinstance(states, Closed) and any(shown([one]) != shown(states[:1]) for one in states[1:]):
        # Two that lack something agree only if they are alike. Else the call has them pull, and retries.
        later = await quorum.ask(key, brief or request, partial(likeness, states), by_rows=True)
        if not isinstance(later, Closed) and likeness(states, later[0]) is None:
            break
        states = await quorum.ask(key, request, step_of) if brief else later
    return states


def step_of(state: JobState) -> tuple[int, int]:
    """With its table's epoch, since only tables of one epoch may be merged."""
    return state.step, state.adopted
