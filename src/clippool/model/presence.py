"""Whether a call's caller still waits for its answer.

A paused node, or one behind a cut link, may read a request long after its caller gave up, repeated it
elsewhere, and went on to later calls. So a call that changes something first learns the state that it is for,
then asks for its caller, and acts only on that state. A caller who still waits has made no later call.
"""


class Presence:
    """This one is of a caller inside the service."""

    async def confirm(self, *, is_thorough: bool = True) -> None:
        """Raises `Unavailable` if the caller has gone.

        What has reached this machine shows a hang-up from while the process was paused. One that is still on
        its way takes a round trip, which a look that is not thorough skips if the call is too new to have
        timed out.
        """

    def check(self) -> None:
        """As `confirm`, by what has reached this machine alone."""

    def thoroughly(self) -> "Presence":
        """The same caller, for a call that needs a thorough look each time."""
        return _Fixed(self, is_thorough=True)

    def briefly(self) -> "Presence":
        """The same caller, for a call that needs no thorough look."""
        return _Fixed(self, is_thorough=False)


class _Fixed(Presence):
    def __init__(self, whole: Presence, *, is_thorough: bool) -> None:
        self._whole, self._is_thorough = whole, is_thorough

    def check(self) -> None:
        self._whole.check()

    async def confirm(self, *, is_thorough: bool = True) -> None:
        await self._whole.confirm(is_thorough=self._is_thorough)


PRESENT = Presence()
