from tests.protocol.cluster import A, B, C
from tests.protocol.test_layout import D, E, placed, step


def test_from_five_replicas_to_three_no_good_copy_leaves_while_a_lost_one_stays():
    placement = placed([A, B, C, D, E], [A, B, C])
    assert step(placement, A).reducers == (A, B, C, E)
    assert step(placement, A, missed=[B, C], given_up=[B, C]) is None
    assert step(placed([A, B, C, D, E], [A, D, E]), A, [B, C], [B, C]).reducers == (A, C, D, E)
