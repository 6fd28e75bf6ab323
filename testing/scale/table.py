#!/usr/bin/env python3
"""Prints where the time of one phase of a run went, as Markdown."""

import argparse
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path

from results import Machine, Results, Waits, named
from waits import LARGEST, PERIOD_SECONDS, TICK_MILLIS, millis_of

KINDS = "ack", "lookup", "fresh_lookup", "echo"
SHOWN = 6


def table(title: str, head: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n**{title}**\n\n| {' | '.join(head)} |\n|{'---|' * len(head)}")
    for row in rows:
        print(f"| {' | '.join(f'{cell:,.1f}' if isinstance(cell, float) else str(cell) for cell in row)} |")


def bucket_at(buckets: Counter[int], share: float) -> int:
    left = share * buckets.total()
    for bucket in sorted(buckets):
        left -= buckets[bucket]
        if left <= 0:
            return bucket
    return 0


def millis_at(buckets: Counter[int], share: float) -> float | str:
    return millis_of(bucket_at(buckets, share)) if buckets else ""


def ranked(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(share * len(ordered)) - 1]


def total(rates: Counter[str], start: str, end: str = "") -> float:
    return sum(rate for name, rate in rates.items() if name.startswith(start) and name.endswith(end))


def running(rates: Counter[str], name: str) -> float:
    return total(rates, name, " user") + total(rates, name, " system")


def busiest_loop(rates: Counter[str]) -> str:
    loops = {name.rpartition(" ")[0] + " " for name in rates if name.startswith("thread loop")}
    return max(loops, key=lambda loop: running(rates, loop), default="no loop")


class Phase:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.results = Results(arguments.results)
        self.waits = Waits(arguments.results, arguments.phase)
        self.tunnel = arguments.tunnel
        seconds = [second for (second,) in self.waits.by("ack", "second")]
        self.zero = min(seconds)
        self.start = self.zero + arguments.skip
        self.end = self.zero + arguments.until if arguments.until else max(seconds) + 1
        self.tenants = self.results.tenants_by_node(self.end)
        last_tenants = {node: max(names, key=self.done_at) for node, names in self.tenants.items()}
        self.last_tenants = {node: tenant for node, tenant in last_tenants.items() if self.done_at(tenant)}

    def done_at(self, tenant: str) -> float:
        return self.waits.last_ack.get(tenant, 0)

    def finished_by(self, share: float) -> float:
        """A machine has finished with the last acknowledgment for any tenant of which it holds a part."""
        return ranked(map(self.done_at, self.last_tenants.values()), share)

    def show_progress(self) -> None:
        saved = self.waits.between("saved", self.start, self.end + 1).total()
        seconds = self.end - self.start
        print(
            f"From {self.start} in Unix seconds: {saved:,} events in {seconds} s, or {saved / seconds:,.0f} a second."
        )
        finished = [self.finished_by(share) - self.zero for share in (0.5, 0.9, 1)]
        table(f"Seconds until {len(self.last_tenants)} machines had finished", ["Half", "90%", "All"], [finished])
        last = sorted({*self.last_tenants.values()}, key=self.done_at, reverse=True)[:SHOWN]
        machines = Counter(self.last_tenants.values())
        held = sum(self.waits.held.values())
        rows = [
            (name, self.done_at(name) - self.zero, machines[name], 100 * self.waits.held[name] / held) for name in last
        ]
        table("The last tenants", ["Tenant", "Seconds", "Machines that waited for it", "% of requests' time"], rows)

    def show_requests(self) -> None:
        waits = {kind: self.waits.between(kind, self.start, self.end) for kind in KINDS}
        rows = [
            (kind, f"{of.total():,}", *(millis_at(of, q) for q in (0.5, 0.9, 0.99, 0.999)))
            for kind, of in waits.items()
            if of
        ]
        table("Waits in ms, up to 5% high", ["Kind", "Count", "p50", "p90", "p99", "p99.9"], rows)
        for kind in "ack", "lookup":
            if waits[kind]:
                self.show_slowest(kind, bucket_at(waits[kind], 0.99))
        refused = self.waits.refused_between(self.start, self.end)
        table(
            f"{refused.total():,} events were sent again", ["Tenant and reason", "Events"], refused.most_common(SHOWN)
        )

    def show_pauses(self) -> None:
        """After a fault, the first acknowledgment ends one of these."""
        times = sorted(tick * TICK_MILLIS / 1e3 - self.zero for tick in self.waits.ack_ticks)
        timed = [time for time in times if self.start <= time + self.zero < self.end]
        pauses = sorted(itertools.pairwise(timed), key=lambda pair: pair[0] - pair[1])[:SHOWN]
        rows = [(before, round(1e3 * (after - before))) for before, after in pauses]
        table(f"The longest times without an acknowledgment for {LARGEST}", ["From second", "ms"], rows)

    def show_slowest(self, kind: str, slow_from: int) -> None:
        slow: Counter[str] = Counter()
        for (period, url), buckets in self.waits.by(kind, "node").items():
            if self.start - PERIOD_SECONDS / 2 <= period < self.end - PERIOD_SECONDS / 2:
                slow[url] += sum(count for bucket, count in buckets.items() if bucket >= slow_from)
        machines = [(node, 100 * slow[node.url] / max(1, slow.total())) for node in self.results.nodes]
        self.show_machines(f"Where the slowest 1% of {kind}s went", "% of them", machines)

    def show_machines(self, title: str, measure: str, machines: list[tuple[Machine, float]]) -> None:
        placement = self.results.placement_at((self.start + self.end) / 2)
        rows = []
        for machine, value in sorted(machines, key=lambda pair: -pair[1])[:SHOWN]:
            node, rates = self.results.id_of(machine.url), machine.rates(self.start, self.end)
            cores, loop = total(rates, "cpu ") or math.nan, busiest_loop(rates)
            shares = rates["cpu idle"] / cores, rates["cpu steal"] / cores, running(rates, loop), rates[loop + "queued"]
            shares += running(rates, "thread lookup"), rates["thread lookup queued"], rates["disk busy"]
            ordered = [tenant for tenant, leader in named(placement, "ordered").items() if node in leader]
            cell = placement.get(f"node {node}", [0, ""])[1]
            rows.append((node, value, *(100.0 * share for share in shares), cell, ", ".join(ordered)))
        head = ["Idle", "Stolen", "Busiest loop", "Its wait for a core", "Lookup thread", "Its wait", "Disk busy"]
        table(f"{title}, in %", ["Node", measure, *head, "Cell", "Orders"], rows)

    def shares(self, rates: Counter[str]) -> dict[str, float]:
        """In cores. A thread's time in the kernel counts as sending, though some is page faults and file writes."""
        serving = "thread loop", "thread http", "thread lookup"
        shares = {f"Computing: {name.split()[1]} threads": total(rates, name, " user") for name in serving}
        shares["Computing: the JVM"] = sum(
            running(rates, f"thread {kind}") for kind in ("compiler", "collector", "other")
        )
        shares["Sending: the node's system calls"] = sum(total(rates, name, " system") for name in serving)
        shares["Sending: trunk threads"] = running(rates, "thread trunk")
        shares["Sending: the tunnel"] = sum(running(rates, f"process {name} ") for name in self.tunnel)
        shares["Sending and disk: kernel threads"] = running(rates, "process kernel ")
        shares["Disk: the node's threads"] = running(rates, "thread disk")
        resting = {
            "Disk: idle until it answers": "iowait",
            "Waiting: for the host": "steal",
            "Waiting: for work": "idle",
        }
        shares |= {name: rates[f"cpu {state}"] for name, state in resting.items()}
        return shares | {"The sampler and the rest": total(rates, "cpu ") - sum(shares.values())}

    def show_time(self) -> None:
        end = min(self.end, self.finished_by(0.9))
        rates = {node: found for node in self.results.nodes if (found := node.rates(self.start, end))}
        shares = [
            {name: 100 * cores / total(of, "cpu ") for name, cores in self.shares(of).items()} for of in rates.values()
        ]
        saved = self.waits.between("saved", self.start, end).total() / (end - self.start)
        cores = sum(total(of, "cpu ") for of in rates.values())
        rows = []
        for name in shares[0]:
            mean = statistics.mean(of[name] for of in shares)
            rows.append((name, mean, max(of[name] for of in shares), mean * cores * 1e4 / saved))
        table(f"The time of {cores:.0f} cores, until 90% had finished", ["", "Mean, %", "Most, %", "µs an event"], rows)

        names = sorted({name for of in rates.values() for name, rate in of.items() if name.startswith("net ") and rate})
        rows = []
        for name in [
            *names,
            "disk written",
            "disk read",
            "tcp resent",
            "idgraph_peer_messages_total",
            "idgraph_disk_syncs_total",
        ]:
            values = [of[name] for of in rates.values()]
            rows.append((name, statistics.mean(values) / 1e3, max(values) / 1e3, f"{sum(values) / saved:.3g}"))
        table("Traffic, in thousands a second on a machine", ["", "Mean", "Most", "For an event"], rows)
        self.show_machines(
            "The busiest loops", "Busy", [(node, 100 * running(of, busiest_loop(of))) for node, of in rates.items()]
        )
        self.show_machines(
            "The busiest machines",
            "Busy",
            [(node, 100 - 100 * of["cpu idle"] / total(of, "cpu ")) for node, of in rates.items()],
        )
        drivers = [of for driver in self.results.drivers if (of := driver.rates(self.start, end))]
        idle = [100 * of["cpu idle"] / total(of, "cpu ") for of in drivers]
        table(
            "Drivers",
            ["Machines", "Least idle, %", "`bench`, µs an event"],
            [(len(drivers), min(idle, default=""), sum(running(of, "process java ") for of in drivers) * 1e6 / saved)],
        )

    def show_room(self) -> None:
        rows = []
        for name in "idgraph_graph_bytes", "process_resident_memory_bytes", "idgraph_disk_free_bytes":
            values = [node.at(self.end).get(name, 0) / 1e9 for node in self.results.nodes]
            rows.append((name, min(values), statistics.median(values), max(values)))
        table("At the end, in GB", ["", "Least", "Median", "Most"], rows)

    def show_timeline(self, step: int) -> None:
        rows = []
        for start in range(self.start, self.end, step):
            end = min(start + step, self.end)
            acks, lookups = (self.waits.between(kind, start, end) for kind in ("ack", "lookup"))
            refused = self.waits.refused_between(start, end)
            before, after = self.results.placement_at(start), self.results.placement_at(end)
            changed = Counter(name.split()[0] for name in after if after[name] != before.get(name))
            rows.append(
                (
                    start - self.zero,
                    self.waits.between("saved", start, end).total() // (end - start),
                    *(millis_at(of, share) for of in (acks, lookups) for share in (0.5, 0.99)),
                    self.waits.between("given_up", start, end).total(),
                    refused.total(),
                    ", ".join(why for why, _ in refused.most_common(2)),
                    *(changed[kind] for kind in ("leader", "replicas", "home")),
                )
            )
        head = ["Second", "Saved a second", "Ack p50", "p99", "Lookup p50", "p99", "Given up", "Sent again", "Mostly"]
        table("Over time", [*head, "New leaders", "Shards moved", "Homes moved"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path, help="has a folder for each machine")
    parser.add_argument("phase", help="how the names of its bench and echo steps begin")
    parser.add_argument("--skip", type=int, default=0, metavar="SECONDS", help="leave out its start")
    parser.add_argument("--until", type=int, metavar="SECONDS", help="leave out what came later")
    parser.add_argument("--step", type=int, default=30, metavar="SECONDS", help="of the last table")
    parser.add_argument("--tunnel", nargs="+", default=[], metavar="PROGRAM", help="programs that carry the machines' traffic")
    arguments = parser.parse_args()
    phase = Phase(arguments)
    phase.show_progress()
    phase.show_requests()
    phase.show_pauses()
    phase.show_time()
    phase.show_room()
    phase.show_timeline(arguments.step)


if __name__ == "__main__":
    main()
