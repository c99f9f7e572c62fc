from clippool.model.codec import to_json
from clippool.model.shardset import ShardSet


def test_a_set_of_very_many_ranges_is_written_as_a_small_one_is():
    ranges = [[shard, shard] for shard in range(0, 20_000, 2)]
    assert to_json({"counted": ShardSet(ranges)}) == to_json({"counted": ranges})
