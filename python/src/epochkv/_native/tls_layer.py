"""TLS in memory. That of asyncio keeps a buffer of 256 KiB for each connection."""

import math
import ssl
from typing import Any, cast

from .._fork_guard import delay_forks
from .._tls import check_server_role

_MAX_RECORD_BYTES = 16 << 10
# The reasons for which releases of OpenSSL reject a record that has no header of TLS.
_PLAINTEXT_REASONS = ("WRONG_VERSION_NUMBER", "RECORD_LAYER_FAILURE")


class TLSLayer:
    """The client's side of one connection. Its methods raise OSError."""

    @delay_forks()
    def __init__(self, context: ssl.SSLContext, host: str) -> None:
        self.is_established = False
        self.expiry_time = math.inf
        self._input, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
        # A server name has no final dot, according to RFC 6066.
        self._session = context.wrap_bio(self._input, self._output, server_hostname=host.removesuffix("."))

    @delay_forks()
    def decrypt(self, records: bytes) -> bytes:
        """Advances the handshake, and returns the plaintext of the complete records."""
        self._input.write(records)
        chunks = []
        try:
            if not self.is_established:
                self._session.do_handshake()
                check_server_role(self._session.getpeercert() or {})
                self.is_established, self.expiry_time = True, self._read_expiry_time()
            # An empty chunk is the node's close_notify, after which it closes the socket.
            while self._input.pending and (chunk := self._session.read(_MAX_RECORD_BYTES)):
                chunks.append(chunk)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            if getattr(error, "reason", None) in _PLAINTEXT_REASONS and not self.is_established:
                raise ssl.SSLError("the server does not use TLS") from error
            raise
        return b"".join(chunks)

    @delay_forks()
    def encrypt(self, plaintext: bytes | bytearray) -> bytes:
        """Returns the records of plaintext, behind those that TLS itself has to send."""
        if plaintext:
            self._session.write(plaintext)
        return self._output.read()

    def _read_expiry_time(self) -> float:
        """Returns the Unix time at which the first certificate of the server's chain expires."""
        # The public get_verified_chain needs Python 3.13, and decodes no certificate.
        chain = cast("Any", self._session)._sslobj.get_verified_chain()
        return float(min(ssl.cert_time_to_seconds(certificate.get_info()["notAfter"]) for certificate in chain))
