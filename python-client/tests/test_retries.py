"""What is sent again, when and where, on a clock of the test's own."""

import pickle
from dataclasses import replace
from typing import NoReturn

import pytest
from conftest import Stubs
from stub import NOW, Clock, Reply, Seen, error, first, saved

from idgraph import Client, Event, IdgraphError, SendError

pytestmark = pytest.mark.usefixtures("clock")
UNLINK = Event.unlink("login:ada", "cookie:c1", id="u1", ts=9)
APPLIED = {"status": "applied", "position": 1}
RETRY = {"status": "retry", "reason": "unavailable"}


def link(ts: int) -> Event:
    return Event.link("cookie:c1", ts=ts)


def profile(as_of: int) -> Reply:
    return Reply({"profile_id": "p", "version": 1, "as_of": as_of, "size": 1, "of_a_later_release": 1})


@pytest.mark.parametrize(
    "reply", [error(429, "overloaded", 3), error(503, "unavailable", 3), error(429, "over_quota", 3)]
)
def test_retry_after_is_obeyed(stubs: Stubs, clock: Clock, reply: Reply) -> None:
    stub, start = stubs(first(reply)), clock.now()
    assert Client(stub.url, "key").tenant("shop").send([link(1)])[0].saved
    assert 3 <= clock.now() - start < 4
    sent, resent = (replace(seen, query={**seen.query, "sent_at": ""}) for seen in stub.seen)
    assert sent == resent


@pytest.mark.parametrize(
    ("reply", "status"),
    [(error(503, "unavailable"), 503), (error(504, "timeout"), 504), (error(429, "overloaded"), 429)],
)
def test_events_fail_as_refused_only_if_no_attempt_may_have_saved_them(stubs: Stubs, reply: Reply, status: int) -> None:
    stub = stubs(first(reply, then=lambda _: error(429, "overloaded", 100)))
    with pytest.raises(SendError) as raised:
        Client(stub.url, "key").tenant("shop").send([link(1)])
    assert raised.value.status == status


def retry(reason: str) -> Reply:
    return Reply({"results": [{"status": "retry", "reason": reason}]})


@pytest.mark.parametrize("refusal", [error(429, "over_quota"), retry("over_quota"), error(429, "overloaded")])
@pytest.mark.parametrize(
    ("reply", "status"), [(error(503, "unavailable"), 503), (retry("unavailable"), 503), (retry("overloaded"), 429)]
)
def test_also_where_that_was_an_earlier_request(stubs: Stubs, reply: Reply, refusal: Reply, status: int) -> None:
    with pytest.raises(SendError) as raised:
        Client(stubs(first(reply, then=lambda _: refusal)).url, "key", retry_for=5).send([("shop", link(1))])
    assert raised.value.status == status


def test_a_send_names_a_tenant_in_doubt_before_one_that_was_refused(stubs: Stubs) -> None:
    def script(seen: Seen) -> Reply:
        reasons = ["overloaded" if event["tenant"] == "full" else "unavailable" for event in seen.events]
        return Reply({"results": [{"status": "retry", "reason": reason} for reason in reasons]})

    with pytest.raises(SendError) as raised:
        Client(stubs(script).url, "key", retry_for=2).send([("full", link(1)), ("shop", link(1))])
    assert raised.value.status == 503


def test_a_quota_that_may_have_been_set_is_not_refused(stubs: Stubs) -> None:
    stub = stubs(first(error(503, "unavailable"), then=lambda _: error(429, "overloaded", 100)))
    stub.fixed["/v1/key"] = {"last_deletion": 0}
    with pytest.raises(IdgraphError, match="unavailable"):
        Client(stub.url, "key").call("PUT", "/v1/tenants/shop/quota", {"identifiers": 1})


def test_links_are_dated_by_a_time_that_is_kept_for_a_while(stubs: Stubs, clock: Clock) -> None:
    stub = stubs(saved)
    shop = Client(stub.url, "key").tenant("shop")
    for _ in range(3):
        shop.send([link(1)])
        stub.fixed["/v1/key"] = {"now": 7}
        clock.sleep(0.625)
    assert [int(seen.query["sent_at"]) for seen in stub.seen] == [NOW, NOW + 625, 7]


