"""Each call, against healthy nodes."""

import multiprocessing
from datetime import UTC, datetime

import pytest
from cluster import Cluster
from conftest import PATIENCE, new_tenant
from stub import NOW

from idgraph import Client, Event, IdgraphError, Result, SendError, Stats, Tenant


def link(*identifiers: str) -> Event:
    return Event.link(*identifiers, ts=NOW)


def members(tenant: Tenant, identifier: str) -> set[str]:
    profile = tenant.resolve(identifier, members=True)
    return set(profile.identifiers if profile else ())


def test_stats_count_types_sizes_and_held_pairs(shop: Tenant) -> None:
    results = shop.send([link("login:ada", "cookie:c1"), link("login:bob", "cookie:c1")])
    assert shop.stats() == Stats(results[-1].position, {"cookie": 1, "login": 2}, {1: 1, 2: 1}, {"type_limit": 1})


def test_activity_has_each_node(client: Client) -> None:
    assert all(node["limit_bytes"] > 0 for node in client.activity()["nodes"].values())


def test_link_unlink_and_erase_show_in_lookups_and_changes(shop: Tenant) -> None:
    shop.send(
        [link("login:ada", "cookie:c1"), Event.link("login:ada", "cookie:c2", ts=datetime(2026, 1, 1, tzinfo=UTC))]
    )
    assert members(shop, "cookie:c1") == {"login:ada", "cookie:c1", "cookie:c2"}
    assert shop.unlink("login:ada", "cookie:c2", id="u1").still_connected is False
    assert shop.unlink("login:ada", "cookie:c2", id="u1").status == "duplicate"
    ada, unknown, c2 = shop.resolve_many(["login:ada", "login:bob", "cookie:c2"], members=True)
    assert ada
    assert c2
    assert (unknown, c2.identifiers) == (None, ("cookie:c2",))
    assert shop.profile(ada.profile_id, at_least=shop.position).size == 2

    assert shop.erase("login:ada", id="e1").removed == 2
    assert shop.resolve("cookie:c1") is None
    with pytest.raises(IdgraphError, match="profile_ended"):
        shop.profile(ada.profile_id)

    kinds: list[str] = []
    page = shop.changes(0, limit=1)
    while page.changes:
        kinds += [change.kind for change in page.changes]
        page = shop.changes(page.cursor, limit=1)
    assert kinds == ["created", "grown", "split", "ended"]


def test_a_lookup_lists_some_members_or_picks_one_profile(shop: Tenant) -> None:
    shop.send([Event.link("login:ada", "device:old", ts=NOW - 3_600_000), link("login:ada", "device:new", "cookie:c")])
    ada = shop.resolve("cookie:c", types=["device", "phone"], limit=1)
    assert ada
    assert (ada.size, ada.identifiers) == (4, ("device:new",))
    assert shop.profile(ada.profile_id, types=["cookie"]).identifiers == ("cookie:c",)
    assert shop.resolve_many(["login:ada"], types=["device"], limit=1) == [ada]
    assert shop.resolve_strongest(["cookie:c", "login:ada"]).matched == "login:ada"
    assert shop.resolve_strongest(["cookie:c", "login:new"], at_least=shop.position).profile is None
    with pytest.raises(ValueError, match="list of at least one type"):
        shop.resolve("cookie:c", types="device")


def test_the_audit_names_the_actor(cluster: Cluster, shop: Tenant) -> None:
    with Client(cluster.urls, cluster.key, actor="grace") as client:
        client.tenant(shop.name).erase("login:ada", id="e1")
        page = client.audit(tenant=shop.name, start=0)
    assert [(entry.action, entry.actor) for entry in page.entries][-1] == ("erase", "grace")
    assert (page.cursor, page.missing_nodes) == (None, ())


def test_an_erasures_options_reach_the_node(shop: Tenant) -> None:
    erase = Event.erase("cookie:c1", id="e1", scope="identifier", suppress=True)
    results = shop.send([link("login:ada", "cookie:c1"), erase, Event.link("cookie:c1", ts=datetime.now(UTC))])
    assert results[1].removed == 1
    assert (members(shop, "login:ada"), members(shop, "cookie:c1")) == ({"login:ada"}, set())


@pytest.mark.parametrize("identifier", ["email:a+b@shop.org", "login:a b&c=d/%2F?#", 'login:Zoë"\\😀'])
def test_identifiers_survive_the_way(shop: Tenant, identifier: str) -> None:
    shop.send([link(identifier, "cookie:c1")])
    assert members(shop, identifier) == {identifier, "cookie:c1"}


