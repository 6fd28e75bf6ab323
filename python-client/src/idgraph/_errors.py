"""How calls fail."""

from dataclasses import dataclass, field

from ._answers import Result
from ._event import Event

NO_ANSWER = 0


@dataclass(frozen=True, slots=True)
class Deletion:
    """The deletion that keeps an attempt from a name, and its time, or 0 if that is not told."""

    tenant: str
    number: int
    millis: int = 0


@dataclass(eq=False)
class IdgraphError(Exception):
    """A call that the cluster rejected, or that got no answer before the client stopped retrying.

    `status` and `code` are the API's. Without a usable answer the status is 0, and the code is `unreachable`,
    `no_answer`, `untrusted` or `bad_answer`. An error of another server, such as a proxy, has the code `foreign`.
    """

    status: int
    code: str
    message: str
    retry_after: float = 0
    as_of: int = 0
    deletion: Deletion | None = field(default=None, kw_only=True)

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def temporary(self) -> bool:
        """Whether the same call may succeed later."""
        return self.code in ("unreachable", "no_answer") or self.status in (408, 429, 502, 503, 504)


@dataclass(eq=False, repr=False)
class SendError(IdgraphError):
    """Some events have no result. They may have been saved, and it is safe to send them again.

    `unsent` has them by tenant and in order. After a `send`, `results` has each event's result, or None.
    """

    unsent: dict[str, list[Event]] = field(default_factory=dict)
    results: list[Result | None] = field(default_factory=list)


def blames_node(error: IdgraphError) -> bool:
    """Whether another node might do better. Overload, and being set aside, belong to the tenant."""
    return error.temporary and error.status != 429 and error.code != "set_aside"


def may_still_arrive(error: IdgraphError) -> bool:
    """Whether the request may have left, and no node has said what became of it."""
    return error.code in ("no_answer", "bad_answer") or (error.code == "foreign" and error.status >= 500)


def leaves_doubt(error: IdgraphError) -> bool:
    """The same, or a node has passed the request on and has had no answer itself."""
    return may_still_arrive(error) or error.code == "unavailable"


def may_have_acted(error: IdgraphError) -> bool:
    """The same, or a tenant that is set aside may have saved it."""
    return leaves_doubt(error) or error.code == "set_aside"


def is_full(error: IdgraphError) -> bool:
    """Unlike other overload, it lasts until an operator acts. Only the message tells them apart, in every release."""
    return error.code == "overloaded" and ("out of memory or disk" in error.message or "no room for" in error.message)


def says_nothing_was_saved(error: IdgraphError) -> bool:
    return error.status in (408, 429)


def bars_the_call(error: IdgraphError) -> bool:
    """Whether the key may never make this kind of call, or a proxy never lets it through."""
    return error.status == 403 or (error.code == "foreign" and error.status != 500 and not error.temporary)


def may_be_a_strangers(error: IdgraphError) -> bool:
    """Whether another cluster's node, or another kind of server, would answer a good call so."""
    is_foreign = error.code == "foreign" and error.status != 413 and not error.temporary
    return is_foreign or error.status == 401 or error.code in ("untrusted", "bad_answer")
