"""Picks nodes. Every node serves every call, so routes that are old or wrong only cost a hop."""

import random
from collections.abc import Collection, Sequence
from contextlib import suppress
from threading import Thread
from time import monotonic

import msgspec

from ._errors import NO_ANSWER, IdgraphError, blames_node, may_be_a_strangers, may_still_arrive
from ._routes import Routes
from ._transport import Answer, Request, T, Transport

ROUTES = Request("GET", "/v1/routes", msgspec.json.Decoder(Routes).decode)
REFRESH_SECONDS = 5.0
REFRESH_AFTER_FAILURE_SECONDS = 0.5
# A long table costs its node more, and so is fetched less often.
TENANTS_PER_STRETCH = 20_000


class Router:
    def __init__(self, transport: Transport, seeds: Sequence[str], direct: bool) -> None:
        self._transport = transport
        self._seeds = random.sample(seeds, len(seeds))
        self._direct = direct
        self._failed_until: dict[str, float] = {}
        self._routes = Routes([], [], {})
        self._is_away = dict.fromkeys(self._seeds, False)
        self._next_fetch = 0.0

    def routes(self) -> Routes:
        """The last that came. If they are old, new ones are fetched in the background."""
        if self._direct and monotonic() >= self._next_fetch:
            self._next_fetch = self._stretched(REFRESH_SECONDS)
            # No thread can start while a sender is flushed at the interpreter's exit.
            with suppress(RuntimeError):
                Thread(target=self._fetch, name="idgraph-routes", daemon=True).start()
        return self._routes

    def use(self, routes: Routes) -> None:
        if not self._direct:
            return
        # A route must never take the key from TLS to plain HTTP.
        scheme = self._seeds[0].partition("//")[0]
        listed = {end.url: at in routes.away for at, end in enumerate(routes.endpoints) if end.url.startswith(scheme)}
        self._is_away = dict.fromkeys(self._seeds, False) | listed
        self._routes = routes
        self._next_fetch = self._stretched(REFRESH_SECONDS)

    def ranked(self, preferred: Sequence[str], blamed: Collection[str] = ()) -> list[str]:
        """Every known node, the best first. `blamed` are those that have failed this call."""
        now, is_away = monotonic(), self._is_away
        nodes = [node for node in dict.fromkeys([*preferred, *is_away]) if node in is_away]
        return sorted(nodes, key=lambda node: (node in blamed, is_away[node], self._failed_until.get(node, 0) > now))

    def send(self, node: str, request: Request[T], seconds: float) -> Answer[T]:
        """Makes one attempt, and takes note of how it ended."""
        try:
            answer = self._transport.send(node, request, seconds)
        except IdgraphError as error:
            # An old route's address may be another server's by now.
            if may_be_a_strangers(error) and node not in self._seeds:
                self._avoid(node)
                code = "no_answer" if may_still_arrive(error) else "unreachable"
                raise IdgraphError(NO_ANSWER, code, f"{node} may no longer be a node: {error}") from error
            if error.code == "untrusted":
                self._avoid(node)
                # One node's certificate may be wrong. It is the CA file only if no other seed is left to try.
                if any(seed not in self._failed_until for seed in self._seeds):
                    raise IdgraphError(NO_ANSWER, "unreachable", error.message) from error
            if blames_node(error):
                self._avoid(node)
            raise
        self._failed_until.pop(node, None)
        answer.node = node
        return answer

    def blame(self, node: str, blamed: frozenset[str]) -> frozenset[str]:
        """Adds a node that answered, but could not do its work. Once all have failed, each gets another turn."""
        self._avoid(node)
        return frozenset() if blamed | {node} >= self._is_away.keys() else blamed | {node}

    def _avoid(self, node: str) -> None:
        self._failed_until[node] = monotonic() + REFRESH_SECONDS
        self._next_fetch = min(self._next_fetch, self._stretched(REFRESH_AFTER_FAILURE_SECONDS))

    def _fetch(self) -> None:
        with suppress(IdgraphError):
            self.use(self.send(self.ranked(())[0], ROUTES, REFRESH_SECONDS).value)

    def _stretched(self, seconds: float) -> float:
        return monotonic() + seconds * (1 + len(self._routes.homes) // TENANTS_PER_STRETCH)