def test_holds_and_refusals_are_results(client: Client, shop: Tenant) -> None:
    bank = new_tenant(client)
    results = client.send(
        [
            (shop.name, link("login:ada", "login:bob")),
            ("absent", link("login:ada")),
            (bank.name, link("login:ada", "email:none")),
            (shop.name, Event.link("login:ada", ts=datetime(2026, 1, 1))),
            (bank.name, Event.erase("login:ada", id="e1")),
        ]
    )
    assert [result.reason or result.status for result in results] == [
        "held",
        "unknown_tenant",
        "applied",
        "invalid_ts",
        "applied",
    ]
    assert set(results[0].held[0].pair) == {"login:ada", "login:bob"}
    assert results[2].ignored[0].identifier == "email:none"
    assert bank.position == results[4].position


def test_a_refused_decision_and_a_rejected_call_raise(cluster: Cluster, client: Client, shop: Tenant) -> None:
    with pytest.raises(IdgraphError, match="too_few_identifiers"):
        shop.unlink("login:ada", id="u1")
    with pytest.raises(SendError, match="unknown_tenant") as raised:
        client.tenant("absent").send([link("login:ada")])
    assert raised.value.unsent == {"absent": [link("login:ada")]}
    with Client(cluster.urls, "wrong") as stranger, pytest.raises(IdgraphError, match="unauthorized"):
        stranger.tenant(shop.name).resolve("login:ada")


@pytest.mark.parametrize("across", [False, True])
def test_events_too_heavy_for_one_request_are_split(client: Client, shop: Tenant, across: bool) -> None:
    heavy = link(*(f"cookie:{n:0200}x" for n in range(16)))
    events = [heavy] * 1500 + [link("cookie:" + "x" * (9 << 20))] + [link(f"cookie:c{n}") for n in range(10_001)]
    results = client.send((shop.name, event) for event in events) if across else shop.send(events)
    assert results.pop(1500).reason == "too_large"
    positions = [result.position for result in results if result.saved]
    assert len(positions) == 11_501
    assert positions == sorted(set(positions))


def test_a_sender_with_a_write_key_gets_through_a_quota(cluster: Cluster, client: Client, shop: Tenant) -> None:
    key = client.call("POST", f"/v1/tenants/{shop.name}/keys", {"scope": "write"})["key"]
    client.call("PUT", f"/v1/tenants/{shop.name}/quota", {"events_per_second": 200})
    results: list[Result] = []

    def keep(_tenant: str, _event: Event, result: Result) -> None:
        results.append(result)

    with Client(cluster.urls, key, retry_for=PATIENCE) as own, own.sender(on_refused=keep, on_saved=keep) as sender:
        for n in range(600):
            sender.add(shop.name, link(f"cookie:c{n}"))
        sender.add(shop.name, Event.unlink("cookie:c1", "cookie:c2", id="u1"))
    assert [result.reason or result.status for result in results] == ["saved"] * 600 + ["forbidden_op"]


def test_a_session_reads_its_writes_on_every_node(cluster: Cluster, shop: Tenant) -> None:
    for n, url in enumerate(cluster.urls):
        with Client(url, cluster.key, consistency="session", route=False, retry_for=PATIENCE) as other:
            there = other.tenant(shop.name)
            shop.send([link(f"cookie:passed{n}")])
            assert there.resolve(f"cookie:passed{n}", at_least=shop.position)
            there.send([link(f"cookie:own{n}")])
            assert there.resolve_many([f"cookie:own{n}"]) != [None]
            with pytest.raises(IdgraphError, match="position_ahead"):
                there.resolve("cookie:own0", at_least=10**9)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_processes_get_their_own_answers(cluster: Cluster, shop: Tenant) -> None:
    shop.send([link(f"login:user{n}") for n in range(3)])
    with Client(cluster.urls[0], cluster.key, route=False) as client, client.sender(on_refused=print) as sender:
        client.tenant(shop.name).resolve("login:user0")

        def work(identifier: str) -> None:
            assert all(members(client.tenant(shop.name), identifier) == {identifier} for _ in range(50))
            with pytest.raises(RuntimeError, match="fork"):
                sender.add(shop.name, link(identifier))

        fork = multiprocessing.get_context("fork")
        children = [fork.Process(target=work, args=(f"login:user{n}",)) for n in range(3)]
        for child in children:
            child.start()
        for child in children:
            child.join()
    assert [child.exitcode for child in children] == [0, 0, 0]


def test_a_send_can_give_profiles_and_a_call_takes_a_list(client: Client, shop: Tenant) -> None:
    [own] = shop.send([Event.link("cookie:c1", "login:ada", ts=1)], profiles=True)
    [shared] = client.send([(shop.name, Event.link("cookie:c2", "login:ada", ts=2))], profiles=True)
    events = [{"ts": 3, "identifiers": ["cookie:c3", "login:ada"]}]
    answer = client.call("POST", f"/v1/tenants/{shop.name}/events", events, query={"profiles": "true"})
    profile = shop.resolve("login:ada")
    assert profile
    assert {own.profile_id, shared.profile_id, answer["results"][0]["profile_id"]} == {profile.profile_id}
    assert own.profile_of == "login:ada"
