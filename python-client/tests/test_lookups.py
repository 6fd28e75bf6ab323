"""Lookups of several threads share requests."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from time import sleep

import pytest
from conftest import PATIENCE, Stubs
from stub import Reply, Seen

from idgraph import Client, Event, IdgraphError, Tenant


@pytest.fixture(autouse=True)
def _patience(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("idgraph._caller.FIRST_LOOKUP_SECONDS", PATIENCE)


def asked_in(seen: Seen) -> list[tuple[str, str]]:
    if seen.method == "GET":
        return [(seen.path.split("/")[3], seen.query["identifier"])]
    return [(each["tenant"], each["identifier"]) for each in json.loads(seen.body)["lookups"]]


def found(seen: Seen, late: str = "") -> Reply:
    """Each profile's ID is its lookup."""
    profiles = [
        {"error": "unavailable"} if tenant == late else {"profile_id": f"{tenant}/{value}", "version": 1, "size": 1}
        for tenant, value in asked_in(seen)
    ]
    if seen.method == "GET":
        return Reply({**profiles[0], "as_of": 5})
    return Reply({"profiles": profiles, "as_of": {tenant: 5 for tenant, _ in asked_in(seen)}})


def id_of(client: Client, tenant: str, identifier: str) -> str | None:
    profile = client.tenant(tenant).resolve(identifier)
    return profile.profile_id if profile else None


def test_those_that_wait_share_the_next_request(stubs: Stubs, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("idgraph._lookups.LATE_SECONDS", PATIENCE)
    in_flight = threading.Semaphore(2)

    def script(seen: Seen) -> Reply:
        assert in_flight.acquire(blocking=False)
        sleep(0.2)
        in_flight.release()
        return found(seen)

    stub = stubs(script)
    client = Client(stub.url, "key", timeout=PATIENCE)
    with ThreadPoolExecutor(40) as threads:
        ids = list(threads.map(lambda n: id_of(client, f"t{n % 7}", f"cookie:{n}"), range(80)))
    assert ids == [f"t{n % 7}/cookie:{n}" for n in range(80)]
    assert sum(len(asked_in(seen)) for seen in stub.seen) == 80 > len(stub.seen)


def test_a_slow_tenant_holds_up_no_other(stubs: Stubs) -> None:
    others_done = threading.Event()

    def script(seen: Seen) -> Reply:
        if "timeout" in seen.query:
            return found(seen, late="slow")
        if asked_in(seen)[0][0] == "slow":
            others_done.wait()
        return found(seen)

    client = Client(stubs(script).url, "key", timeout=PATIENCE, retry_for=PATIENCE)
    with ThreadPoolExecutor(30) as threads:
        slow = [threads.submit(id_of, client, "slow", f"cookie:{n}") for n in range(20)]
        try:
            well = list(threads.map(lambda n: id_of(client, "well", f"cookie:{n}"), range(50), timeout=60))
        finally:
            others_done.set()
    assert well == [f"well/cookie:{n}" for n in range(50)]
    assert [each.result() for each in slow] == [f"slow/cookie:{n}" for n in range(20)]


def test_on_real_nodes_each_ends_as_it_would_alone(client: Client, shop: Tenant) -> None:
    shop.send([Event.link("login:ada", "cookie:c1", ts=1)])
    questions = [
        (shop, "cookie:c1", None),
        (shop, "cookie:c1", shop.position),
        (shop, "cookie:c1", 999),
        (shop, "cookie:unknown", None),
        (shop, "no type", None),
        (shop, "email:no address", None),
        (shop, "cookie:" + "c" * 3000, None),
        (client.tenant("nobody"), "cookie:c1", None),
    ]

    def ask(question: tuple[Tenant, str, int | None]) -> object:
        try:
            return question[0].resolve(question[1], at_least=question[2])
        except IdgraphError as error:
            return error.status, error.code

    alone = [ask(question) for question in questions]
    assert alone[3:7] == [None, *[(400, "malformed")] * 3]
    with ThreadPoolExecutor(32) as threads:
        assert list(threads.map(ask, questions * 40)) == alone * 40
