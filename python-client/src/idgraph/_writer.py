"""Posts batches, and works out from each answer which events must be sent again."""

import random
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from time import monotonic

import msgspec

from ._answers import Result
from ._attempts import Attempts
from ._backlog import Backlog, error_of, fields_of
from ._batch import Part, next_batch
from ._caller import Call, Caller, Kind, sleep_until
from ._errors import IdgraphError, is_full
from ._event import Event
from ._positions import Positions
from ._profiles import NOT_LOOKED_UP, awaiting_profiles
from ._routes import Routes
from ._transport import Answer, Query, Request

# How long healthy tenants wait for a late one in their request.
FIRST_WAIT_SECONDS = 1
NODE_WAIT_SECONDS = 7
BUSY_MEMORY_SECONDS = 10
# The rest of an attempt's time is for the answer's way back.
NODE_SHARE = 0.8
OVER_QUOTA_SECONDS = 1
# If more are handed back, it is their shard that is late, and a request for each would only add to its work.
TOO_BUSY_AT_ONCE_MAX = 8
# On its own path a tenant gets these for a whole request. A shared one gives each event its result.
_LEFT_TO_A_SHARED_REQUEST = ("unavailable", "set_aside", "unknown_tenant", "forbidden")


@dataclass(frozen=True, slots=True)
class Way:
    """How events are sent."""

    own_paths: bool = False
    # That of the one tenant.
    tenant_id: str | None = None
    profiles: bool = False
    # A stream waits out overload: to give up would only thin it, which makes its other events dearer.
    is_stream: bool = False

    def takes_own_path(self, backlog: Backlog) -> bool:
        return self.own_paths or backlog.is_too_busy

    def postpones(self, backlog: Backlog, error: IdgraphError) -> bool:
        """Whether the backlog waits after a whole request's error, rather than the call."""
        return (
            error.code == "over_quota"
            or (self.is_stream and error.code == "overloaded")
            or (backlog.is_too_busy and error.code in _LEFT_TO_A_SHARED_REQUEST)
        )


class _Results(msgspec.Struct):
    results: list[Result]


