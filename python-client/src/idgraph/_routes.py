"""The answer of `GET /v1/routes`: which nodes serve a call without asking another."""

import re
from bisect import bisect_right
from hashlib import sha256
from operator import itemgetter

from msgspec import Struct, field


class Endpoint(Struct, frozen=True):
    url: str
    cell: int


class Routes(Struct, frozen=True):
    endpoints: list[Endpoint]
    shards: list[list[int]]
    homes: dict[str, int]
    slots: dict[str, list[tuple[int, int]]] = field(default_factory=dict)
    away: list[int] = field(default_factory=list)

    def replicas(self, tenant: str, identifier: str | None = None) -> list[str]:
        """Those that hold the identifier, or else the tenant's home, with the leader first."""
        shard = self.homes.get(tenant)
        ranges = self.slots.get(tenant)
        if ranges and identifier is not None:
            shard = ranges[bisect_right(ranges, slot_of(identifier), key=itemgetter(0)) - 1][1]
        return [] if shard is None else [self.endpoints[place].url for place in self.shards[shard]]

    def cell_of(self, tenant: str) -> int | None:
        shard = self.homes.get(tenant)
        return self.endpoints[self.shards[shard][0]].cell if shard is not None and self.shards[shard] else None

    def nodes_in(self, cell: int | None) -> list[str]:
        return [endpoint.url for endpoint in self.endpoints if endpoint.cell == cell]


def slot_of(identifier: str) -> int:
    """It is right for a phone only in E.164 form. A wrong slot costs a hop."""
    kind, _, value = identifier.partition(":")
    kind, value = kind.strip().lower(), value.strip()
    if kind == "email_sha256" and re.fullmatch("[0-9a-fA-F]{64}", value):
        return int(value[:4], 16)
    stored = value.lower() if kind == "email" else value
    return int.from_bytes(sha256(stored.encode().lower()).digest()[:2])
