"""What the cluster answers. Fields that a newer cluster adds are skipped."""

from msgspec import Struct, field


class HeldPair(Struct, frozen=True):
    pair: tuple[str, str]
    reason: str


class Ignored(Struct, frozen=True):
    reason: str
    identifier: str | None = None


# It can be in no cycle, so the collector need not scan the many that are in flight.
class Result(Struct, frozen=True, gc=False):
    """What became of one event. A refused one has a `reason` and a `message`. The last three need `profiles`."""

    status: str
    position: int = 0
    reason: str | None = None
    message: str | None = None
    held: tuple[HeldPair, ...] = ()
    ignored: tuple[Ignored, ...] = ()
    still_connected: bool | None = None
    removed: int | None = None
    held_partners: tuple[str, ...] = ()
    truncated: bool = False
    profile_id: str | None = None
    version: int | None = None
    profile_of: str | None = None
    archived: bool | None = None

    @property
    def saved(self) -> bool:
        return self.status not in ("refused", "retry")


class Profile(Struct, frozen=True):
    """One person, as far as the links show. It lists `identifiers` only if members were asked for."""

    profile_id: str
    version: int
    as_of: int
    size: int
    identifiers: tuple[str, ...] = ()
    redirected_from: str | None = None


class Match(Struct, frozen=True):
    """The one profile that stands for several identifiers, and the one of them that it was found by.

    Both are None if none is known, or an unknown one is stronger than all that are. `conflict` says whether the known
    ones have more than one profile.
    """

    as_of: int
    profile: Profile | None
    matched: str | None
    conflict: bool


class Stats(Struct, frozen=True):
    """A tenant's exact counts at one position. Sizes are by each bucket's lower end: 1, 2, 4, 8 and so on."""

    as_of: int
    identifiers_by_type: dict[str, int]
    profiles_by_size: dict[int, int]
    held_by_reason: dict[str, int]


class Change(Struct, frozen=True, rename={"from_ids": "from", "to_ids": "to"}):
    """An event's net effect on profiles."""

    position: int
    kind: str
    from_ids: tuple[str, ...]
    to_ids: tuple[str, ...]
    moved: dict[str, str]
    removed: tuple[str, ...] = ()
    redirects: dict[str, str | None] = field(default_factory=dict)


class AuditEntry(Struct, frozen=True):
    """One call, or its events of one op and tenant. `at` is in epoch milliseconds."""

    at: int
    id: str
    node: str
    key_id: str
    key_name: str | None
    tenant: str | None
    action: str
    count: int
    status: str
    actor: str | None


class AuditPage(Struct, frozen=True):
    """`cursor` is None at the end. Each entry is on two nodes, so with two `missing_nodes` some may be missing."""

    entries: tuple[AuditEntry, ...]
    cursor: str | None
    missing_nodes: tuple[str, ...]


class ChangePage(Struct, frozen=True):
    changes: tuple[Change, ...]
    cursor: str
    as_of: int
