import pickle

from clippool.model.codec import from_json, to_json
from clippool.model.shardset import ShardSet


def test_a_set_of_very_many_ranges_is_written_as_a_small_one_is():
    ranges = [[shard, shard] for shard in range(0, 20_000, 2)]
    assert to_json({"counted": ShardSet(ranges)}) == to_json({"counted": ranges})


def test_a_set_of_many_ranges_reads_back_the_same_in_every_way():
    ranges = [[3 * at, 3 * at + 1] for at in range(200)]
    plain = ShardSet(ranges)
    for view in (
        to_json,
        list,
        len,
        repr,
        lambda shards: (shards.range_count, shards.some_ranges(5, 9), shards.some_ranges(300, 400)),
        lambda shards: (3 in shards, 5 in shards, shards.edges.tolist(), shards.complement(700)),
        lambda shards: pickle.loads(pickle.dumps(shards)),
    ):
        assert view(from_json(to_json(ranges), ShardSet)) == view(plain)
