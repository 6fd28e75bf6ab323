"""What an application sends."""

from datetime import datetime
from typing import Literal, Self

from msgspec import Struct


# It can be in no cycle, so the collector need not scan the many that are in flight.
class Event(Struct, frozen=True, gc=False, omit_defaults=True):
    """An event to save. Identifiers are `type:value`, and `ts` is epoch milliseconds or a time with a zone.

    Anything but a link is a decision, and its `id` is what makes a repeat harmless. Use a new one for each
    decision, and the same one whenever that decision is sent again.
    """

    op: Literal["link", "unlink", "release", "retry", "block", "unblock", "erase", "unsuppress"]
    identifiers: tuple[str, ...]
    ts: int | datetime | None = None
    id: str | None = None
    confirmed: bool = False
    scope: Literal["profile", "identifier"] = "profile"
    suppress: bool = False
    if_one_person: bool | None = None

    @classmethod
    def link(cls, *identifiers: str, ts: int | datetime, confirmed: bool = False) -> Self:
        """Says that the identifiers were seen together. Give the event's own time, not the time of sending."""
        return cls("link", identifiers, ts, None, confirmed)

    @classmethod
    def unlink(cls, *identifiers: str, id: str, ts: int | datetime | None = None) -> Self:
        """Retracts every pair among the identifiers, by default as of the time that the cluster receives it."""
        return cls("unlink", identifiers, ts, id)

    @classmethod
    def erase(
        cls,
        *identifiers: str,
        id: str,
        ts: int | datetime | None = None,
        scope: Literal["profile", "identifier"] = "profile",
        suppress: bool = False,
        if_one_person: bool = True,
    ) -> Self:
        """Removes the identifiers' profiles for good. By default it is refused if one may be several people."""
        return cls("erase", identifiers, ts, id, scope=scope, suppress=suppress, if_one_person=if_one_person)
