"""Ties a child's life to its parent's, even if the parent is killed while the child is paused.

Run as a script, it asks the kernel for that and then becomes the command. Doing the same between fork and
exec is unsafe in a parent that has threads.
"""

import os
import sys

PR_SET_PDEATHSIG = 1
CLIPPOOL = (sys.executable, "-P", "-m", "clippool")  # the command, from this very installation


def ending_with_parent(command: list[str], signal_number: int) -> list[str]:
    """The command gets the signal when the thread that starts it ends."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), str(int(signal_number)), *command]


if __name__ == "__main__":
    import ctypes

    parent, signal_number, *command = sys.argv[1:]
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, int(signal_number))
    if os.getppid() == int(parent):
        os.execvp(command[0], command)
