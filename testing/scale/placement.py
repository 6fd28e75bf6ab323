#!/usr/bin/env python3
"""Records where a cluster's replicas, leaders and tenants are, and its problems, until it is ended."""

import argparse
import json
import os
import random
from pathlib import Path

import api
import changes

PERIOD_SECONDS = 3
MEBIBYTES_ROUNDED = 64


def ask(url: str) -> changes.Reading:
    cluster = json.loads(api.get(f"{url}/v1/cluster"))
    routes = json.loads(api.get(f"{url}/v1/routes"))
    found: changes.Reading = {"control": cluster["control"]["leader"]}
    for node in cluster["nodes"]:
        found[f"node {node['id']}"] = [node["url"], node["cell"], node["state"]]
    for shard in cluster["shards"]:
        found[f"leader {shard['id']}"] = shard["leader"]
        found[f"replicas {shard['id']}"] = sorted(shard["replicas"])
        found[f"mebibytes {shard['id']}"] = (shard["bytes"] >> 20) // MEBIBYTES_ROUNDED * MEBIBYTES_ROUNDED
    for problem in cluster["problems"]:
        found[f"problem {problem['kind']} {problem.get('node')}"] = problem["message"]

    # Routes name nodes by URL, and list a shard's leader first.
    ids = {node["url"]: node["id"] for node in cluster["nodes"]}
    shards = [[ids.get(routes["endpoints"][place]["url"], "") for place in shard] for shard in routes["shards"]]
    for tenant, home in routes["homes"].items():
        found[f"home {tenant}"] = sorted(shards[home])
    for tenant, slots in routes["slots"].items():
        slices = {shard for _, shard in slots}
        found[f"slices {tenant}"] = [len(slices), sorted({node for shard in slices for node in shards[shard]})]
        found[f"ordered {tenant}"] = shards[routes["homes"][tenant]][:1]
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path)
    last: changes.Reading = {}

    def read() -> changes.Reading:
        nonlocal last
        try:
            last = ask(random.choice(os.environ["IDGRAPH_URL"].split(",")))
        except OSError as failure:
            return last | {"unanswered": str(failure)}
        return last

    changes.record(parser.parse_args().file, PERIOD_SECONDS, read)


if __name__ == "__main__":
    main()