def test_but_not_through_a_proxy_that_takes_only_events(stubs: Stubs) -> None:
    stub = stubs(first(Reply("no", 403)))
    del stub.fixed["/v1/key"]
    assert Client(stub.url, "key").tenant("shop").send([link(1)])[0].saved
    assert stub.seen[1].query == {}


def test_only_the_unsaved_rest_of_a_tenant_is_sent_again(stubs: Stubs) -> None:
    refused = {"status": "refused", "reason": "invalid_ts"}
    stub = stubs(first(Reply({"results": [APPLIED, RETRY, RETRY, refused, APPLIED]})))
    results = Client(stub.url, "key").send(zip("ababa", [link(1), link(2), UNLINK, link(4), link(5)], strict=True))
    assert [result.position for result in results] == [1, 0, 9, 1, 5]
    assert [(event["tenant"], event["ts"]) for event in stub.seen[1].events] == [("a", 9), ("a", 5)]
    assert [seen.query["sent_at"] for seen in stub.seen] == [str(NOW)] * 2


def test_a_tenant_that_stays_late_fails_alone_once_its_decision_has_expired(stubs: Stubs, clock: Clock) -> None:
    times = []

    def script(seen: Seen) -> Reply:
        times.append(clock.now())
        return Reply({"results": [RETRY if event["tenant"] == "a" else APPLIED for event in seen.events]})

    with pytest.raises(SendError, match="unavailable") as raised:
        Client(stubs(script).url, "key", retry_for=20).send([("a", UNLINK), ("b", link(1)), ("a", link(2))])
    failure = pickle.loads(pickle.dumps(raised.value))
    assert [result and result.status for result in failure.results] == [None, "applied", None]
    assert failure.unsent == {"a": [UNLINK, link(2)]}
    assert clock.now() >= times[-1] + 8


@pytest.mark.parametrize("reply", [error(429, "over_quota"), Reply("a proxy's page", 413)])
def test_a_batch_shrinks_until_it_passes(stubs: Stubs, reply: Reply) -> None:
    stub = stubs(lambda seen: reply if len(seen.events) > 2 else saved(seen))
    results = Client(stub.url, "key").send(("ab"[n % 2], link(n)) for n in range(20))
    assert [result.position for result in results] == list(range(20))


def test_an_answer_with_too_few_results_acknowledges_nothing(stubs: Stubs) -> None:
    with pytest.raises(SendError, match="bad_answer") as raised:
        Client(stubs(first(Reply({"results": [APPLIED]}))).url, "key").tenant("shop").send([link(1), link(2)])
    assert raised.value.results == [None, None]


def test_an_unanswered_decision_is_repeated_at_once_but_a_policy_once_it_has_expired(
    stubs: Stubs, clock: Clock
) -> None:
    stub, start = stubs(first(None, Reply({"results": [APPLIED]}), None, Reply({}))), clock.now()
    client = Client(stub.url, "key")
    client.tenant("shop").send([UNLINK])
    assert clock.now() - start < 1
    client.call("PUT", "/v1/tenants/shop", {})
    assert clock.now() - start >= 8
    assert [seen.query["sent_at"] for seen in stub.seen] == [str(NOW)] * 4


def test_a_decision_in_doubt_fails_only_once_it_has_expired(stubs: Stubs, clock: Clock) -> None:
    stub, start = stubs(first(error(503, "unavailable"), error(403, "forbidden"))), clock.now()
    with pytest.raises(SendError, match="forbidden"):
        Client(stub.url, "key").tenant("shop").send([UNLINK])
    assert clock.now() - start >= 8


