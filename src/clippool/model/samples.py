"""The key by which `compare` finds the same sample in two jobs, whatever shard it was in each."""

from clippool.model.spec import key_of

SCOPE_BITS = 20


def sample_key(name: str, scope: str = "") -> int:
    """`key_of` the name, with the scope (a task or a suite) mixed into its lowest bits.

    Suites often count their samples from 1, and the scope tells those apart. Without those bits, the key
    still matches the same sample under a task of another name.
    """
    return key_of(name) ^ (key_of(scope) % 2**SCOPE_BITS if scope else 0)
