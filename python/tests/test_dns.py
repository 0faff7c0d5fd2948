import socketserver
import struct
import threading

import pytest

from epochkv._cluster import ClusterPin
from epochkv._errors import UnavailableError
from epochkv._transport import Transport
from epochkv.api import service_pb2

HEADER_BYTES = 12
ADDRESS_QUESTION = struct.pack(">HH", 1, 1)


class NameHandler(socketserver.BaseRequestHandler):
    """Answers every question for an IPv4 address with server.host_bytes, and any other with no record."""

    def handle(self):
        query, server_socket = self.request
        question = query[HEADER_BYTES : query.index(0, HEADER_BYTES) + 1 + len(ADDRESS_QUESTION)]
        answer = b""
        if question.endswith(ADDRESS_QUESTION):
            answer = b"\xc0\x0c" + ADDRESS_QUESTION + struct.pack(">IH", 0, 4) + self.server.host_bytes
        header = query[:2] + struct.pack(">5H", 0x8180, 1, bool(answer), 0, 0)
        server_socket.sendto(header + question + answer, self.client_address)


def test_client_follows_a_name_to_its_new_address(cluster):
    with socketserver.UDPServer(("127.0.0.1", 0), NameHandler) as server:
        server.host_bytes = bytes([127, 0, 0, 2])
        threading.Thread(target=server.serve_forever, daemon=True).start()
        target = f"dns://127.0.0.1:{server.server_address[1]}/node.test:{cluster.endpoints[0].split(':')[1]}"
        transport = Transport([target], None, 1, ClusterPin(None, pytest.fail))
        try:
            with pytest.raises(UnavailableError):
                transport.call("List", service_pb2.ListRequest(limit=1), service_pb2.ListResponse, is_write=False)
            server.host_bytes, transport.timeout = bytes([127, 0, 0, 1]), 20
            transport.call("List", service_pb2.ListRequest(limit=1), service_pb2.ListResponse, is_write=False)
        finally:
            transport.close()
            server.shutdown()