def test_the_next_decision_waits_for_an_interrupted_one(
    stubs: Stubs, clock: Clock, monkeypatch: pytest.MonkeyPatch
) -> None:
    def interrupt(_: float) -> NoReturn:
        raise KeyboardInterrupt

    shop, start = Client(stubs(first(None)).url, "key").tenant("shop"), clock.now()
    monkeypatch.setattr("idgraph._caller.sleep", interrupt)
    with pytest.raises(KeyboardInterrupt):
        shop.send([Event("block", ("cookie:c1",), id="b1")])
    monkeypatch.setattr("idgraph._caller.sleep", clock.sleep)
    shop.send([Event("unblock", ("cookie:c1",), id="b2")])
    assert clock.now() - start >= 8


def test_a_restore_is_dated_unless_its_node_takes_no_date(stubs: Stubs) -> None:
    refusal = Reply({"error": "malformed", "message": "unknown query parameter sent_at; this call takes none"}, 400)
    stub = stubs(first(refusal, Reply({"id": "r"})))
    assert Client(stub.url, "key").call("POST", "/v1/restores", {}) == {"id": "r"}
    assert [seen.query for seen in stub.seen] == [{"sent_at": str(NOW)}, {}]


def test_events_leave_nodes_that_answer_but_cannot_save(stubs: Stubs, clock: Clock) -> None:
    def cut_off(_: Seen) -> Reply:
        clock.sleep(7)
        return Reply({"results": [RETRY]})

    one, other, sound = stubs(cut_off), stubs(cut_off), stubs(saved)
    for stub in (one, other, sound):
        stub.route_to(one.url, other.url, sound.url)
    client = Client(one.url, "key")
    client.refresh_routes()
    assert client.send([("shop", link(1))])[0].saved


def test_a_decision_goes_to_a_node_that_has_the_time(stubs: Stubs) -> None:
    starting, other = stubs(saved), stubs(saved)
    starting.fixed["/v1/key"] = {}
    starting.route_to(starting.url, other.url)
    client = Client(starting.url, "key")
    client.refresh_routes()
    client.tenant("shop").send([UNLINK])
    assert (starting.seen, other.seen[0].query) == ([], {"sent_at": str(NOW)})


def test_a_session_follows_every_answer_and_drops_a_lost_position(stubs: Stubs) -> None:
    unknown = Reply({"error": "unknown_identifier", "as_of": 70}, 404)
    stub = stubs(first(profile(50), unknown, error(409, "position_ahead"), profile(20), profile(21), profile(21)))
    shop = Client(stub.url, "key", consistency="session").tenant("shop")
    for _ in range(4):
        shop.resolve("cookie:c1")
    shop.resolve("cookie:c1", at_least=5)
    assert [seen.query.get("at_least") for seen in stub.seen] == ["0", "50", "70", None, "20", "21"]


def test_a_lookup_ends_by_its_deadline(stubs: Stubs, clock: Clock) -> None:
    stub, start = stubs(lambda _: error(503, "unavailable", 7)), clock.now()
    with pytest.raises(IdgraphError) as raised:
        Client(stub.url, "key").tenant("shop").resolve("cookie:c1", deadline=20)
    assert raised.value.temporary
    assert len(stub.seen) == 3
    assert clock.now() - start < 20


def test_a_long_poll_that_a_proxy_cuts_is_asked_again_with_less_wait(stubs: Stubs, clock: Clock) -> None:
    waits = []

    def proxy(seen: Seen) -> Reply:
        waits.append(int(seen.query.get("wait") or seen.events[0]["wait"]))
        clock.sleep(min(15, waits[-1]))
        return Reply("a page", 504) if waits[-1] >= 15 else Reply({"changes": [], "cursor": "c", "as_of": 1})

    client = Client(stubs(proxy).url, "key", retry_for=5)
    client.tenant("shop").changes(0, wait=30)
    client.call("POST", "/v1/changes", {"after": {"shop": 0}, "wait": 20})
    assert waits == [30, 7, 7]


def test_a_cluster_that_is_slow_for_all_is_given_time_to_answer(stubs: Stubs, clock: Clock) -> None:
    def slow(seen: Seen) -> Reply:
        clock.sleep(0.6)
        return saved(seen)

    stub = stubs(slow)
    client = Client(stub.url, "key")
    for pause in (0, 11, 0):
        client.send([("a", link(1)), ("b", link(1))])
        clock.sleep(pause)
    assert [seen.query["timeout"] for seen in stub.seen] == ["1000", "7000", "1000"]


