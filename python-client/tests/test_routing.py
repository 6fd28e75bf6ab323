"""Where calls go, also when the routes are wrong."""

import ssl
from pathlib import Path

import pytest
from cluster import idgraph
from conftest import Stubs
from stub import NOW, Reply, Seen, Stub, error, saved

from idgraph import Client, Event, IdgraphError, Tenant
from idgraph._routes import Endpoint, Routes, slot_of
from idgraph._transport import Request, Transport

pytestmark = pytest.mark.usefixtures("clock")
LINK = Event.link("cookie:c1", ts=NOW)


def routed_shop(seed: Stub, ca_file: Path | None = None) -> Tenant:
    client = Client(seed.url, "key", ca_file=ca_file)
    client.refresh_routes()
    return client.tenant("shop")


def test_a_write_goes_to_the_leader(stubs: Stubs) -> None:
    seed, leader = stubs(saved), stubs(saved)
    seed.route_to(leader.url, seed.url)
    routed_shop(seed).send([LINK])
    assert (len(seed.seen), len(leader.seen)) == (0, 1)


@pytest.mark.parametrize(
    "reply", [None, error(503, "unavailable"), error(401, "unauthorized"), Reply("a page", 404), Reply("a page")]
)
def test_a_stale_route_costs_one_attempt(stubs: Stubs, reply: Reply | None) -> None:
    seed, stale = stubs(saved), stubs(lambda _: reply)
    seed.route_to(stale.url, seed.url)
    shop = routed_shop(seed)
    assert all(shop.send([LINK])[0].saved for _ in range(3))
    assert (len(seed.seen), len(stale.seen)) == (3, 1)


def test_tls_is_verified_and_never_left_for_a_plain_route(stubs: Stubs, tmp_path: Path) -> None:
    credentials = tmp_path / "credentials"
    idgraph("credentials", credentials, "--hosts", "127.0.0.1")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(credentials / "node.crt", credentials / "node.key")
    plain = stubs(saved)
    with Stub(saved, tls) as seed:
        seed.route_to(plain.url)
        assert routed_shop(seed, credentials / "ca.crt").send([LINK])[0].saved
        with pytest.raises(IdgraphError, match="untrusted"):
            Client(seed.url, "key", route=False).refresh_routes()
        seed.shutdown()
    assert plain.seen == []


def test_a_seed_with_another_authoritys_certificate_is_passed_over(stubs: Stubs, tmp_path: Path) -> None:
    def serving(name: str) -> Stub:
        idgraph("credentials", tmp_path / name, "--hosts", "127.0.0.1")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(tmp_path / name / "node.crt", tmp_path / name / "node.key")
        return Stub(saved, tls)

    with serving("ours") as ours, serving("theirs") as theirs:
        ours.route_to(theirs.url, ours.url)
        client = Client([ours.url, theirs.url], "key", ca_file=tmp_path / "ours/ca.crt")
        client.refresh_routes()
        assert client.tenant("shop").send([LINK])[0].saved
        with pytest.raises(IdgraphError, match="untrusted"):
            Client([ours.url, theirs.url], "key", route=False).refresh_routes()
        ours.shutdown()
        theirs.shutdown()


def test_a_spread_tenants_lookup_goes_by_its_slot() -> None:
    assert slot_of("login:ABC") == slot_of("email_sha256:BA78" + "0" * 60) == 0xBA78
    endpoints = [Endpoint("a", 0), Endpoint("b", 0)]
    routes = Routes(endpoints, [[0, 1], [1, 0]], {"bank": 0}, {"bank": [(0, 0), (0xBA78, 1), (0xBA79, 0)]})
    assert routes.replicas("bank", "login:abc") == ["b", "a"]
    assert routes.replicas("bank", "login:other") == routes.replicas("bank") == ["a", "b"]


def test_a_retry_takes_a_new_connection_in_case_a_balancer_has_another_node(stubs: Stubs) -> None:
    def balance(seen: Seen) -> Reply:
        is_cut_off = seen.port == balancer.seen[0].port
        reply = error(503, "unavailable") if is_cut_off else saved(seen)
        reply.headers["Connection"] = "keep-alive"
        return reply

    balancer = stubs(balance)
    Client(balancer.url, "key", route=False).tenant("shop").send([LINK])
    assert len(balancer.seen) == 2


@pytest.mark.xfail(reason="the question for the time waits as long as a write", strict=True, raises=AssertionError)
def test_a_write_leaves_a_node_that_does_not_tell_its_time_soon(stubs: Stubs, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("idgraph._caller.FIRST_LOOKUP_SECONDS", 0.5)
    patience: dict[str, float] = {}
    send = Transport.send

    def note(transport: Transport, node: str, request: Request[object], seconds: float) -> object:
        patience.setdefault(request.path, seconds)
        return send(transport, node, request, 600)

    monkeypatch.setattr(Transport, "send", note)
    Client(stubs(saved).url, "key", route=False).tenant("shop").send([LINK])
    assert patience["/v1/key"] < patience["/v1/tenants/shop/events"] / 2