class Writer:
    def __init__(self, caller: Caller, positions: Positions) -> None:
        self._caller = caller
        self._positions = positions
        # While the whole cluster is slow, a short first wait would only have all its work sent again.
        self._busy_until = 0.0
        self.routes = caller.router.routes

    def send(self, events: Iterable[tuple[str, Event]], way: Way) -> list[Result]:
        """Saves the events on the calling thread, one request after another."""
        backlogs: dict[str, Backlog] = {}
        order = []
        for tenant, event in events:
            if tenant not in backlogs:
                backlogs[tenant] = Backlog(tenant)
            backlogs[tenant].events.append((event, fields_of(event)))
            order.append(tenant)
        try:
            results = {tenant: iter(own) for tenant, own in self._drain(list(backlogs.values()), way).items()}
        except BaseException:
            self._caller.abandon(max((each.in_doubt_until for each in backlogs.values()), default=0))
            raise
        if error := error_of(list(backlogs.values())):
            error.results = [next(results[tenant], None) for tenant in order]
            raise error
        return [next(results[tenant]) for tenant in order]

    def post(self, parts: Sequence[Part], way: Way) -> None:
        """Gives each part its final results, and a failure if its tenant can go no further."""
        call, began, was_troubled = self._call_for(parts, way), monotonic(), parts[0].backlog.is_troubled
        try:
            answer = self._caller.call(call)
        except IdgraphError as error:
            for part in parts:
                self._rejected(part, error, call.attempts, way, is_alone=len(parts) == 1)
        else:
            start = 0
            for part in parts:
                self._answered(part, answer.value[start : start + len(part.events)], answer, call.attempts, way)
                start += len(part.events)
            if way.is_stream:
                handed_back = [part for part in parts if part.waits_for and part.waits_for.code == "overloaded"]
                for part in sorted(handed_back, key=lambda each: -len(each.events))[:TOO_BUSY_AT_ONCE_MAX]:
                    part.backlog.is_too_busy, part.backlog.not_before = True, monotonic()
        has_late_tenant = any(part.waits_for and part.waits_for.status != 429 for part in parts)
        if monotonic() - began > FIRST_WAIT_SECONDS / 2 and not was_troubled and not has_late_tenant:
            self._busy_until = monotonic() + BUSY_MEMORY_SECONDS
        for part in parts:
            if part.failure:
                self.wait_out(part.backlog)

    def wait_out(self, backlog: Backlog) -> None:
        """Until none of its attempts can come after whatever the program does next."""
        self._caller.wait_out(backlog.in_doubt_until)

    def _drain(self, backlogs: list[Backlog], way: Way) -> dict[str, list[Result]]:
        results: dict[str, list[Result]] = {backlog.tenant: [] for backlog in backlogs}
        while backlogs:
            now = max(monotonic(), min(each.not_before for each in backlogs))
            sleep_until(now)
            parts = next_batch((each for each in backlogs if each.not_before <= now), self.routes())
            self.post(parts, way)
            for part in parts:
                results[part.backlog.tenant] += part.results
                part.backlog.release(len(part.results))
                part.backlog.failure = part.failure
            backlogs = [each for each in backlogs if each.events and not each.failure]
        return results

    def _call_for(self, parts: Sequence[Part], way: Way) -> Call[list[Result]]:
        first = parts[0].backlog

        def nodes_for(routes: Routes) -> list[str]:
            # A spread tenant is limited by its home's leader, so other nodes should do its parsing.
            if len(parts) == 1 and first.tenant not in routes.slots:
                return routes.replicas(first.tenant)
            nodes = routes.nodes_in(routes.cell_of(first.tenant))
            return random.sample(nodes, len(nodes))

        is_hurried = len(parts) > 1 and not first.is_troubled and monotonic() >= self._busy_until
        wait = FIRST_WAIT_SECONDS if is_hurried else NODE_WAIT_SECONDS
        millis = max(1, int(1000 * min(wait, NODE_SHARE * self._caller.timeout)))
        is_own = way.takes_own_path(first)
        query: Query = {"tenant_id": way.tenant_id} if is_own else {"timeout": millis}
        request = Request(
            "POST",
            f"/v1/tenants/{first.tenant}/events" if is_own else "/v1/events",
            partial(_decode, sum(len(part.events) for part in parts)),
            {**query, "profiles": way.profiles or None},
            b"".join([part.lines() for part in parts]),
        )
        ops = {event.op for part in parts for event, _ in part.events}
        kind = Kind.LINKS if ops == {"link"} else Kind.DECISIONS
        return Call(
            request,
            kind,
            nodes_for,
            handles=partial(way.postpones, first),
            blamed=first.blamed,
            attempts=Attempts.shared([part.backlog.attempts for part in parts]),
        )

    def _answered(
        self, part: Part, results: list[Result], answer: Answer[list[Result]], attempts: Attempts, way: Way
    ) -> None:
        """A tenant's saved events are a prefix of its valid ones. All from the first that is not go again."""
        backlog, unsaved = part.backlog, None
        if way.profiles and way.is_stream:
            results = awaiting_profiles(part, results)
        for result in results:
            if result.status == "retry" or (result.reason == "request_too_large" and len(results) > 1):
                unsaved = result
                break
            part.results.append(result)
        backlog.attempted(len(results), len(part.results), attempts)
        if part.results:
            backlog.progressed(len(part.results), len(part.results) == part.backlog_size)
            self._positions.observe(backlog.tenant, max([result.position for result in part.results]))
            if way.profiles:
                # A stamp can be from after its link, if it came with a later delivery or lookup.
                self._positions.observe(backlog.tenant, max([result.version or 0 for result in part.results]))
        if unsaved and unsaved.status == "retry":
            code = unsaved.reason or "unavailable"
            status = 429 if code in ("overloaded", "over_quota") else 503
            if unsaved is NOT_LOOKED_UP:
                backlog.shrink(len(results))
            if status == 503:
                # A node that is cut off together with another answers so, and does not fail the call.
                backlog.blamed = self._caller.router.blame(answer.node, backlog.blamed)
            # Even after a 429, since an earlier attempt of the same call may have had no answer.
            backlog.in_doubt_until = max(backlog.in_doubt_until, answer.expiry)
            self._postpone(part, IdgraphError(status, code, unsaved.message or code, answer.retry_after), way)
        elif unsaved:
            backlog.shrink(len(results))

    def _rejected(self, part: Part, error: IdgraphError, attempts: Attempts, way: Way, is_alone: bool) -> None:
        backlog = part.backlog
        backlog.attempted(len(part.events), 0, attempts)
        if deletion := error.deletion:
            # The request was refused whole, and its other tenants go again at once.
            if deletion.tenant == backlog.tenant:
                part.failure = error
        elif way.postpones(backlog, error):
            self._postpone(part, error, way)
        elif error.status == 413 and (len(part.events) > 1 or not is_alone):
            # Nothing was saved. Halving finds the event at fault, so that it takes no others with it.
            backlog.goes_alone = True
            backlog.shrink(len(part.events))
        elif error.code == "too_large":
            part.results.append(Result("refused", reason=error.code, message=error.message))
            backlog.attempted(1, 1, attempts)
        else:
            part.failure = backlog.attempts.outcome(error)

    def _postpone(self, part: Part, error: IdgraphError, way: Way) -> None:
        part.backlog.attempts.failed(error)
        is_overload = way.is_stream and error.code == "overloaded"
        part.backlog.is_too_busy &= is_overload
        part.backlog.is_full |= is_full(error)
        is_waited_out = is_overload and not part.backlog.is_full
        pause = error.retry_after
        if error.code == "over_quota":
            # Only a smaller batch may ever pass.
            part.backlog.shrink(len(part.events))
            pause = max(pause, OVER_QUOTA_SECONDS)
        if part.backlog.postpone(pause, None if is_waited_out else self._caller.retry_for):
            part.waits_for = error
        else:
            part.failure = part.backlog.attempts.outcome(error)


def _decode(count: int, body: bytes) -> list[Result]:
    results = msgspec.json.decode(body, type=_Results).results
    if len(results) != count:
        raise msgspec.ValidationError(f"{len(results)} results for {count} events")
    return results