def test_links_wait_for_the_time_if_it_is_refused_once(stubs: Stubs) -> None:
    stub = stubs(first(error(429, "overloaded"), Reply({"now": NOW})))
    del stub.fixed["/v1/key"]
    Client(stub.url, "key").tenant("shop").send([link(1)])
    assert [(seen.path, "sent_at" in seen.query) for seen in stub.seen[2:]] == [("/v1/tenants/shop/events", True)]


@pytest.mark.parametrize(("idle", "wait", "named"), [(1.5, 0, "9"), (1.5, 2, "5"), (60, 2, "9")])
def test_links_that_had_to_wait_mean_the_tenant_of_their_beginning(
    stubs: Stubs, clock: Clock, idle: float, wait: int, named: str
) -> None:
    stub = stubs(saved)
    stub.fixed["/v1/key"] = {"last_deletion": 5}
    shop = Client(stub.url, "key").tenant("shop")
    shop.send([link(1)])
    clock.sleep(idle)
    del stub.fixed["/v1/key"]
    stub.script = first(error(503, "unavailable", wait), Reply({"last_deletion": 9}))
    shop.send([link(2)])
    assert stub.seen[-1].query["last_deletion"] == named


def test_a_lookup_that_was_overtaken_is_made_again(stubs: Stubs) -> None:
    def overtake(_: Seen) -> Reply:
        stub.script = first(profile(3), profile(4))
        shop.resolve("cookie:c1", members=True)
        return profile(2)

    stub = stubs(overtake)
    shop = Client(stub.url, "key").tenant("shop")
    found = shop.resolve("cookie:c1")
    assert found
    assert (found.as_of, stub.seen[-1].query["at_least"]) == (4, "3")


def test_an_answer_that_a_proxy_has_ended_early_is_asked_for_again(stubs: Stubs) -> None:
    stub = stubs(first(replace(profile(1), is_cut=True), profile(2)))
    assert Client(stub.url, "key").tenant("shop").profile("p").as_of == 2


def test_a_call_does_not_start_over_after_a_deletion_that_followed_it(stubs: Stubs) -> None:
    deleted = {"error": "tenant_deleted", "tenant": "shop", "deletion": 9, "deleted_at": NOW + 1}
    stub = stubs(first(Reply(deleted, 410)))
    stub.fixed["/v1/key"] = {"now": NOW, "last_deletion": 5}
    with pytest.raises(IdgraphError, match="tenant_deleted"):
        Client(stub.url, "key").call("DELETE", "/v1/tenants/shop")


def test_nor_does_a_long_batch_which_is_dated_ahead(stubs: Stubs) -> None:
    deleted = {"error": "tenant_deleted", "tenant": "shop", "deletion": 9, "deleted_at": NOW + 1}
    stub = stubs(first(Reply(deleted, 410)))
    stub.fixed["/v1/key"] = {"now": NOW, "last_deletion": 5}
    with pytest.raises(IdgraphError, match="tenant_deleted"):
        Client(stub.url, "key").tenant("shop").send([Event.link(f"cookie:{n:0>99}", ts=1) for n in range(1000)])


def test_a_client_that_was_asking_all_along_means_the_tenant_from_before_the_outage(stubs: Stubs, clock: Clock) -> None:
    began = clock.now()

    def answer(seen: Seen) -> Reply:
        if seen.path != "/v1/key":
            return saved(seen)
        if began + 1 < clock.now() < began + 15:
            return error(503, "unavailable", 1)
        return Reply({"now": NOW, "last_deletion": 5 if clock.now() <= began + 1 else 9})

    stub = stubs(answer)
    del stub.fixed["/v1/key"]
    client, link = Client(stub.url, "key", retry_for=10), Event.link("cookie:c", ts=1)
    client.tenant("other").send([link])
    clock.sleep(1.5)
    with pytest.raises(IdgraphError):
        client.tenant("other").send([link])

    client.tenant("shop").send([link])
    assert stub.seen[-1].query["last_deletion"] == "5"
