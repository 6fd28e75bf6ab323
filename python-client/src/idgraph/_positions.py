"""The highest position that a client has seen of each tenant's log."""

from threading import Lock


class Positions:
    def __init__(self, session: bool) -> None:
        self._session = session
        self._lock = Lock()
        self._seen: dict[str, int] = {}
        # After a position is dropped, only a default read is sure to show this client's own writes.
        self._dropped: set[str] = set()

    def highest(self, tenant: str) -> int:
        return self._seen.get(tenant, 0)

    def observe(self, tenant: str, position: int, by_default_read: bool = False) -> None:
        with self._lock:
            if position > self.highest(tenant):
                self._seen[tenant] = position
            if by_default_read:
                self._dropped.discard(tenant)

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
                self._seen[tenant] = 0
                self._dropped.add(tenant)
