"""Orders two moments by every clock at hand.

The monotonic one stops in a suspend, the wall clock can be set, and both stop in a paused virtual machine.
"""

from dataclasses import dataclass
from time import monotonic, time
from typing import Self

# Less may be a slow answer, or the difference between two nodes.
LEAD_GAIN_SECONDS_MAX = 2.0


def lead_of(cluster_millis: int | None) -> float | None:
    """By how much a time that a node has just told is ahead of the wall clock."""
    return None if cluster_millis is None else cluster_millis / 1000 - time()


@dataclass(frozen=True, slots=True)
class Moment:
    monotonic: float = 0
    wall: float = 0
    cluster_lead: float | None = None

    @classmethod
    def ago(cls, seconds: float, cluster_lead: float | None) -> Self:
        return cls(monotonic() - seconds, time() - seconds, cluster_lead)

    def is_surely_before(self, other: Self) -> bool:
        """For one that was reckoned back from after the other. It is too early if a clock has stopped in between."""
        stood_still = (
            self.cluster_lead is not None
            and other.cluster_lead is not None
            and self.cluster_lead - other.cluster_lead > LEAD_GAIN_SECONDS_MAX
        )
        return not stood_still and self.monotonic < other.monotonic and self.wall < other.wall
