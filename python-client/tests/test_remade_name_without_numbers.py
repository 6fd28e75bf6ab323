"""A first attempt gets no answer, and the name then passes to another tenant, where deletions have no numbers."""

from collections.abc import Callable

import pytest
from conftest import Stubs
from stub import Reply, Seen, error, first, saved

from idgraph import Client, IdgraphError, SendError

pytestmark = pytest.mark.usefixtures("clock")
SHOP = "/v1/tenants/shop"
DESCRIBED = Reply({"tenant_id": "first"})
Change = Callable[[Client], object]


def delete(client: Client) -> object:
    return client.call("DELETE", SHOP, query={"confirm": "shop"})


def reached_by(change: Change, stubs: Stubs, description: Reply = DESCRIBED) -> list[str]:
    reached: list[str] = []

    def script(seen: Seen) -> Reply | None:
        if seen.path == SHOP and not seen.query:
            return description
        if not reached:
            reached.append("first")
            return None
        if seen.query.get("tenant_id") == "first":
            return error(410, "tenant_deleted")
        reached.append("second")
        return error(400, "malformed")

    with pytest.raises(IdgraphError):
        change(Client(stubs(script).url, "key"))
    return reached


@pytest.mark.parametrize(
    "change",
    [
        delete,
        lambda client: client.call("PUT", SHOP, {"expire_after_days": {"cookie": 30}}),
        lambda client: client.call("PUT", f"{SHOP}/quota", {"identifiers": 1}),
        lambda client: client.call("POST", f"{SHOP}/keys", {"scope": "admin"}),
        lambda client: client.call("POST", f"{SHOP}/events", {"op": "block", "identifiers": ["cookie:c1"]}),
        lambda client: client.tenant("shop").erase("login:ada", id="e1"),
        lambda client: client.tenant("shop").unlink("login:ada", "cookie:c1", id="u1"),
    ],
)
def test_a_repeat_spares_the_successor(stubs: Stubs, change: Change) -> None:
    assert reached_by(change, stubs) == ["first"]


@pytest.mark.parametrize("description", [error(503, "set_aside"), Reply({})])
def test_a_deletion_without_an_id_is_not_repeated(stubs: Stubs, description: Reply) -> None:
    assert reached_by(delete, stubs, description) == ["first"]


@pytest.mark.parametrize("description", [error(404, "unknown_tenant"), error(503, "unavailable"), None, Reply({})])
def test_a_tenant_that_gives_no_id_is_still_made(stubs: Stubs, description: Reply | None) -> None:
    stub = stubs(first(description, error(503, "unavailable"), Reply({"tenant": "shop"})))
    assert Client(stub.url, "key").call("PUT", SHOP, {"auto_repair": False}) == {"tenant": "shop"}


def test_an_erasure_waits_for_the_id_unless_its_key_may_not_read(stubs: Stubs) -> None:
    applied = Reply({"results": [{"status": "applied", "position": 1}]})
    stub = stubs(first(error(503, "unavailable"), DESCRIBED, applied, error(403, "forbidden"), then=saved))
    for _ in range(2):
        Client(stub.url, "key").tenant("shop").erase("login:ada", id="e1")
    assert [seen.query.get("tenant_id") for seen in stub.seen if seen.body] == ["first", None]


def test_one_that_never_gets_it_is_handed_back(stubs: Stubs) -> None:
    with pytest.raises(SendError, match="unavailable") as raised:
        Client(stubs(lambda _: error(503, "unavailable")).url, "key").tenant("shop").erase("login:ada", id="e1")
    assert [event.id for event in raised.value.unsent["shop"]] == ["e1"]
