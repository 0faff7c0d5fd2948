import pytest

from epochkv._native.routes import Route, RouteTable

MAX_HASH = 2**64 - 1


def store_route(table, partition, epoch, now=0.0):
    return table.store_route(Route(partition, epoch, [None], ""), now)


@pytest.fixture
def table():
    table = RouteTable()
    table.root_count = 3
    return table


def test_partitions_of_different_depths_cover_each_hash_once(table):
    partitions = [6, 14, 15, 4, 10, 11]
    ranges = [table.get_hash_range(partition) for partition in partitions]
    assert [hashes.start for hashes in ranges] + [MAX_HASH + 1] == [0] + [hashes.stop for hashes in ranges]
    assert all(store_route(table, partition, 1) for partition in partitions)
    for partition, hashes in zip(partitions, ranges, strict=True):
        assert table.find_route(hashes.start).partition == table.find_route(hashes.stop - 1).partition == partition


def test_split_is_forgotten_only_if_its_children_stay_without_an_outcome(table):
    assert store_route(table, 5, 1)
    assert store_route(table, 10, 2)
    assert not store_route(table, 10, 1)
    assert not store_route(table, 5, 1, now=1)
    assert table.find_route(MAX_HASH) is None
    assert store_route(table, 5, 1, now=5)
    assert list(table.routes) == [5]
