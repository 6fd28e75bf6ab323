"""Chooses the events of the next request."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import islice

from ._answers import Result
from ._backlog import EVENTS_MAX, Backlog
from ._errors import IdgraphError
from ._event import Event
from ._routes import Routes

# Far below the API's limit: a larger request saves nothing more, and makes other tenants wait longer.
TARGET_BYTES = 1 << 20


@dataclass(slots=True)
class Part:
    """The first events of one backlog. Once it has been posted, the first of those have results."""

    backlog: Backlog
    # How many the backlog had then.
    backlog_size: int
    events: list[tuple[Event, bytes]] = field(default_factory=list)
    results: list[Result] = field(default_factory=list)
    failure: IdgraphError | None = None
    waits_for: IdgraphError | None = None

    def lines(self) -> bytes:
        head = b'{"tenant":"%s",' % self.backlog.tenant.encode()
        return head + (b"\n" + head).join([fields for _, fields in self.events]) + b"\n"


def next_batch(due: Iterable[Backlog], routes: Routes) -> list[Part]:
    """The first backlog, and others of its cell. Tenants in trouble travel apart, so that they hold up no others."""
    parts: list[Part] = []
    first_group = None
    count = size = 0
    for backlog in due:
        group = (
            routes.cell_of(backlog.tenant),
            backlog.is_troubled,
            (backlog.goes_alone or backlog.is_too_busy) and backlog.tenant,
            backlog.attempts.last_deletion,
        )
        first_group = first_group or group
        if group != first_group:
            continue
        part = Part(backlog, len(backlog.events))
        parts.append(part)
        for pending in islice(backlog.events, min(backlog.limit, EVENTS_MAX - count)):
            part.events.append(pending)
            size += len(pending[1])
            if size >= TARGET_BYTES:
                return parts
        count += len(part.events)
        if count == EVENTS_MAX:
            break
    return parts
