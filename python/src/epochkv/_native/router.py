"""The client's cluster, its nodes, and the search for routes and relays."""

import asyncio
import contextvars
import math
import random
import time
from collections.abc import Callable, Coroutine, Iterable, Sequence
from typing import TYPE_CHECKING, Any

from .._errors import Error, PermissionDeniedError, UnavailableError, WrongClusterError
from .._tls import Credentials
from ..api import protocol_pb2 as protocol
from ..api.request_pb2 import Request, Response
from .budget import Budget, Query
from .call import RENEWAL_QUEUE, Call
from .isolation import Isolation
from .node import Node, describe_response
from .routes import Route, RouteTable

if TYPE_CHECKING:
    from .engine import Engine

_MAX_QUERY_ROUTE_COUNT = 960
_ROUTE_PAGE_LENGTH = 64
_QUERY_TIMEOUT_SECONDS = 1.0
# Calls use a relay once a failover would have ended, and sooner if the owner has never been reachable.
_RELAY_DELAY_SECONDS = 1.0
_FIRST_RELAY_DELAY_SECONDS = 0.25
_AVOIDANCE_SECONDS = 30.0
_REDIAL_SECONDS = 2.0
# If this many nodes respond and none helps, the fault is not theirs, and the client dials no further member.
_MAX_SEARCHED_NODE_COUNT = 8
_DIAL_INTERVAL_SECONDS = 0.25
# An isolated client dials at most this often. Once TCP has connected, a busy node may have queued the handshake.
_ISOLATED_DIAL_INTERVAL_SECONDS, _ISOLATED_HANDSHAKE_SECONDS = 0.5, 3.0
# For this long it dials untried nodes at the usual interval, because the fault can have spared a few of many.
_FAST_SEARCH_SECONDS = 6.0
# It dials a route's replicas again after this long, ahead of the other nodes.
_REPLICA_REDIAL_SECONDS = 4.0
# If this many endpoints have failed as the relay of a route, the client probes the others in parallel.
_MAX_FAILED_RELAY_COUNT = 2
_RELAY_PROBE_TIMEOUT_SECONDS = 2.0
# A node that has just failed is used again only if a new dial takes longer than this.
_DIAL_WAIT_SECONDS = 0.1
_MAINTENANCE_INTERVAL_SECONDS = 1.0
_IDLE_SECONDS = 120.0


class _QuerySeries:
    """Consecutive ROUTES requests, of which one is in progress at a time."""

    def __init__(self) -> None:
        self.task: asyncio.Task[None] | None = None
        self.failure_count = 0
        self.failure_times: dict[Node, float] = {}

    @property
    def is_running(self) -> bool:
        return self.task is not None and not self.task.done()


