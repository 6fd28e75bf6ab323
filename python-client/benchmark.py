"""Times the client against a running cluster: python benchmark.py URL KEY_FILE. It creates tenants named pybench-N."""

import statistics
import sys
import time
import uuid
from collections.abc import Callable
from itertools import count
from pathlib import Path

from idgraph import Client, Event

TENANTS = [f"pybench-{n}" for n in range(200)]
RUN = uuid.uuid4().hex[:8]
NOW = time.time_ns() // 1_000_000
numbers = count()


def link() -> Event:
    n = next(numbers) % 100_000
    return Event.link(f"login:{RUN}-{n // 4}", f"cookie:{RUN}-{n}", ts=NOW)


def measure(name: str, calls: int, items: int, call: Callable[[], object]) -> None:
    waits = []
    cpu = time.process_time()
    for _ in range(calls):
        start = time.perf_counter()
        call()
        waits.append(time.perf_counter() - start)
    micros = 1e6 * (time.process_time() - cpu) / (calls * items)
    rate = calls * items / sum(waits)
    print(f"{name:24} {rate:9.0f}/s {micros:8.2f} us of CPU each {1000 * statistics.median(waits):8.2f} ms a call")


def stream(client: Client, tenants: list[str], events: int) -> None:
    with client.sender(on_refused=lambda *refusal: sys.exit(f"refused: {refusal}")) as sender:
        for n in range(events):
            sender.add(tenants[n % len(tenants)], link())


def main(url: str, key_file: str) -> None:
    with Client(url, Path(key_file).read_text()) as client:
        for name in set(TENANTS).difference(client.call("GET", "/v1/tenants")["tenants"]):
            client.call("PUT", f"/v1/tenants/{name}", {})
        client.refresh_routes()
        shop = client.tenant(TENANTS[0])
        known = [f"cookie:{RUN}-{n}" for n in range(1000)]
        measure("send 1", 50, 1, lambda: shop.send([link()]))
        measure("send 10,000", 10, 10_000, lambda: shop.send(link() for _ in range(10_000)))
        measure("sender, 1 tenant", 1, 100_000, lambda: stream(client, TENANTS[:1], 100_000))
        measure("sender, 200 tenants", 1, 100_000, lambda: stream(client, TENANTS, 100_000))
        measure("resolve", 300, 1, lambda: shop.resolve(known[next(numbers) % 1000]))
        measure("resolve with at_least", 1000, 1, lambda: shop.resolve(known[next(numbers) % 1000], at_least=0))
        measure("resolve 1,000", 100, 1000, lambda: shop.resolve_many(known, at_least=0))


if __name__ == "__main__":
    main(*sys.argv[1:])
