"""A scripted server, for answers that real nodes cannot be made to give at a chosen moment."""

import json
import ssl
from collections.abc import Callable
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Thread
from time import monotonic
from typing import Any
from urllib.parse import parse_qsl

NOW = 1_767_225_600_000


class Clock:
    """It moves only by the client's sleeps, which take no real time."""

    def __init__(self) -> None:
        self.time = monotonic()

    def now(self) -> float:
        return self.time

    def sleep(self, seconds: float) -> None:
        self.time += seconds + 1e-6


@dataclass
class Seen:
    path: str
    query: dict[str, str]
    body: bytes
    method: str
    port: int = field(compare=False)

    @property
    def events(self) -> list[Any]:
        return [json.loads(line) for line in self.body.splitlines()]


@dataclass
class Reply:
    body: object
    status: int = 200
    headers: dict[str, str] = field(default_factory=dict)
    is_cut: bool = False


# None closes the connection without an answer.
Script = Callable[[Seen], Reply | None]


def error(status: int, code: str, retry_after: int = 0) -> Reply:
    return Reply({"error": code, "message": code}, status, {"Retry-After": str(retry_after)})


def saved(seen: Seen) -> Reply:
    return Reply({"results": [{"status": "applied", "position": event.get("ts", 1)} for event in seen.events]})


def first(*replies: Reply | None, then: Script = saved) -> Script:
    left = list(replies)
    return lambda seen: left.pop(0) if left else then(seen)


class Stub(ThreadingHTTPServer):
    def __init__(self, script: Script, tls: ssl.SSLContext | None = None) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        if tls:
            self.socket = tls.wrap_socket(self.socket, server_side=True)
        self.url = f"{'https' if tls else 'http'}://127.0.0.1:{self.server_port}"
        self.script = script
        self.seen: list[Seen] = []
        self.fixed: dict[str, object] = {
            "/v1/key": {"now": NOW},
            "/v1/routes": {"endpoints": [], "shards": [], "homes": {}},
        }
        Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def route_to(self, *urls: str) -> None:
        endpoints = [{"url": url, "cell": 0} for url in urls]
        self.fixed["/v1/routes"] = {"endpoints": endpoints, "shards": [list(range(len(urls)))], "homes": {"shop": 0}}


class _Handler(BaseHTTPRequestHandler):
    server: Stub

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        seen = Seen(path, dict(parse_qsl(query)), sent, self.command, self.client_address[1])
        reply: Reply | None = Reply(self.server.fixed.get(path))
        if path not in self.server.fixed:
            self.server.seen.append(seen)
            reply = self.server.script(seen)
        if reply:
            body = json.dumps(reply.body).encode()
            length = {} if reply.is_cut else {"Content-Length": str(len(body))}
            self.send_response_only(reply.status)
            for name, value in {**reply.headers, **length, "Content-Type": "application/json"}.items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body[:-1] if reply.is_cut else body)

    do_DELETE = do_POST = do_PUT = do_GET  # noqa: N815
