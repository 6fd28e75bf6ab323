"""One tenant's events that have no result yet, and the pace at which to send them."""

import random
import re
from collections import deque
from collections.abc import Sequence
from time import monotonic

import msgspec

from ._answers import Result
from ._attempts import Attempts
from ._errors import IdgraphError, SendError, says_nothing_was_saved
from ._event import Event

EVENTS_MAX = 10_000
FIRST_PAUSE_SECONDS = 0.025
PAUSE_SECONDS_MAX = 1.0

_NAME = re.compile("[a-z0-9][a-z0-9_-]{0,62}")
_encode = msgspec.json.Encoder().encode


def checked_name(tenant: str) -> str:
    if not _NAME.fullmatch(tenant):
        raise ValueError(f"a tenant's name matches {_NAME.pattern}, unlike {tenant!r}")
    return tenant


def fields_of(event: Event) -> bytes:
    """Its JSON after the opening brace, since the tenant's name goes first."""
    if not isinstance(event, Event):
        raise TypeError(f"expected an Event, not {type(event).__name__}")
    return _encode(event)[1:]


class Backlog:
    def __init__(self, tenant: str, limit: int = EVENTS_MAX) -> None:
        self.tenant = checked_name(tenant)
        # Each with its fields. Those in flight are the first.
        self.events: deque[tuple[Event, bytes]] = deque()
        self.settled = 0
        # Of saved events that go again for want of a lookup, by their number. A repeat would only say `duplicate`.
        self.first_results: dict[int, Result] = {}
        # A tenant is in one request at a time, so no event overtakes an earlier one that must be sent again.
        self.in_flight = False
        self.failure: IdgraphError | None = None
        self.limit = limit
        self.goes_alone = False
        # It stood out among those that a node handed back. On its own path it waits its turn, until it has caught up.
        self.is_too_busy = False
        # Until it progresses, since a busy node also refuses it without saying so.
        self.is_full = False
        # What they cost in a sender's buffer.
        self.held_bytes = 0
        self.not_before = 0.0
        self.in_doubt_until = 0.0
        self.blamed: frozenset[str] = frozenset()
        self.is_troubled = False
        self.give_up_at: float | None = None
        # Those at its events that have been sent and have no result.
        self.attempts = Attempts()
        self._attempted = 0
        self._backoff = FIRST_PAUSE_SECONDS
        self._has_shrunk = False

    def attempted(self, sent: int, done: int, of_request: Attempts) -> None:
        """After a request with its first events, of which the first have got their results."""
        self._attempted = max(self._attempted, sent) - done
        if self._attempted:
            self.attempts.learn_from(of_request)
        else:
            self.attempts = Attempts()

    def release(self, count: int) -> None:
        for _ in range(count):
            self.events.popleft()
        self.settled += count

    def progressed(self, count: int, was_all: bool) -> None:
        """`was_all` says whether the request had all the events that there were when it left."""
        self.is_too_busy &= not was_all
        self.limit = max(self.limit, count + (count // 4 + 1 if self._has_shrunk else count))
        self.goes_alone = self.is_full = False
        self.is_troubled, self.give_up_at = False, None
        self.blamed = frozenset()
        self._backoff = FIRST_PAUSE_SECONDS

    def shrink(self, sent: int) -> None:
        self._has_shrunk = True
        self.limit = max(1, sent // 2)

    def postpone(self, retry_after: float, retry_for: float | None) -> bool:
        """Sets the time of the next attempt. False if it is time to give up, which it never is without `retry_for`."""
        now = monotonic()
        self.is_troubled = True
        self.give_up_at = None if retry_for is None else self.give_up_at or now + retry_for
        self.not_before = now + retry_after + random.uniform(self._backoff / 2, self._backoff)
        self._backoff = min(2 * self._backoff, PAUSE_SECONDS_MAX)
        return self.give_up_at is None or self.not_before < self.give_up_at


def error_of(backlogs: Sequence[Backlog]) -> SendError | None:
    """It hands back the events of all that have failed. It names a refusal only if all were refused."""
    unsent = {each.tenant: [event for event, _ in each.events] for each in backlogs if each.failure}
    for backlog in sorted(backlogs, key=lambda each: bool(each.failure and says_nothing_was_saved(each.failure))):
        if cause := backlog.failure:
            message = f"{sum(map(len, unsent.values()))} events have no result; {backlog.tenant}: {cause.message}"
            return SendError(cause.status, cause.code, message, cause.retry_after, unsent=unsent)
    return None
