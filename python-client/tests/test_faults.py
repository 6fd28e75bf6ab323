"""Real nodes that fail."""

from http.client import HTTPConnection
from signal import SIGCONT, SIGKILL, SIGSTOP, Signals
from urllib.parse import urlencode

import pytest
from cluster import Cluster
from conftest import PATIENCE, Stubs, new_tenant
from stub import NOW, error, first

from idgraph import Client, Event, Result, SendError, Tenant

PEOPLE = 400


def story(n: int) -> list[Event]:
    """A cookie passes from one login to another, and the first is erased. Any other order ends differently."""
    old, new, cookie = f"login:old{n}", f"login:new{n}", f"cookie:c{n}"
    return [
        Event.link(old, cookie, ts=NOW),
        Event.unlink(old, cookie, id=f"unlink-{n}"),
        Event.link(new, cookie, ts=NOW),
        Event.erase(old, id=f"erase-{n}"),
    ]


def leader_of(client: Client, tenant: Tenant) -> str:
    client.refresh_routes()
    routes = client.call("GET", "/v1/routes")
    while tenant.name not in routes["homes"]:
        routes = client.call("GET", "/v1/routes")
    return str(routes["endpoints"][routes["shards"][routes["homes"][tenant.name]][0]]["url"])


def first_copies_in_log(client: Client, tenant: Tenant) -> list[object]:
    """A link is known by its identifiers, and a decision by its ID."""
    found: list[object] = []
    after = 0
    while entries := client.call("GET", f"/v1/tenants/{tenant.name}/log", query={"after": after})["events"]:
        sent = [entry for entry in entries if entry["op"] in ("link", "unlink", "erase")]
        # The log conceals a repeat that comes after its person's erasure. A first copy that late would be missed here,
        # and so fail the comparison.
        sent = [entry for entry in sent if not any(each.startswith("#erased:") for each in entry["identifiers"])]
        found += [entry.get("id") or frozenset(entry["identifiers"]) for entry in sent]
        after = entries[-1]["position"]
    return list(dict.fromkeys(found))


@pytest.mark.parametrize(("fault", "tenant_count"), [(SIGKILL, 1), (SIGKILL, 6), (SIGSTOP, 6)])
def test_all_is_saved_in_order_when_the_only_given_node_fails(
    cluster: Cluster, client: Client, fault: Signals, tenant_count: int
) -> None:
    tenants = [new_tenant(client) for _ in range(tenant_count)]
    victim = leader_of(client, tenants[0])
    events = [event for n in range(PEOPLE) for event in story(n)]
    saved: dict[str, list[Event]] = {tenant.name: [] for tenant in tenants}

    def on_saved(tenant: str, event: Event, _: Result) -> None:
        saved[tenant].append(event)

    with Client(victim, cluster.key, consistency="session", timeout=3, retry_for=PATIENCE) as writer:
        writer.refresh_routes()
        try:
            with writer.sender(on_refused=print, on_saved=on_saved, buffer_bytes=100_000) as sender:
                for n, event in enumerate(events):
                    for tenant in tenants:
                        sender.add(tenant.name, event)
                    if n == len(events) // 2:
                        cluster.signal(victim, fault)
            for tenant in tenants:
                reader = writer.tenant(tenant.name)
                profiles = reader.resolve_many([f"cookie:c{n}" for n in range(PEOPLE)], members=True)
                expected = [{f"cookie:c{n}", f"login:new{n}"} for n in range(PEOPLE)]
                assert [set(profile.identifiers) for profile in profiles if profile] == expected
                assert reader.resolve_many([f"login:old{n}" for n in range(PEOPLE)]) == [None] * PEOPLE
        finally:
            if fault == SIGSTOP:
                cluster.signal(victim, SIGCONT)
            cluster.up()

    for tenant in tenants:
        assert saved[tenant.name] == events
        assert first_copies_in_log(client, tenant) == [event.id or frozenset(event.identifiers) for event in events]


def test_an_unlink_that_has_failed_cannot_act_when_it_arrives(
    cluster: Cluster, client: Client, shop: Tenant, stubs: Stubs
) -> None:
    shop.send([Event.link("login:ada", "cookie:c1", ts=NOW)])
    black_hole = stubs(first(None, error(403, "forbidden")))
    with Client(cluster.urls[0], cluster.key, route=False) as node:
        while "now" not in (told := node.call("GET", "/v1/key")):
            pass
    black_hole.fixed["/v1/key"] = told
    black_hole.fixed[f"/v1/tenants/{shop.name}"] = client.call("GET", f"/v1/tenants/{shop.name}")
    with Client(black_hole.url, cluster.key) as cut_off, pytest.raises(SendError):
        cut_off.tenant(shop.name).unlink("login:ada", "cookie:c1", id="u1")

    late = black_hole.seen[0]
    arrival = HTTPConnection(cluster.urls[0].removeprefix("http://"))
    headers = {"Authorization": f"Bearer {cluster.key}"}
    arrival.request("POST", f"{late.path}?{urlencode(late.query)}", late.body, headers)
    assert arrival.getresponse().status == 503
    profile = shop.resolve("cookie:c1")
    assert profile
    assert profile.size == 2
