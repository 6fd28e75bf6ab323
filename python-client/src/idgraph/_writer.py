"""Posts batches, and works out from each answer which events must be sent again."""

import random
from collections.abc import Iterable, Sequence
from functools import partial
from time import monotonic

import msgspec

from ._answers import Result
from ._attempts import Attempts
from ._backlog import Backlog, error_of, fields_of
from ._batch import Part, next_batch
from ._caller import Call, Caller, Kind, sleep_until
from ._errors import IdgraphError
from ._event import Event
from ._positions import Positions
from ._routes import Routes
from ._transport import Answer, Request

MANY_TENANTS = "/v1/events"
# How long healthy tenants wait for a late one in their request.
FIRST_WAIT_SECONDS = 1
NODE_WAIT_SECONDS = 7
# The rest of an attempt's time is for the answer's way back.
NODE_SHARE = 0.8
OVER_QUOTA_SECONDS = 1


class _Results(msgspec.Struct):
    results: list[Result]


class Writer:
    def __init__(self, caller: Caller, positions: Positions) -> None:
        self._caller = caller
        self._positions = positions
        self.routes = caller.router.routes

    def send(
        self, events: Iterable[tuple[str, Event]], path: str = MANY_TENANTS, tenant_id: str | None = None
    ) -> list[Result]:
        """Saves the events on the calling thread, one request after another. An ID is that of the path's tenant."""
        backlogs: dict[str, Backlog] = {}
        order = []
        for tenant, event in events:
            if tenant not in backlogs:
                backlogs[tenant] = Backlog(tenant, tenant_id=tenant_id)
            backlogs[tenant].events.append((event, fields_of(event)))
            order.append(tenant)
        try:
            results = {tenant: iter(own) for tenant, own in self._drain(list(backlogs.values()), path).items()}
        except BaseException:
            self._caller.abandon(max((each.in_doubt_until for each in backlogs.values()), default=0))
            raise
        if error := error_of(list(backlogs.values())):
            error.results = [next(results[tenant], None) for tenant in order]
            raise error
        return [next(results[tenant]) for tenant in order]

    def post(self, parts: Sequence[Part], path: str = MANY_TENANTS) -> None:
        """Gives each part its final results, and a failure if its tenant can go no further."""
        call = self._call_for(parts, path)
        try:
            answer = self._caller.call(call)
        except IdgraphError as error:
            for part in parts:
                self._rejected(part, error, call.attempts, is_alone=len(parts) == 1)
        else:
            start = 0
            for part in parts:
                self._answered(part, answer.value[start : start + len(part.events)], answer, call.attempts)
                start += len(part.events)
        self._caller.wait_out(max((part.backlog.in_doubt_until for part in parts if part.failure), default=0))

    def _drain(self, backlogs: list[Backlog], path: str) -> dict[str, list[Result]]:
        results: dict[str, list[Result]] = {backlog.tenant: [] for backlog in backlogs}
        while backlogs:
            now = max(monotonic(), min(each.not_before for each in backlogs))
            sleep_until(now)
            parts = next_batch((each for each in backlogs if each.not_before <= now), self.routes())
            self.post(parts, path)
            for part in parts:
                results[part.backlog.tenant] += part.results
                part.backlog.release(len(part.results))
                part.backlog.failure = part.failure
            backlogs = [each for each in backlogs if each.events and not each.failure]
        return results

    def _call_for(self, parts: Sequence[Part], path: str) -> Call[list[Result]]:
        first = parts[0].backlog

        def way(routes: Routes) -> list[str]:
            # A spread tenant is limited by its home's leader, so other nodes should do its parsing.
            if len(parts) == 1 and first.tenant not in routes.slots:
                return routes.replicas(first.tenant)
            nodes = routes.nodes_in(routes.cell_of(first.tenant))
            return random.sample(nodes, len(nodes))

        wait = FIRST_WAIT_SECONDS if len(parts) > 1 and first.troubled_since is None else NODE_WAIT_SECONDS
        millis = max(1, int(1000 * min(wait, NODE_SHARE * self._caller.timeout)))
        request = Request(
            "POST",
            path,
            partial(_decode, sum(len(part.events) for part in parts)),
            {"timeout": millis} if path == MANY_TENANTS else {"tenant_id": first.tenant_id},
            b"".join([part.lines() for part in parts]),
        )
        ops = {event.op for part in parts for event, _ in part.events}
        kind = Kind.LINKS if ops == {"link"} else Kind.DECISIONS
        return Call(
            request,
            kind,
            way,
            handles=lambda error: error.code == "over_quota",
            blamed=first.blamed,
            attempts=Attempts.shared([part.backlog.attempts for part in parts]),
        )

    def _answered(self, part: Part, results: list[Result], answer: Answer[list[Result]], attempts: Attempts) -> None:
        """A tenant's saved events are a prefix of its valid ones. All from the first that is not go again."""
        backlog, unsaved = part.backlog, None
        for result in results:
            if result.status == "retry" or (result.reason == "request_too_large" and len(results) > 1):
                unsaved = result
                break
            part.results.append(result)
        backlog.attempted(len(results), len(part.results), attempts)
        if part.results:
            backlog.progressed(len(part.results))
            self._positions.observe(backlog.tenant, max([result.position for result in part.results]))
        if unsaved and unsaved.status == "retry":
            code = unsaved.reason or "unavailable"
            status = 429 if code in ("overloaded", "over_quota") else 503
            if status == 503:
                # A node that is cut off together with another answers so, and does not fail the call.
                backlog.blamed = self._caller.router.blame(answer.node, backlog.blamed)
            # Even after a 429, since an earlier attempt of the same call may have had no answer.
            backlog.in_doubt_until = max(backlog.in_doubt_until, answer.expiry)
            self._postpone(part, IdgraphError(status, code, unsaved.message or code, answer.retry_after))
        elif unsaved:
            backlog.shrink(len(results))

    def _rejected(self, part: Part, error: IdgraphError, attempts: Attempts, is_alone: bool) -> None:
        backlog = part.backlog
        backlog.attempted(len(part.events), 0, attempts)
        if deletion := error.deletion:
            # The request was refused whole, and its other tenants go again at once.
            if deletion.tenant == backlog.tenant:
                part.failure = error
        elif error.code == "over_quota":
            self._postpone(part, error)
        elif error.status == 413 and (len(part.events) > 1 or not is_alone):
            # Nothing was saved. Halving finds the event at fault, so that it takes no others with it.
            backlog.goes_alone = True
            backlog.shrink(len(part.events))
        elif error.code == "too_large":
            part.results.append(Result("refused", reason=error.code, message=error.message))
            backlog.attempted(1, 1, attempts)
        else:
            part.failure = backlog.attempts.outcome(error)

    def _postpone(self, part: Part, error: IdgraphError) -> None:
        part.backlog.attempts.failed(error)
        pause = error.retry_after
        if error.code == "over_quota":
            # Only a smaller batch may ever pass.
            part.backlog.shrink(len(part.events))
            pause = max(pause, OVER_QUOTA_SECONDS)
        if not part.backlog.postpone(pause, self._caller.retry_for):
            part.failure = part.backlog.attempts.outcome(error)


def _decode(count: int, body: bytes) -> list[Result]:
    results = msgspec.json.decode(body, type=_Results).results
    if len(results) != count:
        raise msgspec.ValidationError(f"{len(results)} results for {count} events")
    return results
