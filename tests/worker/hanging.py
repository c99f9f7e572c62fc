"""A function whose loads hang. Only a task's process imports this."""

import contextlib
import threading

from clippool.model import preparing

preparing.FIRST_PATIENCE_S = 0.05


class Hanging(preparing.Preparing):
    loaded = None

    def is_ready(self, params):
        return params == self.loaded

    def prepare(self, params):
        while params == "is deaf":
            with contextlib.suppress(BaseException):
                threading.Event().wait()
        if params == "hangs":
            threading.Event().wait()
        if params == "raises":
            raise OSError("no such model")
        self.loaded = params

    def __call__(self, shard):
        return [float(self.loaded == shard.params)] * 2


run = Hanging()
