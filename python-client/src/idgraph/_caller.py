"""Repeats a call, on other nodes if need be, until it succeeds, is rejected for good, or has taken too long."""

import random
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from enum import Enum, auto
from math import inf
from time import monotonic, sleep
from typing import Generic

import msgspec

from ._attempts import Attempts
from ._errors import NO_ANSWER, IdgraphError, bars_the_call, blames_node, leaves_doubt
from ._long_polls import LongPolls
from ._router import Router
from ._routes import Routes
from ._transport import Answer, Request, T

FIRST_BACKOFF_SECONDS = 0.025
BACKOFF_SECONDS_MAX = 2.0
FIRST_LOOKUP_SECONDS = 0.5
OTHER_CLOCK_SECONDS = 2.0
# Short, since links fail while their dates are too old, and retries if they name an outdated deletion.
CLOCK_KEPT_SECONDS = 1.0
# After longer, a client has been idle, and may have missed a deletion from before its next call.
DELETION_CURRENT_SECONDS = 2.0
# For so long a call prefers to ask for the last deletion, since the number that was heard is a moment old.
FAILOVER_SECONDS = 1.0
# A node gives up a call 7 seconds after its `sent_at`.
EXPIRY_SECONDS = 8.0
SLOWEST_BYTES_PER_SECOND = 32 << 10


class Kind(Enum):
    # A late copy is harmless.
    PLAIN = auto()
    # They are dated, but nobody waits for them to expire.
    LINKS = auto()
    # It leaves a silent or failing node early.
    LOOKUP = auto()
    # A late copy could undo a later call, so it is dated. After a repeat has been saved it does nothing.
    DECISIONS = auto()
    # It is dated too, and a copy that may still arrive must expire even before a repeat.
    ADMINISTRATIVE = auto()


@dataclass(slots=True)
class Call(Generic[T]):
    request: Request[T]
    kind: Kind = Kind.PLAIN
    way: Callable[[Routes], Sequence[str]] = lambda _: ()
    retry_for: float | None = None
    # Whether the caller handles a temporary error itself.
    handles: Callable[[IdgraphError], bool] = lambda _: False
    # What makes an attempt at a node within some seconds, if that is not simply the request.
    attempt: Callable[[str, float], Answer[T]] | None = None
    # Until when one of its attempts may still take effect.
    in_doubt_until: float = 0
    # The nodes to try last.
    blamed: frozenset[str] = frozenset()
    attempts: Attempts = field(default_factory=Attempts)
    # A node that has yet to hear of the finalized upgrade tells no number, but takes one.
    heard_at_start: int | None = None


class _Clock(msgspec.Struct):
    now: int | None = None
    last_deletion: int | None = None


_CLOCK = Request("GET", "/v1/key", msgspec.json.Decoder(_Clock).decode)


def sleep_until(moment: float) -> None:
    if (seconds := moment - monotonic()) > 0:
        sleep(seconds)