class Router:
    """cluster_id is 0 until a node has named the cluster."""

    def __init__(
        self, engine: "Engine", addresses: Sequence[str], tls: Credentials | None, cluster_id: int, endpoints_only: bool
    ) -> None:
        self.engine = engine
        self.tls = tls
        self.cluster_id = cluster_id
        self.table = RouteTable()
        self.nodes = {address: Node(address, self) for address in addresses}
        self.endpoints = dict.fromkeys(self.nodes.values())
        self.endpoints_only = endpoints_only
        self.budget, self.isolation = Budget(), Isolation()
        self.lookup_error: Error | None = None
        self.tasks: set[asyncio.Task[None]] = set()
        self._lookups, self._subscriptions = _QuerySeries(), _QuerySeries()
        self._last_dial_time = -math.inf
        # The start of the last isolation that has ended. A node that has not responded since can still be cut off.
        self._last_silence_time = -math.inf
        self._maintenance: asyncio.Task[None] | None = None
        self._relay_search: asyncio.Task[None] | None = None

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        """Runs coroutine until the client closes, at the longest."""
        task = self.engine.loop.create_task(coroutine, context=contextvars.Context())
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        if self.engine.closed_error:
            task.cancel()
        return task

    def list_connections(self) -> list[Node]:
        return [*self.nodes.values(), *(node.bypass for node in self.nodes.values() if node.bypass)]

    def end_silence(self, sender: Node, now: float) -> None:
        """Precedes a response. If several nodes have been silent, an isolation explains that."""
        if self.isolation.is_active(now):
            others = [node for node in self.nodes.values() if node is not sender]
            if sender.failure_time != math.inf or sum(node.failure_time != math.inf for node in others) > 1:
                self.isolation.start_turns([] if self.endpoints_only else others, now)
                sender.mark_busy(now)
                for node in others:
                    node.record_isolation_end(now)
            self._last_silence_time = self.isolation.silence_time
            self.engine.reviewer.schedule_review()
        self.isolation.silence_time = math.inf

    def accept_cluster(self, cluster_id: int, predecessor_ids: Iterable[int]) -> bool:
        """Reports whether the client may use a node of cluster_id, which is 0 if the node does not know it yet."""
        if self.cluster_id in predecessor_ids and cluster_id not in (0, self.cluster_id):
            error = WrongClusterError(f"a restore has replaced cluster {self.cluster_id:016x} by {cluster_id:016x}")
            has_reached_predecessor = bool(self.table.root_count)
            self.cluster_id, self.table = cluster_id, RouteTable()
            self.engine.handle_succession(error, has_reached_predecessor)
            for node in self.list_connections():
                node.disconnect()
        self.cluster_id = self.cluster_id or cluster_id
        return cluster_id in (0, self.cluster_id)

    def describe_foreign_node(self, node: Node, cluster_id: int) -> Error:
        return WrongClusterError(f"{node.address} is in cluster {cluster_id:016x}, expected {self.cluster_id:016x}")

    def learn_routes(self, sender: Node, response: Response, now: float) -> bool:
        """Stores the routes of response unless another cluster has sent it, and reports whether any was new."""
        if not self.accept_cluster(response.cluster_id, response.predecessor_cluster_ids):
            sender.fail_connection(self.describe_foreign_node(sender, response.cluster_id))
            return False
        changes, has_learned = response.route_changes, False
        listed = [(route.partition, route.epoch, list(route.members)) for route in response.routes]
        for index, (partition, epoch) in enumerate(zip(changes.partitions, changes.epochs, strict=True)):
            members = [changes.endpoints[member] for member in changes.member_indexes[3 * index : 3 * index + 3]]
            listed.append((partition, epoch, members))
        for partition, epoch, members in listed:
            self.table.root_count = response.root_count
            nodes = [self._get_node(member.address) for member in members]
            has_learned |= self.table.store_route(Route(partition, epoch, nodes, members[0].name), now)
        if has_learned:
            self.engine.reviewer.schedule_review()
        return has_learned

    def select_relay(self, route: Route, now: float) -> Node | None:
        """Returns the node that forwards calls to the unreachable owner of route, or None if they must wait."""
        owner = route.owner
        if route.relay_search_time != now:
            route.relay_search_time = now
            if not self.endpoints_only:
                owner.check_health(now)
                delay = _RELAY_DELAY_SECONDS if owner.name else _FIRST_RELAY_DELAY_SECONDS
                is_early = now - owner.failure_time < delay and owner.failure_time != self.isolation.end_time
                if is_early or owner in self.isolation.waiting_nodes or self.isolation.is_active(now):
                    route.relay = None
                    return None
            if route.relay is None or not route.relay.is_responsive:
                route.relay = self._select_node(route.members[1:], route.relay_failure_times, now)
                if self.endpoints_only and (self._relay_search is None or self._relay_search.done()):
                    self._start_relay_search(route, now)
        return route.relay if route.relay and route.relay.is_responsive else None

    def find_denial(self, call: Call) -> PermissionDeniedError | None:
        """Returns an error of the TLS settings if each endpoint or copy has failed since call began, one with that.

        Renewals, releases and unknown writes outlast it, because the certificates may be about to be replaced.
        """
        if call.unknown_count or (call.queue_index == RENEWAL_QUEUE and self.table.root_count):
            return None
        nodes = call.route.members if call.route and not self.endpoints_only else self.endpoints
        if any(node.dial_failure_time < call.start_time for node in nodes):
            return None
        denial = next(filter(None, (node.denial for node in nodes)), None)
        return None if denial is None or any(node.is_responsive for node in self.nodes.values()) else denial

    def look_up_routes(self, hashes: list[int], now: float) -> None:
        """Asks for the routes of hashes, unless a request is in progress."""

        def build_request() -> Request:
            first, *others = random.sample(hashes, min(len(hashes), _MAX_QUERY_ROUTE_COUNT))
            # A small cluster's routes fit in one page, and a client with many routes will need more.
            needs_page = self.table.root_count <= _ROUTE_PAGE_LENGTH or len(self.table.routes) >= _ROUTE_PAGE_LENGTH / 2
            limit = _ROUTE_PAGE_LENGTH if needs_page else 1
            return Request(route_hash=first, other_route_hashes=others, limit=limit, known_routes={})

        self._start_query(self._lookups, [], build_request, now)

    def subscribe_to_routes(self, stalled: set[Route], now: float) -> None:
        """Waits at another node for the successors of the stalled routes, and of all others."""
        for route in stalled:
            route.stall_time = min(route.stall_time, now)
        if self._subscriptions.is_running:
            return
        first = random.choice(list(stalled))
        if not self.endpoints_only:
            for node in (first.owner, *(node for node in self.endpoints if node.name == first.owner_name)):
                self._subscriptions.failure_times[node] = now

        def build_request() -> Request:
            routes = [*dict.fromkeys([first, *stalled, *self.table.routes.values()])][:_MAX_QUERY_ROUTE_COUNT]
            request = Request(wait_ms=1000)
            request.known_routes.partitions.extend(route.partition for route in routes)
            request.known_routes.epochs.extend(route.epoch for route in routes)
            request.known_routes.stalled_count = min(len(stalled), len(routes))
            return request

        self._start_query(self._subscriptions, first.members[1:], build_request, now)

    def _get_node(self, address: str) -> Node:
        node = self.nodes.get(address) or self.nodes.setdefault(address, Node(address, self))
        node.is_member = True
        return node

    def _start_relay_search(self, route: Route, now: float) -> None:
        """An endpoint that reaches no owner can hold a call for seconds, and its neighbors can share its fault."""

        async def probe_relay(node: Node) -> None:
            if not node.is_responsive:
                node.start_dial(time.monotonic())
                await asyncio.wait([node.dial_task]) if node.dial_task else None
            probe = Request(operation=protocol.OPERATION_PROBE, cluster_id=self.cluster_id, allow_forwarding=True)
            probe.partition, probe.epoch = route.partition, route.epoch
            response = await node.send_query(probe, _RELAY_PROBE_TIMEOUT_SECONDS)
            if response is None or response.status != protocol.STATUS_OK:
                route.record_relay_failure(node, time.monotonic())
            elif not route.relay or route.relay.outcome_time < now:
                route.relay, node.outcome_time = node, time.monotonic()

        async def probe_relays() -> None:
            for node in untried:
                if route.is_current and route.seen_time < now and not (route.relay and route.relay.outcome_time > now):
                    self.start_task(probe_relay(node))
                    await asyncio.sleep(_DIAL_INTERVAL_SECONDS)

        oldest_time = max(now - _AVOIDANCE_SECONDS, route.seen_time)
        untried = [node for node in self.endpoints if route.relay_failure_times.get(node, -math.inf) <= oldest_time]
        if untried and len(self.endpoints) - len(untried) >= _MAX_FAILED_RELAY_COUNT:
            self._relay_search = self.start_task(probe_relays())

    def _select_node(self, preferred: list[Node], failure_times: dict[Node, float], now: float) -> Node | None:
        """Returns the best responsive node, and dials another if each has failed recently at the caller's job."""
        candidates = [*self.endpoints] if self.endpoints_only else [*dict.fromkeys([*preferred, *self.nodes.values()])]
        oldest_failure_time = now - _AVOIDANCE_SECONDS

        def rank_node(node: Node) -> tuple[float, bool, bool, float]:
            failure_time = max(failure_times.get(node, -math.inf), oldest_failure_time)
            is_unproven = oldest_failure_time < self._last_silence_time > node.heard_time
            return failure_time, is_unproven, node not in preferred, -node.outcome_time

        responsive = [node for node in candidates if node.is_responsive]
        best = min(responsive, key=rank_node, default=None)
        # The connections of an isolated client only look responsive, because it has not tried them yet.
        is_isolated = self.isolation.is_active(now)
        if best and now < self.budget.congestion_end and len(responsive) > 1 and not is_isolated:
            return best  # The load explains its failure, and a handshake would add to that.
        if best is None or is_isolated or rank_node(best)[0] > oldest_failure_time:
            searched = candidates if is_isolated or len(responsive) < _MAX_SEARCHED_NODE_COUNT else [*self.endpoints]
            self._dial_next_node(searched, preferred, now)
            has_just_failed = best is None or now - rank_node(best)[0] < _REDIAL_SECONDS
            if has_just_failed and any(
                node.dial_task and now - node.dial_time < _DIAL_WAIT_SECONDS for node in candidates
            ):
                return None
        return best

    def _dial_next_node(self, candidates: list[Node], preferred: list[Node], now: float) -> None:
        """Staggers the dials, so that a silent node delays the search little, and a fleet does not dial all nodes."""
        if self._maintenance is None or self._maintenance.done():
            self._maintenance = self.start_task(self._maintain_connections())
        dial_count, dialable, is_isolated = 0, [], self.isolation.is_active(now)
        for node in candidates:
            dial_count += node.dial_task is not None
            if node.connection and not node.is_responsive:
                node.check_health(now)
            # Behind a load balancer, a new connection can lead to a node that reaches the owners.
            is_useless = node in self.endpoints and now - max(node.outcome_time, node.dial_time) > _REDIAL_SECONDS
            is_useless &= self.endpoints_only or not node.is_member
            # TCP backs off for longer than an outage lasts, so only a new connection finds its end in time.
            is_silent = is_isolated and (node.is_responsive or now - node.failure_time > _REDIAL_SECONDS)
            if node.can_dial(now) and (node.connection is None or is_silent or (node.is_responsive and is_useless)):
                dialable.append(node)
        interval = _DIAL_INTERVAL_SECONDS * (min(dial_count, 3) or 1 / 16)
        if is_isolated:
            has_handshake = any(node.is_shaking_hands for node in candidates)
            interval = _ISOLATED_HANDSHAKE_SECONDS if has_handshake else _ISOLATED_DIAL_INTERVAL_SECONDS
            untried = [node for node in dialable if node.dial_time < self.isolation.silence_time]
            if untried and not has_handshake and now - self.isolation.silence_time < _FAST_SEARCH_SECONDS:
                interval = _DIAL_INTERVAL_SECONDS
            replicas = [node for node in preferred if now - node.dial_time >= _REPLICA_REDIAL_SECONDS]
            dialable = [node for node in replicas if node in dialable] or untried or dialable
        if dialable and now - self._last_dial_time >= interval:
            self._last_dial_time = now
            min(dialable, key=lambda node: (node.connection is not None, node.dial_time)).start_dial(now)

    def _start_query(
        self, series: _QuerySeries, preferred: list[Node], build_request: Callable[[], Request], now: float
    ) -> None:
        if series.is_running or not (node := self._select_node(preferred, series.failure_times, now)):
            return
        if not self.isolation.admit_trial(node, now):
            return
        if (series is self._lookups and series.failure_count == 0) or self.budget.admit_query(Query.ROUTES, now):
            series.task = self.start_task(self._run_query(series, node, build_request()))

    async def _run_query(self, series: _QuerySeries, node: Node, request: Request) -> None:
        request.operation, request.cluster_id = protocol.OPERATION_ROUTES, self.cluster_id
        start_time = time.monotonic()
        try:
            response = await node.send_query(request, _QUERY_TIMEOUT_SECONDS + node.request_delay + 2 * node.round_trip)
            now = time.monotonic()
            if response is not None and self.learn_routes(node, response, now):
                series.failure_count, self.lookup_error, node.outcome_time = 0, None, now
                series.failure_times.clear()
                return
            if response is None or response.status != protocol.STATUS_OK or not request.wait_ms:
                series.failure_times[node] = now
            if response is None:
                series.failure_count += 1
                return
            self.lookup_error = node.last_error or UnavailableError(describe_response(node.address, response))
            if response.status == protocol.STATUS_PERMISSION_DENIED:
                self.engine.fail_unrouted_calls(PermissionDeniedError(response.message))
            series.failure_count += 1
            backoff = min(0.01 * 2 ** min(series.failure_count, 8), 0.25) * random.uniform(0.5, 1)
            await asyncio.sleep(start_time + backoff - now)
        finally:
            self.engine.reviewer.schedule_review()

    async def _maintain_connections(self) -> None:
        """Replaces connections with an earlier or expired certificate. Drops idle connections and departed nodes."""
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_SECONDS * random.uniform(0.5, 1.5))
            now, tls_context = time.monotonic(), self.tls.get_context() if self.tls else None
            for node in self.list_connections():
                if node.connection and not node.attempts and now - node.heard_time > _IDLE_SECONDS:
                    node.disconnect()
                elif node.connection and node.connection.has_expired_certificate():
                    node.fail_connection(UnavailableError(f"{node.address}: the server's certificate has expired"))
                elif node.connection and node.connection.tls_context is not tls_context:
                    node.start_dial(now)
            if len(self.nodes) > len(self.endpoints) + 3 * len(self.table.routes):
                used = {*self.endpoints, *(node for route in self.table.routes.values() for node in route.members)}
                self.nodes = {
                    address: node
                    for address, node in self.nodes.items()
                    if node in used or node.connection or node.dial_task or (node.bypass and node.bypass.connection)
                }
