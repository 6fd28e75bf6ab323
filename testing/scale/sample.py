#!/usr/bin/env python3
"""Records a machine's counters until it is ended, and those of the node on it. Times are in seconds."""

import argparse
import contextlib
import os
import random
import re
import time
from collections import Counter
from pathlib import Path

import api
import changes

PERIOD_SECONDS = 5
METRICS_PERIOD_SECONDS = 30
TICK = 1 / os.sysconf("SC_CLK_TCK")
CPU_STATES = "user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"
KERNEL_THREAD_FLAG = 0x200000
SECTOR_BYTES = 512
THREAD_KINDS = {
    "lookup": "lookup",
    "http": "http",
    "trunk": "trunk",
    "disk": "disk",
    "C[12] Compiler": "compiler",
    "GC Thread|VM Thread|Z(Worker|Driver)": "collector",
}
METRICS = re.compile(r"(?!idgraph_tenant_|\w+_bucket|\w+_max\{)idgraph_|process_resident")


def rows(path: str) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def machine() -> Counter[str]:
    found = Counter(
        {f"cpu {state}": int(ticks) * TICK for state, ticks in zip(CPU_STATES, rows("/proc/stat")[0][1:9], strict=True)}
    )
    for resource in "cpu", "io", "memory":
        with contextlib.suppress(OSError):  # A kernel may have been started without them.
            found[f"stalled {resource}"] = int(rows(f"/proc/pressure/{resource}")[0][-1].removeprefix("total=")) / 1e6
    for name, *counts in rows("/proc/net/dev")[2:]:
        for what, column in ("received", 0), ("sent", 8), ("packets", 9):
            found[f"net {name[:-1]} {what}"] = int(counts[column])
    tcp = dict(zip(*(row for row in rows("/proc/net/snmp") if row[0] == "Tcp:"), strict=True))
    found["tcp resent"] = int(tcp["RetransSegs"])
    for disk in Path("/sys/block").glob("*/device"):
        stat = [int(count) for count in (disk.parent / "stat").read_text().split()]
        found["disk read"] += stat[2] * SECTOR_BYTES
        found["disk written"] += stat[6] * SECTOR_BYTES
        found["disk busy"] += stat[9] / 1e3
    found["memory available"] = next(int(row[1]) << 10 for row in rows("/proc/meminfo") if row[0] == "MemAvailable:")
    return found


def stats(folder: Path) -> list[tuple[Path, str, list[str]]]:
    """The folder, name and later fields of each process or thread that is still there."""
    found = []
    for task in folder.glob("[0-9]*"):
        with contextlib.suppress(OSError):
            head, _, tail = (task / "stat").read_text().rpartition(")")
            found.append((task, head.partition("(")[2], tail.split()))
    return found


def processes() -> Counter[str]:
    found: Counter[str] = Counter()
    for _, name, fields in stats(Path("/proc")):
        program = "kernel" if int(fields[6]) & KERNEL_THREAD_FLAG else name
        found[f"process {program} user"] += int(fields[11]) * TICK
        found[f"process {program} system"] += int(fields[12]) * TICK
    return found


def threads(pid: int) -> Counter[str]:
    """Loops are kept apart, since one may be the limit while the others idle. `queued` is the wait for a core."""
    found: Counter[str] = Counter()
    for task, name, fields in stats(Path(f"/proc/{pid}/task")):
        kinds = (kind for pattern, kind in THREAD_KINDS.items() if re.match(pattern, name))
        kind = f"loop-{task.name}" if name.startswith("protocol") else next(kinds, "other")
        found[f"thread {kind} user"] += int(fields[11]) * TICK
        found[f"thread {kind} system"] += int(fields[12]) * TICK
        with contextlib.suppress(OSError):
            found[f"thread {kind} queued"] += int((task / "schedstat").read_text().split()[1]) / 1e9
    return found


class Node:
    def __init__(self, pid: int, url: str) -> None:
        self.pid = pid
        self.url = url
        self.metrics: dict[str, float] = {}
        self.metrics_due = 0.0

    def read(self) -> changes.Reading:
        if time.time() >= self.metrics_due or not self.metrics.get("idgraph_ready"):
            # A scrape calls every shard, so the machines must not all ask at once.
            self.metrics_due = time.time() + METRICS_PERIOD_SECONDS * random.uniform(0.5, 1.3)
            with contextlib.suppress(OSError):  # `metrics at` shows that they are old.
                lines = (line.rpartition(" ") for line in api.get(f"{self.url}/metrics").splitlines())
                self.metrics = {name: float(value) for name, _, value in lines if METRICS.match(name)}
                self.metrics["metrics at"] = time.time()
        return rounded(self.metrics) | {"url": self.url}


def rounded(numbers: dict[str, float]) -> changes.Reading:
    return {name: round(value, 2) for name, value in numbers.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    parser.add_argument("--node", nargs=2, metavar=("PID", "URL"))
    arguments = parser.parse_args()
    node = arguments.node and Node(int(arguments.node[0]), arguments.node[1])

    def read() -> changes.Reading:
        reading = rounded(machine() + processes())
        return reading | rounded(threads(node.pid)) | node.read() if node else reading

    changes.record(arguments.file, PERIOD_SECONDS, read)


if __name__ == "__main__":
    main()
