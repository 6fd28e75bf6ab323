"""The highest position that a client has seen of each tenant's log."""

from threading import Lock


class Positions:
    def __init__(self, session: bool) -> None:
        self._session = session
        self._lock = Lock()
        self._seen: dict[str, int] = {}
        self._read: dict[str, int] = {}
        # After a position is dropped, only a default read is sure to show this client's own writes.
        self._dropped: set[str] = set()

    def highest(self, tenant: str) -> int:
        return self._seen.get(tenant, 0)

    def observe(self, tenant: str, position: int) -> None:
        with self._lock:
            if position > self.highest(tenant):
                self._seen[tenant] = position

    def admit_read(self, tenant: str, as_of: int, at_least: int | None) -> bool:
        """Takes an answer's `as_of`, and says whether no answer before it was newer."""
        self.observe(tenant, as_of)
        with self._lock:
            if at_least is None:
                self._dropped.discard(tenant)
            self._read[tenant] = max(self._read.get(tenant, 0), as_of)
            return self._read[tenant] == as_of

    def at_least(self, tenant: str, asked: int | None) -> int | None:
        """The `at_least` for a read, or None for a default one."""
        with self._lock:
            if asked is None and (not self._session or tenant in self._dropped):
                return None
            return max(self.highest(tenant), asked or 0)

    def drop(self, tenant: str, ahead: int) -> None:
        """Forgets a position that the tenant does not have, as after a restore."""
        with self._lock:
            if self.highest(tenant) >= ahead:
                self._seen[tenant] = self._read[tenant] = 0
                self._dropped.add(tenant)
