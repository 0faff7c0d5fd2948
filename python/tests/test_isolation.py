import math
import time
from unittest.mock import Mock

from epochkv._native.isolation import Isolation
from epochkv._native.node import Node
from epochkv._native.router import Router


def test_isolated_client_tries_one_connection_at_a_time():
    isolation = Isolation()
    isolation.record_failure(0)
    assert isolation.admit_trial("a", 0.5)
    assert [isolation.admit_trial(node, 1) for node in "bcb"] == [True, False, True]
    assert [isolation.admit_trial(node, 2.5) for node in "cb"] == [True, False]


def test_owners_take_turns_by_their_deadlines():
    isolation, deadlines = Isolation(), {"a": 15, "b": 1, "c": 1.2, "d": 10, "e": math.inf}
    isolation.start_turns(list(deadlines), 0)

    def list_waiting_nodes(now):
        isolation.advance_turns(deadlines, now)
        return "".join(sorted(isolation.waiting_nodes))

    assert list_waiting_nodes(0) == list_waiting_nodes(0.2) == "acde"
    assert list_waiting_nodes(0.3) == "ade"  # A quarter of its remaining time has passed.
    isolation.record_outcome()
    assert list_waiting_nodes(0.31) == list_waiting_nodes(1.3) == "ae"
    assert list_waiting_nodes(1.32) == "e"


def test_query_waits_for_no_dial_long_after_its_node_has_failed():
    router, now = Router(Mock(), ["a:1", "b:1"], None, 0, endpoints_only=False), time.monotonic()
    router.start_task = lambda coroutine: coroutine.close() or Mock()
    responsive, dialed = router.nodes.values()
    responsive.connection, responsive.is_responsive = Mock(), True
    dialed.start_dial(now)
    assert router._select_node([], {responsive: now - 1}, now) is None
    assert router._select_node([], {responsive: now - 13}, now) is responsive


def test_reported_delay_expires():
    node = Node("a:1", Mock())
    node.confirmed_time, node.request_delay, node.round_trip = 0, 8, 1
    node.expire_estimates(25)
    assert (node.request_delay, node.round_trip) == (8, 1)
    node.expire_estimates(61)
    assert (node.request_delay, node.round_trip) == (0, 0.2)


def create_isolated_router(now):
    router = Router(Mock(), ["a:1", "b:1", "c:1", "d:1"], None, 0, endpoints_only=False)
    router.start_task = lambda coroutine: coroutine.close() or Mock()
    router.isolation.record_failure(now - 1)
    return router


def test_isolated_client_waits_only_for_a_dial_that_has_connected():
    router = create_isolated_router(100)
    nodes = list(router.nodes.values())
    router._select_node([], {}, 100)
    router._select_node([], {}, 100.5)
    nodes[0].is_shaking_hands = True
    router._select_node([], {}, 101)
    assert [node.dial_time for node in nodes] == [100, 100.5, -math.inf, -math.inf]


def test_isolated_client_dials_each_node_quickly_after_an_earlier_outage():
    router = create_isolated_router(100)
    router.budget.congestion_end = 110
    router.budget.admit_query = lambda *_: False
    for node in router.nodes.values():
        node.connection, node.is_responsive, node.is_member, node.dial_time = Mock(), True, True, 95
    dial_times = [100, 100.25, 100.5, 100.75]
    for now in dial_times:
        router._select_node([], {}, now)
    assert [node.dial_time for node in router.nodes.values()] == dial_times


def test_node_that_has_ended_an_isolation_is_preferred_to_a_silent_replica():
    router = create_isolated_router(100)
    replica, sender, *_ = router.nodes.values()
    for node in (replica, sender):
        node.connection, node.is_responsive, node.heard_time = Mock(), True, 95
    sender.heard_time = 100
    router.end_silence(sender, 100)
    assert router._select_node([replica], {}, 100) is sender
    assert router._select_node([replica], {}, 130) is replica


def test_isolated_client_dials_a_replica_again_before_other_nodes():
    router = create_isolated_router(100)
    replica = router.nodes["d:1"]
    replica.dial_time = 96
    router._select_node([replica], {}, 100)
    assert [node for node in router.nodes.values() if node.dial_task] == [replica]
