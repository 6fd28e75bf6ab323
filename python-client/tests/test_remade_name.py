"""A first attempt is made on real nodes, but its answer is lost. The name may then pass to another tenant."""

import json
from collections.abc import Callable
from http.client import HTTPConnection
from urllib.parse import urlencode

import pytest
from cluster import Cluster
from conftest import Stubs, new_tenant
from stub import NOW, Reply, Script, Seen, error, first

from idgraph import Client, Event, IdgraphError, SendError, Tenant

LINK = Event.link("login:ada", "cookie:c1", ts=1)
Change = Callable[[Client, str], object]
# The client repeats the call, and need not wait for it to expire.
LOST = error(429, "overloaded")


def path(name: str) -> str:
    return f"/v1/tenants/{name}"


def delete(client: Client, name: str) -> object:
    return client.call("DELETE", path(name), query={"confirm": name})


def remake(client: Client, name: str) -> None:
    delete(client, name)
    client.call("PUT", path(name), {})


def through_a_sender(client: Client, name: str) -> None:
    with client.sender(on_refused=lambda *_: None) as sender:
        sender.add(name, LINK)


CHANGES: list[Change] = [
    lambda client, name: client.call("PUT", path(name), {}),
    lambda client, name: client.call("PUT", path(name), {"auto_repair": False}),
    lambda client, name: client.call("PUT", f"{path(name)}/quota", {"identifiers": 1}),
    lambda client, name: client.call("POST", f"{path(name)}/keys", {"scope": "admin"}),
    lambda client, name: client.call(
        "POST", f"{path(name)}/events", {"op": "block", "id": "b", "identifiers": ["a:1"]}
    ),
    lambda client, name: client.tenant(name).erase("login:ada", id="e1"),
    lambda client, name: client.tenant(name).unlink("login:ada", "cookie:c1", id="u1"),
    lambda client, name: client.tenant(name).send([LINK]),
    lambda client, name: client.send([(name, LINK)]),
    through_a_sender,
]


def pass_on(cluster: Cluster, seen: Seen) -> Reply:
    connection = HTTPConnection(cluster.urls[0].removeprefix("http://"))
    headers = {"Authorization": f"Bearer {cluster.key}"}
    connection.request(seen.method, f"{seen.path}?{urlencode(seen.query)}", seen.body, headers)
    with connection.getresponse() as response:
        return Reply(json.loads(response.read()), response.status)


def behind(script: Script, cluster: Cluster, stubs: Stubs, last_deletion: int | None = None) -> Client:
    stub = stubs(script)
    if last_deletion is None:
        last_deletion = Client(cluster.urls, cluster.key).call("GET", "/v1/key")["last_deletion"]
    stub.fixed["/v1/key"] = {"last_deletion": last_deletion}
    return Client(stub.url, "key", route=False)


def losing_an_answer(cluster: Cluster, meanwhile: Callable[[], object]) -> Script:
    left = [meanwhile]

    def script(seen: Seen) -> Reply:
        reply = pass_on(cluster, seen)
        if not left or reply.status == 410:
            return reply
        assert reply.status == 200
        left.pop()()
        return LOST

    return script


def state_of(client: Client, name: str) -> object:
    shown = client.call("GET", path(name))
    return shown["position"], shown["quota"], client.call("GET", f"{path(name)}/keys")


@pytest.mark.parametrize("change", [*CHANGES, delete])
def test_a_repeat_spares_the_successor(
    cluster: Cluster, client: Client, shop: Tenant, stubs: Stubs, change: Change
) -> None:
    untouched = []

    def meanwhile() -> None:
        if change is not delete:
            delete(client, shop.name)
        client.call("PUT", path(shop.name), {})
        untouched.append(state_of(client, shop.name))

    with pytest.raises(IdgraphError, match="tenant_deleted"):
        change(behind(losing_an_answer(cluster, meanwhile), cluster, stubs), shop.name)
    assert untouched == [state_of(client, shop.name)]


