"""One attempt at a request, on one node."""

import os
import re
import ssl
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from typing import Generic, TypeVar
from urllib.parse import quote, urlsplit

import msgspec

from ._errors import NO_ANSWER, Deletion, IdgraphError, blames_node

T = TypeVar("T")
Query = Mapping[str, str | int | None]

CONNECT_SECONDS = 3.0


@dataclass(slots=True)
class Request(Generic[T]):
    method: str
    path: str
    decode: Callable[[bytes], T]
    query: Query = field(default_factory=dict)
    body: bytes = b""
    long_poll: float = 0

    def target(self) -> str:
        query = "&".join(
            f"{quote(name)}={str(value).lower() if isinstance(value, int) else quote(str(value), safe='')}"
            for name, value in self.query.items()
            if value is not None
        )
        return f"{self.path}?{query}" if query else self.path


@dataclass(slots=True)
class Answer(Generic[T]):
    value: T
    retry_after: float
    # For a dated call, the monotonic time after which none of its attempts can take effect.
    expiry: float = 0
    node: str = ""


class _Rejection(msgspec.Struct):
    error: str
    message: str = ""
    as_of: int = 0
    tenant: str = ""
    deletion: int = 0
    deleted_at: int = 0


class Transport:
    def __init__(self, key: str, tls: ssl.SSLContext | None, actor: str | None = None) -> None:
        self._headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        if actor is not None:
            self._headers["Idgraph-Actor"] = actor
        self._tls = tls
        self._idle: dict[tuple[int, str, bool], list[HTTPConnection]] = {}

    def send(self, node: str, request: Request[T], seconds: float) -> Answer[T]:
        """`seconds` limits the upload, and then each silence of the node."""
        # Forked processes that shared a connection would read each other's answers.
        # A node serves a connection faster if it carries only lookups.
        idle = self._idle.setdefault((os.getpid(), node, request.path.endswith("/resolve")), [])
        connection = _take(idle) or self._connect(node, seconds)
        try:
            response = self._ask(connection, request, seconds)
            body = response.read()
        except (OSError, HTTPException) as cause:
            connection.close()
            # If the node has restarted, each of them would cost an attempt.
            _close_all(idle)
            raise IdgraphError(NO_ANSWER, "no_answer", f"no answer from {node}: {cause}") from cause
        if connection.sock:
            idle.append(connection)
        header = response.headers.get("Retry-After", "")
        retry_after = float(header) if header.isdecimal() else 0
        if response.status // 100 != 2:
            rejection = _rejection(response.status, body, retry_after)
            # Behind a balancer, a new connection may lead to another node.
            if blames_node(rejection):
                _close_all(idle)
            raise rejection
        try:
            return Answer(request.decode(body), retry_after)
        except (msgspec.DecodeError, UnicodeDecodeError) as cause:
            # A proxy that speaks HTTP/1.0 to a node cannot tell its death from the end of an answer without a length.
            is_cut = "Content-Length" not in response.headers and "json" in response.headers.get_content_type()
            code = "no_answer" if is_cut else "bad_answer"
            raise IdgraphError(NO_ANSWER, code, f"cannot read the answer of {node}: {cause}") from cause

    def close(self) -> None:
        for idle in list(self._idle.values()):
            _close_all(idle)

    def _connect(self, node: str, seconds: float) -> HTTPConnection:
        host, timeout = urlsplit(node).netloc, min(seconds, CONNECT_SECONDS)
        try:
            connection = (
                HTTPSConnection(host, timeout=timeout, context=self._tls)
                if self._tls
                else HTTPConnection(host, timeout=timeout)
            )
            connection.connect()
        except ssl.SSLCertVerificationError as cause:
            raise IdgraphError(NO_ANSWER, "untrusted", f"{node}: {cause}. Is ca_file the cluster's?") from cause
        except (OSError, HTTPException) as cause:
            raise IdgraphError(NO_ANSWER, "unreachable", f"cannot connect to {node}: {cause}") from cause
        return connection

    def _ask(self, connection: HTTPConnection, request: Request[T], seconds: float) -> HTTPResponse:
        connection.sock.settimeout(seconds + request.long_poll)
        # A server may refuse a request by its head, and close while the body is on its way. Its answer says why.
        with suppress(ConnectionError, ssl.SSLEOFError):
            connection.request(request.method, request.target(), request.body or None, self._headers)
        return connection.getresponse()


def _take(idle: list[HTTPConnection]) -> HTTPConnection | None:
    try:
        return idle.pop()
    except IndexError:
        return None


def _close_all(idle: list[HTTPConnection]) -> None:
    while connection := _take(idle):
        connection.close()


def _rejection(status: int, body: bytes, retry_after: float) -> IdgraphError:
    try:
        rejection = msgspec.json.decode(body, type=_Rejection)
    except (msgspec.DecodeError, UnicodeDecodeError):
        rejection = _Rejection("")
    # A gateway's error can be JSON too, and must not pass for a node's word on what became of a request.
    if not re.fullmatch("[a-z_]+" if status < 500 else "unavailable|set_aside", rejection.error):
        rejection = _Rejection("foreign", rejection.message or f"HTTP status {status}")
    error = IdgraphError(status, rejection.error, rejection.message, retry_after, rejection.as_of)
    if rejection.deletion:
        error.deletion = Deletion(rejection.tenant, rejection.deletion, rejection.deleted_at)
    return error
