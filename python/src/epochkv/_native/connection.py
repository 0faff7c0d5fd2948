"""A TCP connection that carries frames."""

import asyncio
import contextlib
import encodings.idna  # noqa: F401 - A fork during its first use would inherit the lock of its import.
import socket
import struct
import threading
import time
from collections.abc import Callable
from ssl import SSLContext
from typing import Any, cast

from google.protobuf.message import DecodeError

from ..api.request_pb2 import Response
from .tls_layer import TLSLayer

MAX_FRAME_BYTES = 5 << 20
_MAX_UNSENT_BYTES = 512 << 10
_CONNECT_TIMEOUT_SECONDS = 2.0
_LENGTH = struct.Struct(">I")


class Connection(asyncio.Protocol):
    """Sends the frames of one iteration of the event loop in one write.

    on_input gets the complete responses of each read, even if there are none. on_drain follows the end of is_full.
    """

    def __init__(self, tls_context: SSLContext | None, host: str) -> None:
        self.tls_context = tls_context
        self._tls = TLSLayer(tls_context, host) if tls_context else None
        self.is_full = False
        self.received_byte_count = 0
        self.on_input: Callable[[list[Response]], object] = lambda _: None
        self.on_drain: Callable[[], object] = lambda: None
        self.on_close: Callable[[Exception], object] = lambda _: None
        self._loop = asyncio.get_running_loop()
        self._input = bytearray()
        self._output = bytearray()
        self._is_writing_paused = False

    async def shake_hands(self) -> None:
        """Completes the handshake of TLS, if the connection has that."""
        events: asyncio.Queue[object] = asyncio.Queue()
        self.on_input = self.on_close = events.put_nowait
        self.data_received(b"")
        while self._tls and not self._tls.is_established:
            self._transport.write(self._tls.encrypt(b""))
            if isinstance(error := await events.get(), Exception):
                raise error

    def has_expired_certificate(self) -> bool:
        return self._tls is not None and time.time() > self._tls.expiry_time

    def send_frame(self, payload: bytes) -> None:
        output = self._output
        if not output:
            self._loop.call_soon(self.flush_output)
        output += _LENGTH.pack(len(payload))
        output += payload
        if len(output) > _MAX_UNSENT_BYTES:
            self.is_full = True

    def close(self) -> None:
        """Drops the unsent frames, and calls no handler again."""
        self.on_input, self.on_drain, self.on_close = lambda _: None, lambda: None, lambda _: None
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast("asyncio.Transport", transport)
        self._transport.set_write_buffer_limits(_MAX_UNSENT_BYTES)

    def connection_lost(self, error: Exception | None) -> None:
        self.on_close(error or ConnectionError("the node has closed the connection"))

    def data_received(self, data: bytes) -> None:
        self.received_byte_count += len(data)
        if self._tls:
            try:
                data = self._tls.decrypt(data)
            except OSError as error:
                self._fail(error)
                return
        if self._input:
            self._input += data
            if len(self._input) < 4 or len(self._input) < 4 + _LENGTH.unpack_from(self._input)[0]:
                self.on_input([])
                return
            data = bytes(self._input)
        responses, offset, size = [], 0, len(data)
        try:
            while offset + 4 <= size:
                end = offset + 4 + _LENGTH.unpack_from(data, offset)[0]
                if end > size:
                    if end - offset - 4 > MAX_FRAME_BYTES:
                        raise DecodeError(f"it starts with {data[offset : offset + 16]!r}")
                    break
                responses.append(Response.FromString(data[offset + 4 : end]))
                offset = end
        except DecodeError as error:
            self._fail(ConnectionError(f"the input is no frame of a node of release 0.4.0 or later: {error}"))
            return
        self._input[:] = data[offset:]
        self.on_input(responses)

    def pause_writing(self) -> None:
        self._is_writing_paused = self.is_full = True

    def resume_writing(self) -> None:
        self._is_writing_paused = self.is_full = False
        self.on_drain()

    def _fail(self, error: Exception) -> None:
        self.on_close(error)
        self.close()

    def flush_output(self) -> None:
        """Writes the frames now. Otherwise they wait for the next iteration, which the program can delay."""
        output, self._output = self._output, bytearray()
        if output and not self._transport.is_closing():
            self._transport.write(self._tls.encrypt(output) if self._tls else output)
            if self.is_full and not self._is_writing_paused:
                self.resume_writing()


async def open_connection(address: str, tls_context: SSLContext | None, rotation: int) -> Connection:
    """Tries the IP addresses of a name in turn, from the one with index rotation. Raises OSError."""
    host, _, port = address.rpartition(":")
    host = host.strip("[]") or "localhost"
    candidates = await _resolve_host(host, int(port))
    start = rotation % len(candidates)
    *earlier_candidates, last_candidate = candidates[start:] + candidates[:start]
    for candidate in earlier_candidates:
        with contextlib.suppress(OSError):
            plain = await _connect_socket(candidate)
            break
    else:
        plain = await _connect_socket(last_candidate)
    _, connection = await asyncio.get_running_loop().create_connection(
        lambda: Connection(tls_context, host), sock=plain
    )
    return connection


async def _connect_socket(candidate: tuple[Any, ...]) -> socket.socket:
    plain = socket.socket(*candidate[:3])
    try:
        plain.setblocking(False)
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
            await asyncio.get_running_loop().sock_connect(plain, candidate[4])
    except BaseException:
        plain.close()
        raise
    return plain


async def _resolve_host(host: str, port: int) -> list[Any]:
    """Uses a thread of its own, because the loop's executor can be busy, and stops when the main thread returns."""
    with contextlib.suppress(socket.gaierror):
        return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    loop = asyncio.get_running_loop()
    results: asyncio.Queue[list[Any] | OSError] = asyncio.Queue()

    def look_up_host() -> None:
        result: list[Any] | OSError
        try:
            result = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
        except OSError as error:
            result = error
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            loop.call_soon_threadsafe(results.put_nowait, result)

    threading.Thread(target=look_up_host, name="epochkv-resolver", daemon=True).start()
    if isinstance(result := await results.get(), OSError):
        raise result
    return result
