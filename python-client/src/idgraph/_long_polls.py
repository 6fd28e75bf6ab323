"""How long a request may ask a node to wait, if a proxy cuts longer ones."""

from dataclasses import replace
from time import monotonic

import msgspec

from ._errors import IdgraphError, may_still_arrive
from ._transport import Request, T

# A node's end looks like a cut too.
REMEMBERED_SECONDS = 600


class LongPolls:
    def __init__(self) -> None:
        self._longest, self._until = 1, 0.0

    def fitted(self, request: Request[T]) -> Request[T]:
        wait = self._longest
        if request.long_poll <= wait or monotonic() >= self._until:
            return request
        if request.query.get("wait"):
            return replace(request, query={**request.query, "wait": wait}, long_poll=wait)
        body = msgspec.json.encode({**msgspec.json.decode(request.body), "wait": wait})
        return replace(request, body=body, long_poll=wait)

    def wait_cut_short(self, sent: Request[T], error: IdgraphError, seconds: float) -> float:
        """The time that the attempt waited as it was asked to, if it seems to have been cut for that, or else 0."""
        waited = min(seconds, sent.long_poll)
        if waited <= 1 or not (may_still_arrive(error) or error.status == 408):
            return 0
        self._longest, self._until = max(1, int(waited / 2)), monotonic() + REMEMBERED_SECONDS
        return waited
