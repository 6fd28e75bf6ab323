"""The calls on one tenant's graph."""

from collections.abc import Callable, Iterable, Sequence
from functools import partial
from time import monotonic
from typing import TypeVar
from urllib.parse import quote

import msgspec

from ._answers import ChangePage, Match, Profile, Result, Stats
from ._backlog import checked_name
from ._caller import Call, Caller, Kind
from ._errors import NO_ANSWER, IdgraphError, SendError
from ._event import Event
from ._lookups import Lookups
from ._positions import Positions
from ._tenant_id import current_id
from ._transport import Answer, Query, Request
from ._writer import Way, Writer


class _Resolved(msgspec.Struct):
    as_of: int
    profiles: list[Profile | None]


class _Described(msgspec.Struct):
    position: int


_Read = TypeVar("_Read", Profile, _Resolved, Match)
_PROFILE = msgspec.json.Decoder(Profile).decode
_RESOLVED = msgspec.json.Decoder(_Resolved).decode
_MATCH = msgspec.json.Decoder(Match).decode
_CHANGES = msgspec.json.Decoder(ChangePage).decode
_DESCRIBED = msgspec.json.Decoder(_Described).decode
_STATS = msgspec.json.Decoder(Stats).decode


def _member_fields(members: bool, types: Sequence[str] | None, limit: int | None) -> dict[str, object]:
    if isinstance(types, str) or (types is not None and not types):
        raise ValueError("types is a list of at least one type, such as ['device']")
    fields = {"members": members, "types": types, "limit": limit}
    return {name: value for name, value in fields.items() if value is not None}


def _member_query(members: bool, types: Sequence[str] | None, limit: int | None) -> Query:
    _member_fields(members, types, limit)
    return {"members": members or None, "types": ",".join(types) if types else None, "limit": limit}


