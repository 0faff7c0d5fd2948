"""A gRPC proxy in front of a real node, which injects faults into unary calls."""

import time
from concurrent.futures import ThreadPoolExecutor

import grpc
from google.protobuf import any_pb2

from epochkv.api.service_pb2 import Failure


def reject_call(context, reason, pushback_ms=None):
    detail = any_pb2.Any()
    detail.Pack(Failure(reason=reason, message="injected"))
    # The bytes are a google.rpc.Status with one element in field 3.
    trailers = [("grpc-status-details-bin", bytes([3 << 3 | 2, detail.ByteSize()]) + detail.SerializeToString())]
    if pushback_ms is not None:
        trailers.append(("grpc-retry-pushback-ms", str(pushback_ms)))
    context.set_trailing_metadata(trailers)
    context.abort(grpc.StatusCode.ABORTED, "injected")


def forward_call(forward, _context):
    return forward()


def drop_response(forward, context):
    forward()
    context.abort(grpc.StatusCode.UNAVAILABLE, "connection reset")


class Proxy(grpc.GenericRpcHandler):
    """Each call runs the next element of faults, or default_fault once none is left.

    GetPermit runs permit_fault instead, and a health check is counted and succeeds.
    """

    def __init__(self, node_address, port=0):
        self.faults = []
        self.default_fault = forward_call
        self.permit_fault = forward_call
        self.call_times = []
        self.requests = []
        self.health_check_count = 0
        self.peers_by_method = {}
        self._channel = grpc.insecure_channel(node_address)
        self._server = grpc.server(ThreadPoolExecutor(8), handlers=[self], options=[("grpc.http2.max_ping_strikes", 0)])
        self.address = f"127.0.0.1:{self._server.add_insecure_port(f'127.0.0.1:{port}')}"
        self._server.start()

    def close(self):
        self._server.stop(None).wait()
        self._channel.close()

    def service(self, details):
        if details.method.endswith("Health/Check"):
            self.health_check_count += 1
            return grpc.unary_unary_rpc_method_handler(lambda *_: b"")
        is_stream = details.method.endswith("/Watch")
        send = (self._channel.unary_stream if is_stream else self._channel.unary_unary)(details.method)

        def handle_call(request, context):
            self.peers_by_method[details.method.rpartition("/")[2]] = context.peer()
            fault = self.permit_fault
            if not details.method.endswith("/GetPermit"):
                self.call_times.append(time.monotonic())
                self.requests.append(request)
                fault = self.faults.pop(0) if self.faults else self.default_fault
            headers = [header for header in details.invocation_metadata if header.key.startswith("epochkv-")]
            try:
                return fault(lambda: send(request, metadata=headers), context)
            except grpc.RpcError as error:
                context.set_trailing_metadata(error.trailing_metadata())
                context.abort(error.code(), error.details())

        return (grpc.unary_stream_rpc_method_handler if is_stream else grpc.unary_unary_rpc_method_handler)(handle_call)
