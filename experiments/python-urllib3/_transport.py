"""One attempt at a request, on one node."""

import os
import ssl
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Generic, TypeVar
from urllib.parse import quote

import msgspec
import urllib3
from urllib3.exceptions import ConnectTimeoutError, HTTPError

from ._errors import NO_ANSWER, IdgraphError

T = TypeVar("T")
Query = Mapping[str, str | int | None]

CONNECT_SECONDS = 3.0
IDLE_CONNECTIONS_PER_NODE = 64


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
            f"{name}={str(value).lower() if isinstance(value, int) else quote(str(value), safe='')}"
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


class _Rejection(msgspec.Struct):
    error: str
    message: str = ""
    as_of: int = 0


class Transport:
    def __init__(self, key: str, ca_file: str | os.PathLike[str] | None) -> None:
        self._headers = {"Authorization": f"Bearer {key}", "Content-Type": "application/json"}
        self._tls = ssl.create_default_context(cafile=ca_file) if ca_file else None
        self._pools: dict[tuple[int, str, bool], urllib3.HTTPConnectionPool] = {}

    def send(self, node: str, request: Request[T], seconds: float, upload: float = 0) -> Answer[T]:
        """`seconds` limits each silence of the node, and `upload` is how much of that a slow body may take."""
        try:
            response = self._pool(node, request.path.endswith("/resolve")).urlopen(
                request.method,
                request.target(),
                request.body or None,
                self._headers,
                retries=False,
                redirect=False,
                assert_same_host=False,
                # urllib3 sends the body under the limit for connecting.
                timeout=urllib3.Timeout(
                    connect=min(seconds, CONNECT_SECONDS + upload), read=seconds + request.long_poll
                ),
            )
        except HTTPError as cause:
            raise _no_answer(node, cause) from cause
        header = response.headers.get("Retry-After", "")
        retry_after = float(header) if header.isdecimal() else 0
        if response.status // 100 != 2:
            raise _rejection(response.status, response.data, retry_after)
        try:
            return Answer(request.decode(response.data), retry_after)
        except (msgspec.DecodeError, UnicodeDecodeError) as cause:
            raise IdgraphError(NO_ANSWER, "bad_answer", f"cannot read the answer of {node}: {cause}") from cause

    def close(self) -> None:
        pools, self._pools = self._pools, {}
        for pool in list(pools.values()):
            pool.close()

    def _pool(self, node: str, for_lookups: bool) -> urllib3.HTTPConnectionPool:
        # Forked processes that shared a connection would read each other's answers.
        # A node serves a connection faster if it carries only lookups.
        key = (os.getpid(), node, for_lookups)
        pool = self._pools.get(key)
        if pool is None:
            manager = urllib3.PoolManager(maxsize=IDLE_CONNECTIONS_PER_NODE, ssl_context=self._tls)
            pool = self._pools.setdefault(key, manager.connection_from_url(node))
        return pool


def _no_answer(node: str, cause: HTTPError) -> IdgraphError:
    if any(isinstance(inner, ssl.SSLCertVerificationError) for inner in cause.args):
        return IdgraphError(NO_ANSWER, "untrusted", f"{node} is not trusted; is ca_file the cluster's? {cause}")
    if isinstance(cause, ConnectTimeoutError):
        return IdgraphError(NO_ANSWER, "unreachable", f"cannot connect to {node}")
    return IdgraphError(NO_ANSWER, "no_answer", f"no answer from {node}: {cause}")


def _rejection(status: int, body: bytes, retry_after: float) -> IdgraphError:
    try:
        rejection = msgspec.json.decode(body, type=_Rejection)
    except (msgspec.DecodeError, UnicodeDecodeError):
        rejection = _Rejection("foreign", f"HTTP status {status}")
    return IdgraphError(status, rejection.error, rejection.message, retry_after, rejection.as_of)
