"""Joins the lookups of threads that wait together, since a request costs both ends far more than a lookup in it."""

import os
from dataclasses import dataclass, replace
from enum import Enum, auto
from threading import Condition
from time import monotonic

import msgspec

from ._answers import Profile
from ._errors import NO_ANSWER, IdgraphError
from ._router import Router
from ._transport import Answer, Request

REQUESTS_MAX = 2
LOOKUPS_MAX = 250
# No identifier is this long, and a much longer one could get a shared request refused.
SHARED_BYTES_MAX = 2048
# How long others wait for a slow tenant's lookup.
LATE_SECONDS = 0.02
SLOW_MEMORY_SECONDS = 1.0


class _Unanswered(Enum):
    # The node gave up on its tenant.
    LATE = auto()
    # A request of its own says best what is wrong.
    ASK_ALONE = auto()


@dataclass(slots=True, eq=False)
class _Lookup:
    tenant: str
    fields: bytes
    alone: Request[Profile]
    end: float
    is_taken: bool = False
    outcome: Answer[Profile] | IdgraphError | _Unanswered | None = None

    def seconds_left(self) -> float:
        return max(0.001, self.end - monotonic())


class _Found(msgspec.Struct):
    profile_id: str = ""
    version: int = 0
    size: int = 0
    error: str | None = None


class _Answers(msgspec.Struct):
    profiles: list[_Found | None]
    as_of: dict[str, int]
    invalid: frozenset[int] = frozenset()


_ANSWERS = msgspec.json.Decoder(_Answers).decode


class Lookups:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._slow_until: dict[str, float] = {}
        self._lines: dict[tuple[int, str, object], _Line] = {}

    def attempt(
        self, tenant: str, identifier: str, at_least: int | None, alone: Request[Profile], node: str, seconds: float
    ) -> Answer[Profile]:
        """Ends as the request `alone` would."""
        asked: dict[str, object] = {"tenant": tenant, "identifier": identifier}
        fields = msgspec.json.encode(asked if at_least is None else {**asked, "at_least": at_least})
        lookup = _Lookup(tenant, fields, alone, monotonic() + seconds)
        outcome: Answer[Profile] | _Unanswered = _Unanswered.ASK_ALONE
        if len(fields) <= SHARED_BYTES_MAX:
            outcome = _Unanswered.LATE
            if self._slow_until.get(tenant, 0) <= monotonic():
                outcome = self._line(node, None).ask(lookup)
            if outcome is _Unanswered.LATE:
                outcome = self._line(node, (tenant, at_least is None)).ask(lookup)
        return outcome if isinstance(outcome, Answer) else self._router.send(node, alone, lookup.seconds_left())

    def _line(self, node: str, slow: object) -> "_Line":
        # A forked process has none of the threads that its parent's lines wait for.
        key = (os.getpid(), node, slow)
        return self._lines.get(key) or self._lines.setdefault(
            key, _Line(self._router, node, self._slow_until, is_shared=slow is None)
        )


class _Line:
    """Few requests are in flight, and whichever thread finds room sends all that wait.

    None joins a request that has left, whose answer could be older than the lookup.
    """

    def __init__(self, router: Router, node: str, slow_until: dict[str, float], is_shared: bool) -> None:
        self._router = router
        self._node = node
        self._slow_until = slow_until
        self._is_shared = is_shared
        self._changed = Condition()
        self._waiting: list[_Lookup] = []
        # By its sender, when each request is late. One for several is not, since its node gives up in time.
        self._in_flight: dict[_Lookup, float | None] = {}

    def ask(self, lookup: _Lookup) -> Answer[Profile] | _Unanswered:
        lookup.is_taken, lookup.outcome = False, None
        try:
            batch = self._await_turn(lookup)
            if batch:
                self._send(batch)
        finally:
            self._leave(lookup)
        if isinstance(lookup.outcome, IdgraphError):
            raise lookup.outcome
        return lookup.outcome or _Unanswered.ASK_ALONE

    def _await_turn(self, lookup: _Lookup) -> list[_Lookup]:
        """What this thread has to send. It is empty if another has done so."""
        with self._changed:
            self._waiting.append(lookup)
            while lookup.outcome is None:
                now = monotonic()
                if not lookup.is_taken and self._has_room(now):
                    self._waiting.remove(lookup)
                    batch = [lookup, *self._waiting[: LOOKUPS_MAX - 1]]
                    del self._waiting[: LOOKUPS_MAX - 1]
                    for each in batch:
                        each.is_taken = True
                    self._in_flight[lookup] = now + LATE_SECONDS if self._is_shared and len(batch) == 1 else None
                    return batch
                if now >= lookup.end:
                    raise IdgraphError(NO_ANSWER, "no_answer", f"no answer from {self._node}: timed out")
                self._changed.wait(lookup.end - now if lookup.is_taken else min(lookup.end - now, LATE_SECONDS))
            return []

    def _has_room(self, now: float) -> bool:
        for sender, late_at in list(self._in_flight.items()):
            if late_at is not None and late_at <= now:
                self._slow_until[sender.tenant] = now + SLOW_MEMORY_SECONDS
                del self._in_flight[sender]
        return len(self._in_flight) < REQUESTS_MAX

    def _leave(self, lookup: _Lookup) -> None:
        with self._changed:
            if not lookup.is_taken and lookup in self._waiting:
                self._waiting.remove(lookup)
            elif self._in_flight.pop(lookup, False) is not False:
                self._changed.notify_all()

    def _send(self, batch: list[_Lookup]) -> None:
        first = batch[0]
        try:
            if len(batch) == 1:
                first.outcome = self._router.send(self._node, first.alone, first.seconds_left())
            else:
                self._send_joined(batch)
        except IdgraphError as error:
            if len(batch) == 1 or error.temporary:
                for each in batch:
                    each.outcome = replace(error)
        finally:
            for each in batch:
                each.outcome = each.outcome or _Unanswered.ASK_ALONE

    def _send_joined(self, batch: list[_Lookup]) -> None:
        body = b'{"lookups":[%s]}' % b",".join([each.fields for each in batch])
        query = {"timeout": int(1000 * LATE_SECONDS) if self._is_shared else None}
        request = Request("POST", "/v1/resolve", _ANSWERS, query, body)
        answers = self._router.send(self._node, request, batch[0].seconds_left()).value
        if len(answers.profiles) != len(batch):
            return
        for place, (each, found) in enumerate(zip(batch, answers.profiles, strict=True)):
            as_of = answers.as_of.get(each.tenant)
            if found and found.error == "unavailable":
                self._slow_until[each.tenant] = monotonic() + SLOW_MEMORY_SECONDS
                each.outcome = _Unanswered.LATE
            elif as_of is None or (found and found.error) or place in answers.invalid:
                each.outcome = _Unanswered.ASK_ALONE
            elif found:
                each.outcome = Answer(Profile(found.profile_id, found.version, as_of, found.size), 0)
            else:
                each.outcome = IdgraphError(404, "unknown_identifier", "the identifier is unknown", as_of=as_of)