def _transfer(request: Request[T], seconds: float) -> float:
    """A long body is dated for when it will have arrived, or on a slow line it would always be too late."""
    return min(len(request.body) // SLOWEST_BYTES_PER_SECOND, seconds)


def _may_repeat(call: Call[T], error: IdgraphError) -> bool:
    """A cluster that does not number its deletions cannot keep a second one from the next tenant of the name."""
    request = call.request
    deletes = request.method == "DELETE" and re.fullmatch("/v1/tenants/[^/]+", request.path)
    is_by_name = call.attempts.last_deletion is None and not request.query.get("tenant_id")
    return error.temporary and not (deletes and is_by_name and leaves_doubt(error))


def _keep_waiting(call: Call[T], failover_end: float) -> None:
    """A call that could not even ask for the last deletion still means the tenant of its beginning."""
    if monotonic() >= failover_end:
        call.attempts.keep_to(call.heard_at_start)


class Caller:
    def __init__(self, router: Router, timeout: float, retry_for: float) -> None:
        self.router = router
        self.timeout = timeout
        self.retry_for = retry_for
        self._abandoned_until = 0.0
        self._long_polls = LongPolls()
        # The time that each node last told, and when it did.
        self._told: dict[str, tuple[int | None, float]] = {}
        self._last_deletion_heard: int | None = None
        self._deletion_current_until = -inf

    def call(self, call: Call[T]) -> Answer[T]:
        """A dated call fails only once none of its attempts can come after whatever the program does next."""
        call.heard_at_start = self._last_deletion_heard
        try:
            return self._repeat(call)
        except IdgraphError:
            self.wait_out(call.in_doubt_until)
            raise
        except BaseException:
            self.abandon(call.in_doubt_until)
            raise

    def numbers_deletions(self) -> bool:
        """Whether a retry can be kept from a successor without the ID of its tenant."""
        if self._last_deletion_heard is None:
            self._last_deletion_heard = self.call(Call(_CLOCK)).value.last_deletion
        return self._last_deletion_heard is not None

    def wait_out(self, expiry: float) -> None:
        try:
            sleep_until(expiry)
        finally:
            self.abandon(expiry)

    def abandon(self, expiry: float) -> None:
        """An interrupted call cannot wait for its attempts to expire, so the next dated call does."""
        self._abandoned_until = max(self._abandoned_until, expiry)

    def _repeat(self, call: Call[T]) -> Answer[T]:
        retry_for = self.retry_for if call.retry_for is None else call.retry_for
        deadline = monotonic() + retry_for
        patience = min(FIRST_LOOKUP_SECONDS, retry_for / 2) if call.kind is Kind.LOOKUP else self.timeout
        failover_end = monotonic() + FAILOVER_SECONDS if monotonic() < self._deletion_current_until else inf
        backoff = FIRST_BACKOFF_SECONDS
        upload = 0
        blamed = set(call.blamed)
        reported = None
        while True:
            nodes = self.router.ranked(call.way(self.router.routes()), blamed)
            seconds = max(0.001, min(min(patience, self.timeout) + upload, deadline - monotonic()))
            call.request, began = self._long_polls.fitted(call.request), monotonic()
            try:
                return self._attempt(nodes, call, seconds)
            except IdgraphError as error:
                if call.attempts.start_over_after(error):
                    self._last_deletion_heard = call.attempts.last_deletion
                    continue
                waited = self._long_polls.wait_cut_short(call.request, error, monotonic() - began)
                deadline += waited
                if not (waited or _may_repeat(call, error)) or call.handles(error):
                    raise
                failure = error
            # What one node said tells more than another's silence.
            if reported is None or failure.status != NO_ANSWER:
                reported = failure
            if call.kind not in (Kind.PLAIN, Kind.LOOKUP):
                call.attempts.failed(failure)
            # Only now, so that the first node that falls silent is left soon.
            if failure.code == "no_answer" or failure.status == 408:
                upload = len(call.request.body) // SLOWEST_BYTES_PER_SECOND
                patience *= 2
            pause = failure.retry_after + random.uniform(0, backoff)
            backoff = min(2 * backoff, BACKOFF_SECONDS_MAX)
            if blames_node(failure):
                has_tried_all = blamed.issuperset(nodes[1:])
                blamed = set() if has_tried_all else blamed | {nodes[0]}
                pause = 0 if call.kind is Kind.LOOKUP and not has_tried_all else pause
            if monotonic() + pause >= deadline:
                raise call.attempts.outcome(reported)
            sleep(pause)
            _keep_waiting(call, failover_end)

    def _attempt(self, nodes: Sequence[str], call: Call[T], seconds: float) -> Answer[T]:
        if call.attempt:
            return call.attempt(nodes[0], seconds)
        if call.kind in (Kind.PLAIN, Kind.LOOKUP):
            return self.router.send(nodes[0], call.request, seconds)
        if call.kind is Kind.LINKS:
            return self._attempt_links(nodes[0], call, seconds)
        return self._attempt_dated(nodes, call, seconds)

    def _attempt_links(self, node: str, call: Call[T], seconds: float) -> Answer[T]:
        """A proxy that lets only events through gets them undated."""
        end = monotonic() + seconds
        if node not in self._told or monotonic() - self._told[node][1] > CLOCK_KEPT_SECONDS:
            try:
                self._told[node] = self._ask_time(node, seconds), monotonic()
            except IdgraphError as error:
                if not bars_the_call(error):
                    raise
                self._told[node] = None, monotonic()
        then, heard = self._told[node]
        now = None if then is None else then + int(1000 * (monotonic() - heard))
        return self._send_dated(node, call, now, max(0.001, end - monotonic()))

    def _attempt_dated(self, nodes: Sequence[str], call: Call[T], seconds: float) -> Answer[T]:
        """An attempt can lie in a paused node's socket, so it names the cluster's time and expires."""
        sleep_until(self._abandoned_until)
        node, now = self._cluster_time(nodes, seconds)
        transfer = _transfer(call.request, seconds)
        before = call.in_doubt_until
        call.in_doubt_until = max(before, monotonic() + transfer + EXPIRY_SECONDS)
        try:
            return replace(self._send_dated(node, call, now, seconds), expiry=call.in_doubt_until)
        except IdgraphError as error:
            if not leaves_doubt(error):
                call.in_doubt_until = before
            elif call.kind is Kind.ADMINISTRATIVE:
                sleep_until(call.in_doubt_until)
            raise

    def _send_dated(self, node: str, call: Call[T], now: int | None, seconds: float) -> Answer[T]:
        sent_at = None if now is None else now + int(1000 * _transfer(call.request, seconds))
        heard = self._last_deletion_heard
        request = call.attempts.next(call.request, call.heard_at_start if heard is None else heard, now)
        try:
            return self.router.send(node, replace(request, query={**request.query, "sent_at": sent_at}), seconds)
        except IdgraphError as error:
            # Release 0.5.0 takes no date with a restore.
            if error.status != 400 or not error.message.startswith("unknown query parameter sent_at"):
                raise
        return self.router.send(node, request, seconds)

    def _cluster_time(self, nodes: Sequence[str], seconds: float) -> tuple[str, int | None]:
        """A node has none until it has reached its peers. An operator must be able to act even if none has."""
        if (now := self._ask_time(nodes[0], seconds)) is not None:
            return nodes[0], now
        for node in nodes[1:]:
            with suppress(IdgraphError):
                if (now := self._ask_time(node, OTHER_CLOCK_SECONDS)) is not None:
                    return node, now
        return nodes[0], None

    def _ask_time(self, node: str, seconds: float) -> int | None:
        if monotonic() < self._deletion_current_until:
            # A client that keeps asking is not idle, though it may hear nothing.
            until = monotonic() + seconds + BACKOFF_SECONDS_MAX + DELETION_CURRENT_SECONDS
            self._deletion_current_until = max(self._deletion_current_until, until)
        told = self.router.send(node, _CLOCK, seconds).value
        self._last_deletion_heard = told.last_deletion
        self._deletion_current_until = monotonic() + DELETION_CURRENT_SECONDS
        return told.now
