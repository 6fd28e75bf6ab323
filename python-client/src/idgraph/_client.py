"""The entry point, and the calls that are not on one tenant."""

import os
import re
import ssl
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, Self

import msgspec

from ._answers import AuditPage, Result
from ._caller import Call, Caller, Kind
from ._event import Event
from ._lookups import Lookups
from ._positions import Positions
from ._router import ROUTES, Router
from ._sender import Listener, Sender, WaitListener
from ._tenant import Tenant
from ._tenant_id import pinned
from ._transport import Query, Request, Transport
from ._writer import Way, Writer

_URL = re.compile(r"https?://[^/?#@\s]+")
_POSTED_READ = re.compile(r"/v1(/tenants/[^/]+)?/(resolve|changes)")


class Client:
    """A connection to a cluster. Thread-safe: make one and share it.

    Args:
        urls: Any of the cluster's nodes. The client learns the others.
        key: An API key.
        ca_file: The cluster's `ca.crt`. By default the system's authorities are trusted.
        consistency: With `latest`, a read reflects all that was acknowledged to anyone. With `session` any replica
            may answer: it reflects all that this client has seen, and others' writes within 10 seconds.
        timeout: The seconds for which a node may be silent in one attempt.
        retry_for: The seconds for which a call is repeated. One that could undo later calls and is left in doubt
            raises only once it has expired, which takes 8 seconds more, and longer for a large body.
        route: Whether to call the nodes that hold a tenant. Turn it off behind a load balancer.
        actor: On whose behalf it acts. The audit keeps that, so it must not be a customer.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        key: str,
        *,
        ca_file: str | os.PathLike[str] | None = None,
        consistency: Literal["latest", "session"] = "latest",
        timeout: float = 10,
        retry_for: float = 60,
        route: bool = True,
        actor: str | None = None,
    ) -> None:
        seeds = [url.rstrip("/") for url in ([urls] if isinstance(urls, str) else urls)]
        if not all(map(_URL.fullmatch, seeds)) or len({seed.partition(":")[0] for seed in seeds}) != 1:
            raise ValueError("give URLs such as https://host:7400, all with the same scheme")
        if not re.fullmatch("[!-~]+", key.strip()):
            raise ValueError("a key is one word of ASCII characters")
        if actor is not None and not re.fullmatch("[ -~]{1,200}", actor):
            raise ValueError("an actor is 1 to 200 printable ASCII characters")
        if consistency not in ("latest", "session"):
            raise ValueError("consistency is 'latest' or 'session'")
        if timeout <= 0 or retry_for <= 0:
            raise ValueError("timeout and retry_for must be positive")
        tls = ssl.create_default_context(cafile=ca_file) if seeds[0].startswith("https:") else None
        self._transport = Transport(key.strip(), tls, actor)
        self._caller = Caller(Router(self._transport, seeds, route), timeout, retry_for)
        self._positions = Positions(consistency == "session")
        self._writer = Writer(self._caller, self._positions)
        self._lookups = Lookups(self._caller.router)

    def tenant(self, name: str) -> Tenant:
        return Tenant(name, self._caller, self._writer, self._lookups, self._positions)

    def send(self, events: Iterable[tuple[str, Event]], *, profiles: bool = False) -> list[Result]:
        """Saves pairs of a tenant and an event, each tenant's in order. Otherwise it is as `Tenant.send`."""
        return self._writer.send(events, Way(profiles=profiles))

    def sender(
        self,
        *,
        on_refused: Listener,
        on_saved: Listener | None = None,
        on_wait: WaitListener | None = None,
        buffer_bytes: int = 32 << 20,
        profiles: bool = False,
    ) -> Sender:
        """Opens a `Sender`. The first two listeners get a tenant, an event and its result.

        They run on the sender's threads, and must not call it. If one raises, so does the next `flush`.
        `on_wait` gets a tenant and the error for which its events wait, and stops the tenant if it raises. By default
        the logger `idgraph` warns every 5 seconds.

        With `profiles`, a saved link's result has its `profile_id`, as for `Tenant.send`. A lookup that fails is
        repeated, so the ID is None only if there is no such profile.
        """
        return Sender(self._writer, on_refused, on_saved, on_wait, buffer_bytes, profiles)

    def call(
        self,
        method: str,
        path: str,
        body: Mapping[str, object] | Sequence[object] | None = None,
        *,
        query: Query | None = None,
    ) -> Any:
        """Makes any call whose answer is JSON, as in `call("PUT", "/v1/tenants/shop", {})`.

        It is retried, and a change can never take effect after a later one. It does not raise `Tenant.position`.
        """
        if not re.fullmatch(r"/[\w%./:~-]*", path, re.ASCII):
            raise ValueError("a path begins with a slash and is percent-encoded, and its parameters go in query")
        method, query = method.upper(), query or {}
        if isinstance(body, str | bytes):
            raise TypeError("a body is a mapping or a list, which the client turns into JSON")
        fields = dict(body) if isinstance(body, Mapping) else None
        wait = float(str(query.get("wait") or (fields or {}).get("wait") or 0))
        json = b"" if body is None else msgspec.json.encode(list(body) if fields is None else fields)
        request = Request(method, path, msgspec.json.decode, query, json, wait)
        is_read = method == "GET" or _POSTED_READ.fullmatch(path)
        call = Call(request) if is_read else pinned(self._caller, Call(request, Kind.ADMINISTRATIVE))
        return self._caller.call(call).value

    def audit(
        self, *, tenant: str | None = None, start: int | None = None, end: int | None = None, cursor: str | None = None
    ) -> AuditPage:
        """A page of who did what besides linking, between two epoch milliseconds. It needs the cluster's admin key."""
        query: Query = {"tenant": tenant, "from": start, "to": end, "cursor": cursor}
        return msgspec.convert(self.call("GET", "/v1/audit", query=query), AuditPage)

    def activity(self) -> dict[str, Any]:
        """What each node has done since it began, as JSON. It needs a `metrics` key or the cluster's admin key."""
        return msgspec.convert(self.call("GET", "/v1/cluster/activity"), dict[str, Any])

    def refresh_routes(self) -> None:
        """Fetches the routes now. The client does so in the background every 5 seconds while it is in use."""
        self._caller.router.use(self._caller.call(Call(ROUTES)).value)

    def close(self) -> None:
        """Closes the connections. Close its senders first."""
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
