"""Credentials for mutual TLS, which follow their files."""

import contextlib
import logging
import math
import re
import ssl
import time
from pathlib import Path
from typing import Any

from ._fork_guard import delay_forks

logger = logging.getLogger("epochkv")

# With this application protocol, a node's HTTP port serves the native protocol too.
_APPLICATION_PROTOCOL = "epochkv"
_FILE_NAMES = ("ca.crt", "tls.crt", "tls.key")
_RELOAD_INTERVAL_SECONDS = 1.0


class Credentials:
    """The identity in a directory. It keeps the previous files while the present ones are unusable."""

    def __init__(self, directory: str | Path) -> None:
        self._directory = Path(directory).absolute()
        self._contents = self._read_files()
        self._context = self._build_context()
        self._name = self._read_name(self._context)
        self._check_time = -math.inf
        self._last_failure = ""

    def get_context(self) -> ssl.SSLContext:
        """Returns the same object until the files change. It reads them at most once a second."""
        if time.monotonic() >= self._check_time + _RELOAD_INTERVAL_SECONDS:
            self._check_time = time.monotonic()
            try:
                self._reload_files()
            except OSError as error:
                if self._last_failure != str(error):
                    logger.warning("keeping the previous certificate of %s: %s", self._directory, error)
                self._last_failure = str(error)
        return self._context

    def _read_files(self) -> list[bytes]:
        return [(self._directory / name).read_bytes() for name in _FILE_NAMES]

    def _reload_files(self) -> None:
        contents = self._read_files()
        if contents != self._contents:
            context = self._build_context()
            # Request IDs belong to the name, so a retry under another one could apply twice.
            if (name := self._read_name(context)) != self._name:
                raise ssl.SSLError(f"the certificate has the name {name!r}, expected {self._name!r}")
            self._contents, self._context, self._last_failure = contents, context, ""

    @delay_forks()
    def _build_context(self, protocol: Any = ssl.PROTOCOL_TLS_CLIENT) -> ssl.SSLContext:
        context = ssl.SSLContext(protocol)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.hostname_checks_common_name = False
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        context.set_alpn_protocols([_APPLICATION_PROTOCOL])
        context.load_verify_locations(self._directory / "ca.crt")
        context.load_cert_chain(self._directory / "tls.crt", self._directory / "tls.key", password="")
        return context

    @delay_forks()
    def _read_name(self, context: ssl.SSLContext) -> str:
        """Returns the common name that the unused context presents. Raises SSLError outside its validity period.

        The module ssl decodes only the certificate of a peer, so this makes a handshake in memory.
        """
        server_context = self._build_context(ssl.PROTOCOL_TLS_SERVER)
        server_context.load_verify_locations(self._directory / "tls.crt")
        server_context.verify_mode = ssl.CERT_REQUIRED
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        requests, responses = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = context.wrap_bio(responses, requests)
        server = server_context.wrap_bio(requests, responses, server_side=True)
        for side in (client, server) * 3:
            with contextlib.suppress(ssl.SSLWantReadError):
                side.do_handshake()
        context.verify_mode, context.check_hostname = ssl.CERT_REQUIRED, True
        certificate: Any = server.getpeercert()
        return str(dict(attribute for part in certificate["subject"] for attribute in part).get("commonName"))


def load_tls(directory: str | Path) -> Credentials:
    """Reads the identity in directory: ca.crt, tls.crt and tls.key. A client reads them again when they change."""
    return Credentials(directory)


def check_server_role(certificate: dict[str, Any]) -> None:
    names = certificate.get("subjectAltName", ())
    roles = [name for kind, name in names if kind == "URI" and name.startswith("epochkv:")]
    if len(roles) != 1 or not re.fullmatch(r"epochkv:(//[^/?]*/)?member", roles[0]):
        raise ssl.SSLCertVerificationError(f"the server's certificate has the roles {roles}, expected epochkv:member")
