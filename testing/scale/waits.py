#!/usr/bin/env python3
"""Boils a file of `bench --waits` down to histograms, small enough to collect from every driver."""

import json
import math
import sys
from collections import Counter, defaultdict

# A bucket's upper end is this many times its lower.
BUCKET_RATIO = 1.05

# Histograms by node and by tenant have buckets that are this many times as wide.
COARSE = 5

# They are kept for each period of this length.
PERIOD_SECONDS = 20


# The times of this tenant's acknowledgments are kept, in ticks. It is the largest, so each ack of its events names it.
LARGEST = "bench-0"
TICK_MILLIS = 20


def millis_of(bucket: int) -> float:
    """The bucket's upper end."""
    return BUCKET_RATIO ** (bucket + 1) / 1e3


def digest(path: str) -> dict[str, object]:
    histograms: defaultdict[tuple[str, ...], Counter[int]] = defaultdict(Counter)
    refusals: Counter[tuple[int, str]] = Counter()
    held: Counter[str] = Counter()
    last: dict[str, int] = {}
    ticks: set[int] = set()
    with open(path) as lines:
        next(lines, None)
        for line in lines:
            if not line.endswith("\n"):
                break
            kind, began, micros, done, not_done, subject, node = line[:-1].split(",")
            second = int(began) // 1000
            if kind == "retry":
                refusals[second, subject] += int(not_done)
            elif kind != "write":
                bucket = int(math.log(int(micros) + 1, BUCKET_RATIO))
                count = int(done) + int(not_done)
                histograms[kind, "second", second][bucket] += count
                histograms[kind, "node", second - second % PERIOD_SECONDS, node][bucket // COARSE * COARSE] += count
            if kind == "ack":
                histograms[kind, "tenant", subject][bucket // COARSE * COARSE] += count
                histograms["saved", "second", (int(began) + int(micros) // 1000) // 1000][0] += int(done)
                held[subject] += int(micros)
                last[subject] = last[node] = int(began) + int(micros) // 1000
                if subject == LARGEST:
                    ticks.add(last[subject] // TICK_MILLIS)
    return {
        "histograms": [[key, list(buckets.items())] for key, buckets in histograms.items()],
        "refusals": [[*key, count] for key, count in refusals.items()],
        "held_us": held,
        "last_ack_ms": last,
        "ack_ticks": sorted(ticks),
    }


if __name__ == "__main__":
    json.dump(digest(sys.argv[1]), sys.stdout, separators=(",", ":"))
