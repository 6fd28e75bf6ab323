"""What the attempts at one change, or at a tenant's events, leave to the next."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Self
from uuid import uuid4

import msgspec

from ._errors import IdgraphError, may_have_acted, says_nothing_was_saved
from ._moment import Moment
from ._transport import Request, T

_BY_NAME = re.compile(r"/v1/(events|tenants/.+)")
_KEYS = re.compile(r"/v1(/tenants/[^/]+)?/keys")


@dataclass(frozen=True, slots=True)
class Heard:
    """The cluster's last deletion, as a node lately told it along with its time."""

    last_deletion: int
    cluster_lead: float | None


@dataclass(slots=True)
class Attempts:
    # The number of a deletion that came before the first attempt, as did all with lower ones. It is None until then,
    # and if the cluster does not number them.
    last_deletion: int | None = None
    first_at: Moment = field(default_factory=Moment)
    doubt: IdgraphError | None = None
    request_id: str | None = None

    @classmethod
    def shared(cls, parts: Sequence[Self]) -> Self:
        """For a request that these share. They must have the same `last_deletion`."""
        return cls(parts[0].last_deletion, min((part.first_at for part in parts), key=lambda at: at.monotonic))

    def learn_from(self, shared: Self) -> None:
        if self.last_deletion is None:
            self.first_at = shared.first_at
        self.last_deletion = shared.last_deletion
        self.doubt = shared.doubt or self.doubt

    def next(self, request: Request[T], heard: Heard | None) -> Request[T]:
        """The request for an attempt that begins now."""
        if heard and self.last_deletion is None:
            self.last_deletion, self.first_at = heard.last_deletion, Moment.ago(0, heard.cluster_lead)
            if request.method == "POST" and request.body and _KEYS.fullmatch(request.path):
                self.request_id = str(uuid4())
        elif self.last_deletion is not None and _BY_NAME.fullmatch(request.path):
            request = replace(request, query={"last_deletion": self.last_deletion, **request.query})
        if self.request_id:
            fields = {"request_id": self.request_id, **msgspec.json.decode(request.body)}
            request = replace(request, body=msgspec.json.encode(fields))
        return request

    def pass_earlier_deletion(self, error: IdgraphError) -> bool:
        """Whether the error is only about a deletion from before the first attempt, which the next will then pass.

        What the client had heard may have been out of date.
        """
        deletion = error.deletion
        if deletion is None or self.last_deletion is None:
            return False
        if deletion.number <= self.last_deletion or not deletion.known_since.is_surely_before(self.first_at):
            return False
        self.last_deletion = deletion.number
        return True

    def failed(self, error: IdgraphError) -> None:
        if may_have_acted(error):
            self.doubt = error

    def outcome(self, last: IdgraphError) -> IdgraphError:
        """How to end after this error. A refusal alone would say that nothing was saved."""
        if self.doubt and says_nothing_was_saved(last):
            return replace(self.doubt, message=f"{self.doubt.message}; other attempts were refused: {last.message}")
        return last