class Tenant:
    """One tenant's graph, from `Client.tenant`. Thread-safe. Every call may raise `IdgraphError`.

    With `at_least`, any replica that has reached that position may answer a read. `deadline` is in seconds, and
    replaces the client's `retry_for`. `types` lists only the members of those types, and `limit` only that many of each
    type, the most recently seen first. Either implies `members`.
    """

    def __init__(self, name: str, caller: Caller, writer: Writer, lookups: Lookups, positions: Positions) -> None:
        self.name = checked_name(name)
        self._path = f"/v1/tenants/{name}"
        self._caller = caller
        self._writer = writer
        self._lookups = lookups
        self._positions = positions

    @property
    def position(self) -> int:
        """The highest that this client has seen. Another process that passes it as `at_least` reads nothing older."""
        return self._positions.highest(self.name)

    def send(self, events: Iterable[Event], *, profiles: bool = False) -> list[Result]:
        """Saves the events in order, and gives a result for each. A refusal is a result: check `saved`.

        With `profiles`, a saved link's result has the profile of its strongest identifier. That needs an `enrich` or
        admin key.
        """
        return self._writer.send(((self.name, event) for event in events), Way(own_paths=True, profiles=profiles))

    def unlink(self, *identifiers: str, id: str) -> Result:
        """Sends one `Event.unlink`, and raises if it is refused."""
        return self._decide(Event.unlink(*identifiers, id=id))

    def erase(self, *identifiers: str, id: str, suppress: bool = False, if_one_person: bool = True) -> Result:
        """Sends one `Event.erase`, and raises if it is refused, as with the code `several_people`."""
        return self._decide(Event.erase(*identifiers, id=id, suppress=suppress, if_one_person=if_one_person))

    def resolve(
        self,
        identifier: str,
        *,
        members: bool = False,
        types: Sequence[str] | None = None,
        limit: int | None = None,
        at_least: int | None = None,
        deadline: float | None = None,
    ) -> Profile | None:
        """The identifier's profile, or None if it is unknown. An invalid one is `malformed`."""

        def request(position: int | None) -> Request[Profile]:
            query: Query = {"identifier": identifier, **_member_query(members, types, limit), "at_least": position}
            return Request("GET", f"{self._path}/resolve", _PROFILE, query)

        def joined(position: int | None) -> Callable[[str, float], Answer[Profile]]:
            return partial(self._lookups.attempt, self.name, identifier, position, request(position))

        is_plain = ":" in identifier and not members and types is None and limit is None
        try:
            return self._read(request, at_least, deadline, identifier, joined if is_plain else None)
        except IdgraphError as error:
            if error.code == "unknown_identifier":
                return None
            raise

    def resolve_many(
        self,
        identifiers: Sequence[str],
        *,
        members: bool = False,
        types: Sequence[str] | None = None,
        limit: int | None = None,
        at_least: int | None = None,
        deadline: float | None = None,
    ) -> list[Profile | None]:
        """The profiles of up to 1,000 identifiers, in order and all read at one position."""
        fields = {"identifiers": identifiers, **_member_fields(members, types, limit)}
        return self._read(self._posted(fields, _RESOLVED), at_least, deadline).profiles if identifiers else []

    def resolve_strongest(
        self,
        identifiers: Sequence[str],
        *,
        members: bool = False,
        types: Sequence[str] | None = None,
        limit: int | None = None,
        at_least: int | None = None,
        deadline: float | None = None,
    ) -> Match:
        """One profile for a visitor's identifiers: that of the strongest."""
        fields = {"identifiers": identifiers, "pick": "strongest", **_member_fields(members, types, limit)}
        return self._read(self._posted(fields, _MATCH), at_least, deadline)

    def profile(
        self,
        profile_id: str,
        *,
        members: bool = False,
        types: Sequence[str] | None = None,
        limit: int | None = None,
        at_least: int | None = None,
        deadline: float | None = None,
    ) -> Profile:
        """The profile that an ID now leads to. An ID that was never issued is a 404, and one that has ended a 410."""
        path = f"{self._path}/profiles/{quote(profile_id, safe='')}"

        def request(position: int | None) -> Request[Profile]:
            return Request("GET", path, _PROFILE, {**_member_query(members, types, limit), "at_least": position})

        return self._read(request, at_least, deadline)

    def changes(self, after: str | int, *, wait: int = 0, limit: int | None = None) -> ChangePage:
        """The changes after a cursor or a position. If there are none, it waits for up to `wait` seconds.

        Go on from each page's cursor: unlike a position, it always gets 410 if the tenant has gone back.
        """
        query: Query = {"cursor" if isinstance(after, str) else "after": after, "wait": wait, "limit": limit}
        request = Request("GET", f"{self._path}/changes", _CHANGES, query, long_poll=max(0, wait))
        page = self._caller.call(Call(request, way=lambda routes: routes.replicas(self.name))).value
        self._positions.observe(self.name, page.as_of)
        return page

    def stats(self) -> Stats:
        """Counts the whole tenant, with all that was saved before the call. It needs level 3."""
        # With a fixed position, a retry takes up the count that has outlasted an attempt.
        position = self._caller.call(Call(Request("GET", self._path, _DESCRIBED))).value.position
        return self._caller.call(Call(Request("GET", f"{self._path}/stats", _STATS, {"at_least": position}))).value

    def _posted(
        self, fields: dict[str, object], decode: Callable[[bytes], _Read]
    ) -> Callable[[int | None], Request[_Read]]:
        def request(position: int | None) -> Request[_Read]:
            body = fields if position is None else {**fields, "at_least": position}
            return Request("POST", f"{self._path}/resolve", decode, body=msgspec.json.encode(body))

        return request

    def _read(
        self,
        request: Callable[[int | None], Request[_Read]],
        asked: int | None,
        deadline: float | None,
        identifier: str | None = None,
        attempt: Callable[[int | None], Callable[[str, float], Answer[_Read]]] | None = None,
    ) -> _Read:
        """Overlapping lookups can be answered out of order, so a plain one that was overtaken is made again."""
        end = monotonic() + (self._caller.retry_for if deadline is None else deadline)
        is_repeat = False
        while True:
            at_least = self._positions.at_least(self.name, (asked or 0) if is_repeat else asked)
            call = Call(request(at_least), Kind.LOOKUP, lambda routes: routes.replicas(self.name, identifier), deadline)
            call.attempt = attempt(at_least) if attempt else None
            try:
                answer = self._caller.call(call).value
            except IdgraphError as error:
                # That somebody is gone is a read too, and no later one may bring them back.
                is_newest = not error.as_of or self._positions.admit_read(self.name, error.as_of, at_least)
                is_repeat = error.code != "position_ahead"
                if not is_repeat and at_least:
                    self._positions.drop(self.name, at_least)
                    if at_least == asked:
                        raise
                elif is_newest or not attempt:
                    raise
            else:
                if self._positions.admit_read(self.name, answer.as_of, at_least) or not attempt:
                    return answer
                is_repeat = True
            if is_repeat and (deadline := end - monotonic()) <= 0:
                raise IdgraphError(NO_ANSWER, "no_answer", "no current answer came before the deadline")

    def _decide(self, event: Event) -> Result:
        try:
            tenant_id = current_id(self._caller, self.name, insist=True)
        except IdgraphError as error:
            unsent = {self.name: [event]}
            raise SendError(error.status, error.code, error.message, unsent=unsent, results=[None]) from error
        [result] = self._writer.send([(self.name, event)], Way(own_paths=True, tenant_id=tenant_id))
        if not result.saved:
            raise IdgraphError(200, result.reason or result.status, result.message or "the event was refused")
        return result
