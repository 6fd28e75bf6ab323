"""Reads what the machines of a run have packed: a folder for each."""

import bisect
import json
import lzma
from collections import Counter, defaultdict
from pathlib import Path

import changes


class Machine:
    def __init__(self, folder: Path) -> None:
        self.samples = list(changes.replay(folder / "samples.jsonl.xz"))
        self.times = [sample["at"] for sample in self.samples]
        self.url = self.samples[-1].get("url")
        self.name = folder.name

    def at(self, time: float) -> changes.Reading:
        return self.samples[min(bisect.bisect(self.times, time), len(self.samples) - 1)]

    def rates(self, start: float, end: float) -> Counter[str]:
        """How fast each counter rose. Empty if the machine was not sampled meanwhile."""
        first, last = self.at(start), self.at(end)
        found: Counter[str] = Counter()
        for name in last.keys() - {"url"}:
            clock = "metrics at" if name.startswith("idgraph_") else "at"
            if seconds := last.get(clock, 0) - first.get(clock, 0):
                found[name] = (last[name] - first.get(name, 0)) / seconds
        return found


class Waits:
    """All drivers' waits in the steps whose names begin alike."""

    def __init__(self, root: Path, prefix: str) -> None:
        self.histograms: defaultdict[tuple, Counter[int]] = defaultdict(Counter)
        self.refusals: Counter[tuple[int, str]] = Counter()
        self.held: Counter[str] = Counter()
        self.last_ack: dict[str, float] = {}
        self.ack_ticks: set[int] = set()
        for path in root.glob(f"*/{prefix}*.waits.xz"):
            digest = json.loads(lzma.decompress(path.read_bytes()))
            for key, buckets in digest["histograms"]:
                self.histograms[tuple(key)].update(dict(buckets))
            self.refusals.update({(second, why): count for second, why, count in digest["refusals"]})
            self.held.update(digest["held_us"])
            self.ack_ticks.update(digest["ack_ticks"])
            for subject, millis in digest["last_ack_ms"].items():
                self.last_ack[subject] = max(self.last_ack.get(subject, 0), millis / 1e3)

    def by(self, kind: str, grouping: str) -> dict[tuple, Counter[int]]:
        return {key[2:]: buckets for key, buckets in self.histograms.items() if key[:2] == (kind, grouping)}

    def between(self, kind: str, start: float, end: float) -> Counter[int]:
        merged: Counter[int] = Counter()
        for second in range(int(start), int(end)):
            merged.update(self.histograms.get((kind, "second", second), {}))
        return merged

    def refused_between(self, start: float, end: float) -> Counter[str]:
        found: Counter[str] = Counter()
        for (second, why), count in self.refusals.items():
            if start <= second < end:
                found[why] += count
        return found


class Results:
    def __init__(self, root: Path) -> None:
        self.root = root
        machines = [Machine(path.parent) for path in sorted(root.glob("*/samples.jsonl.xz"))]
        self.nodes = [machine for machine in machines if machine.url]
        self.drivers = [machine for machine in machines if not machine.url]
        self.placements = list(changes.replay(next(root.glob("*/placement.jsonl.xz"))))

    def placement_at(self, time: float) -> changes.Reading:
        return min(self.placements, key=lambda placement: abs(placement["at"] - time))

    def id_of(self, url: str) -> str:
        return next((node for node, facts in named(self.placements[-1], "node").items() if facts[0] == url), url)

    def tenants_by_node(self, time: float) -> defaultdict[str, set[str]]:
        placement = self.placement_at(time)
        slices = named(placement, "slices")
        found = defaultdict(set)
        for tenant, home in named(placement, "home").items():
            for node in home + slices.get(tenant, [0, []])[1]:
                found[node].add(tenant)
        return found


def named(reading: changes.Reading, kind: str) -> dict:
    """The values whose names begin with that word, by the rest of their names."""
    return {name.partition(" ")[2]: value for name, value in reading.items() if name.startswith(kind + " ")}
