"""What the attempts at one change, or at a tenant's events, leave to the next."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, replace
from math import inf
from typing import Self
from uuid import uuid4

import msgspec

from ._errors import IdgraphError, may_have_acted, says_nothing_was_saved
from ._transport import Request, T

_BY_NAME = re.compile(r"/v1/(events|tenants/.+)")
_KEYS = re.compile(r"/v1(/tenants/[^/]+)?/keys")


@dataclass(slots=True)
class Attempts:
    """Each names the same last deletion, so all that act do so on the same tenant."""

    # None before the first attempt, and if the cluster does not number its deletions.
    last_deletion: int | None = None
    made: int = 0
    doubt: IdgraphError | None = None
    request_id: str | None = None
    began_at: float = inf

    @classmethod
    def shared(cls, parts: Sequence[Self]) -> Self:
        """For a request that these share. They must have the same `last_deletion`."""
        return cls(parts[0].last_deletion, max(part.made for part in parts))

    def learn_from(self, shared: Self) -> None:
        self.last_deletion, self.made = shared.last_deletion, shared.made
        self.doubt = shared.doubt or self.doubt

    def keep_to(self, deletion_heard: int | None) -> None:
        """Counts the wait so far as an attempt with this number, if there has been none."""
        if self.made == 0 and self.last_deletion is None and deletion_heard is not None:
            self.last_deletion, self.made = deletion_heard, 1

    def next(self, request: Request[T], deletion_heard: int | None, now: int | None) -> Request[T]:
        """The request for an attempt that begins now, which is by the cluster's clock."""
        self.made += 1
        self.began_at = inf if now is None else now
        if self.last_deletion is None:
            self.last_deletion = deletion_heard
        creates_key = request.method == "POST" and request.body.startswith(b"{") and _KEYS.fullmatch(request.path)
        if creates_key and self.last_deletion is not None and not self.request_id:
            self.request_id = str(uuid4())
        if self.last_deletion is not None and _BY_NAME.fullmatch(request.path):
            request = replace(request, query={"last_deletion": self.last_deletion, **request.query})
        if self.request_id:
            fields = {"request_id": self.request_id, **msgspec.json.decode(request.body)}
            request = replace(request, body=msgspec.json.encode(fields))
        return request

    def start_over_after(self, error: IdgraphError) -> bool:
        """Whether the first attempt was refused for a deletion that the client had not heard of.

        If that came before it was sent, no copy of it can have acted, not even a proxy's. So the next is a first one.
        """
        deletion = error.deletion
        if self.made != 1 or deletion is None or deletion.millis > self.began_at:
            return False
        if self.last_deletion is None or deletion.number <= self.last_deletion:
            return False
        self.last_deletion, self.made = deletion.number, 0
        return True

    def failed(self, error: IdgraphError) -> None:
        if may_have_acted(error):
            self.doubt = error

    def outcome(self, last: IdgraphError) -> IdgraphError:
        """How to end after this error. A refusal alone would say that nothing was saved."""
        if self.doubt and says_nothing_was_saved(last):
            return replace(self.doubt, message=f"{self.doubt.message}; other attempts were refused: {last.message}")
        return last