@pytest.mark.parametrize("change", CHANGES)
def test_one_that_began_later_is_served_though_it_had_not_heard_of_the_deletion(
    cluster: Cluster, client: Client, shop: Tenant, stubs: Stubs, change: Change
) -> None:
    remake(client, shop.name)
    change(behind(losing_an_answer(cluster, lambda: None), cluster, stubs, last_deletion=0), shop.name)


def test_a_tenant_that_was_deleted_meanwhile_is_not_made_again(cluster: Cluster, client: Client, stubs: Stubs) -> None:
    script = losing_an_answer(cluster, lambda: delete(client, "short-lived"))
    with pytest.raises(IdgraphError, match="tenant_deleted"):
        behind(script, cluster, stubs).call("PUT", path("short-lived"), {})
    with pytest.raises(IdgraphError, match="unknown_tenant"):
        client.call("GET", path("short-lived"))


def test_the_others_in_its_request_are_saved(cluster: Cluster, client: Client, shop: Tenant, stubs: Stubs) -> None:
    other = new_tenant(client)
    left = [Reply({"results": [{"status": "retry", "reason": "unavailable"}] * 2})]

    def script(seen: Seen) -> Reply:
        if not left:
            return pass_on(cluster, seen)
        remake(client, shop.name)
        return left.pop()

    with pytest.raises(SendError, match="tenant_deleted") as raised:
        behind(script, cluster, stubs).send([(shop.name, LINK), (other.name, LINK)])
    assert list(raised.value.unsent) == [shop.name]
    assert other.resolve("login:ada")
    assert not shop.resolve("login:ada")


def test_a_key_is_made_once(cluster: Cluster, client: Client, shop: Tenant, stubs: Stubs) -> None:
    keys = f"{path(shop.name)}/keys"
    made = behind(losing_an_answer(cluster, lambda: None), cluster, stubs).call("POST", keys, {"scope": "read"})
    assert [key["key_id"] for key in client.call("GET", keys)["keys"]] == [made["key_id"]]
    assert Client(cluster.urls, made["key"]).call("GET", path(shop.name))


@pytest.mark.parametrize("change", CHANGES)
def test_a_client_that_stood_still_spares_the_successor(stubs: Stubs, change: Change) -> None:
    """Its machine was paused for 1.5 seconds after the first attempt, so the deletion seems older than that."""
    gone = {"error": "tenant_deleted", "tenant": "shop", "deletion": 9, "deletion_age_ms": 1400, "now": NOW + 1500}
    stub = stubs(first(LOST, Reply(gone, 410)))
    stub.fixed["/v1/key"] = {"last_deletion": 5, "now": NOW}
    with pytest.raises(IdgraphError, match="tenant_deleted"):
        change(Client(stub.url, "key", route=False), "shop")
    assert [seen.query.get("last_deletion") for seen in stub.seen] == ["5", "5"]


@pytest.mark.parametrize("change", CHANGES)
def test_so_does_a_first_attempt_that_arrives_after_its_repeat(
    cluster: Cluster, client: Client, shop: Tenant, stubs: Stubs, change: Change
) -> None:
    held: list[Seen] = []

    def script(seen: Seen) -> Reply:
        held.append(seen)
        return LOST if len(held) == 1 else pass_on(cluster, seen)

    change(behind(script, cluster, stubs), shop.name)
    remake(client, shop.name)
    untouched = state_of(client, shop.name)
    pass_on(cluster, held[0])
    assert state_of(client, shop.name) == untouched


@pytest.mark.usefixtures("clock")
def test_without_numbers_a_creation_is_repeated_in_the_form_that_such_nodes_take(stubs: Stubs) -> None:
    stub = stubs(first(Reply({}), None, Reply({"key": "k"})))
    assert Client(stub.url, "key").call("POST", f"{path('shop')}/keys", {"scope": "read"}) == {"key": "k"}
    assert [(list(seen.query), seen.events) for seen in stub.seen[1:]] == [(["sent_at"], [{"scope": "read"}])] * 2
