"""The sender's buffer, order and failures."""

import subprocess
import sys
import threading
from time import monotonic

import pytest
from conftest import PATIENCE, Stubs
from stub import Reply, Seen, Stub, error, first, saved

from idgraph import Client, Event, IdgraphError, Result, SendError


def link(ts: int) -> Event:
    return Event.link("cookie:" + "c" * 100, ts=ts)


def patient(stub: Stub) -> Client:
    return Client(stub.url, "key", timeout=PATIENCE, retry_for=PATIENCE)


def test_add_waits_for_room(stubs: Stubs) -> None:
    done: list[object] = []
    with patient(stubs(saved)).sender(
        on_refused=print, on_saved=lambda *s: done.append(s), buffer_bytes=3000
    ) as sender:
        for n in range(100):
            sender.add("shop", link(n))
            assert n + 1 - len(done) <= 5
    assert len(done) == 100


def test_a_late_tenant_keeps_its_order_and_holds_up_no_other(stubs: Stubs) -> None:
    others_done = threading.Event()
    log: dict[str, list[int]] = {"late": [], "well": []}

    def result(tenant: str, ts: int, is_late: bool) -> object:
        if tenant == "late" and is_late:
            return {"status": "retry", "reason": "unavailable"}
        log[tenant].append(ts)
        return {"status": "applied", "position": len(log[tenant])}

    def script(seen: Seen) -> Reply:
        is_late = not others_done.is_set()
        return Reply({"results": [result(event["tenant"], event["ts"], is_late) for event in seen.events]})

    def on_saved(_tenant: str, event: Event, _result: Result) -> None:
        if event.ts == 1999:
            others_done.set()

    with patient(stubs(script)).sender(on_refused=print, on_saved=on_saved) as sender:
        for n in range(2000):
            sender.add("late", link(n))
            sender.add("well", link(n))
    assert log == {"late": list(range(2000)), "well": list(range(2000))}


def test_a_stopped_tenant_keeps_its_events_until_it_is_resumed(stubs: Stubs) -> None:
    stub = stubs(first(error(403, "forbidden")))
    with patient(stub).sender(on_refused=print) as sender:
        sender.add("shop", link(1))
        for _ in range(2):
            with pytest.raises(SendError, match="forbidden") as raised:
                sender.flush()
            assert raised.value.unsent == {"shop": [link(1)]}
            sender.add("bank", link(0))
        with pytest.raises(IdgraphError, match="forbidden"):
            sender.add("shop", link(2))
        sender.resume("shop")
        sender.add("shop", link(3))
    assert [event["ts"] for seen in stub.seen for event in seen.events if event["tenant"] == "shop"] == [1, 1, 3]


def test_a_buffer_full_of_a_stopped_tenant_raises_until_it_is_withdrawn(stubs: Stubs) -> None:
    stub = stubs(first(error(403, "forbidden")))
    with patient(stub).sender(on_refused=print, buffer_bytes=1) as sender:
        sender.add("shop", link(1))
        with pytest.raises(IdgraphError, match="buffer_full"):
            sender.add("bank", link(2))
        assert sender.withdraw("shop") == [link(1)]
        sender.add("shop", link(3))
    assert [event["ts"] for seen in stub.seen for event in seen.events] == [1, 3]
    with pytest.raises(RuntimeError, match="closed"):
        sender.add("shop", link(4))


def test_a_listeners_exception_reaches_flush_and_loses_no_result(stubs: Stubs) -> None:
    refused = []

    def on_refused(_tenant: str, event: Event, _result: Result) -> None:
        refused.append(event)
        sender.flush()

    stub = stubs(lambda seen: Reply({"results": [{"status": "refused"} for _ in seen.events]}))
    sender = patient(stub).sender(on_refused=on_refused)
    sender.add("shop", link(1))
    sender.add("shop", link(2))
    with pytest.raises(RuntimeError, match="listener"):
        sender.close()
    assert refused == [link(1), link(2)]


def test_bad_input_raises_at_once_and_harms_no_other_event(stubs: Stubs) -> None:
    stub = stubs(saved)
    with patient(stub).sender(on_refused=print) as sender:
        with pytest.raises(ValueError, match="tenant's name"):
            sender.add('shop","x":"', link(1))
        with pytest.raises(UnicodeEncodeError):
            sender.add("shop", Event.link("login:\ud800", ts=2))
        sender.add("shop", link(3))
    assert [event["ts"] for seen in stub.seen for event in seen.events] == [3]


def test_a_program_that_forgets_to_close_loses_nothing(stubs: Stubs) -> None:
    stub = stubs(saved)
    program = f"""
from idgraph import Client, Event
sender = Client({stub.url!r}, "key", timeout={PATIENCE}).sender(on_refused=print)
for n in range(1000):
    sender.add("shop", Event.link("cookie:c1", ts=n))
"""
    subprocess.run([sys.executable, "-c", program], check=True)
    assert [event["ts"] for seen in stub.seen for event in seen.events] == list(range(1000))


def handed_back(seen: Seen) -> Reply:
    return Reply({"results": [{"status": "retry", "reason": "overloaded"} for _ in seen.events]})


def test_overload_is_waited_out_for_longer_than_retries_last_and_told_of(
    stubs: Stubs, caplog: pytest.LogCaptureFixture
) -> None:
    calm = monotonic() + 8
    log: list[int] = []

    def script(seen: Seen) -> Reply:
        if monotonic() < calm:
            return handed_back(seen) if len(stub.seen) == 3 else error(429, "overloaded")
        log.extend(event["ts"] for event in seen.events)
        return saved(seen)

    stub = stubs(script)
    with Client(stub.url, "key", retry_for=6).sender(on_refused=print) as sender:
        for n in range(1000):
            sender.add("shop", link(n))
    assert log == list(range(1000))
    assert "the events of shop are waiting: overloaded" in caplog.text


@pytest.mark.parametrize("cause", ["is out of memory or disk", "has no room for so many pairs"])
def test_a_full_tenant_spends_its_retries_and_learns_why(stubs: Stubs, cause: str) -> None:
    full = Reply({"error": "overloaded", "message": f"a shard {cause}"}, 429, {"Retry-After": str(2 * PATIENCE)})
    stub = stubs(lambda seen: handed_back(seen) if seen.path == "/v1/events" else full)
    waits = []

    def on_wait(_tenant: str, error: IdgraphError) -> None:
        waits.append(error.message)
        if cause in error.message:
            raise error

    sender = patient(stub).sender(on_refused=print, on_wait=on_wait)
    sender.add("shop", link(1))
    with pytest.raises(SendError, match=cause) as raised:
        sender.close()
    assert waits == ["overloaded"]
    assert raised.value.unsent == {"shop": [link(1)]}


def test_a_listener_can_end_the_wait(stubs: Stubs) -> None:
    def on_wait(_tenant: str, error: IdgraphError) -> None:
        raise error

    sender = patient(stubs(handed_back)).sender(on_refused=print, on_wait=on_wait)
    sender.add("shop", link(1))
    with pytest.raises(SendError, match="overloaded") as raised:
        sender.close()
    assert raised.value.unsent == {"shop": [link(1)]}


def test_a_tenant_that_is_handed_back_goes_on_its_own_path_until_it_has_caught_up(stubs: Stubs) -> None:
    all_added = threading.Event()

    def script(seen: Seen) -> Reply:
        all_added.wait()
        return handed_back(seen) if len(stub.seen) == 1 else saved(seen)

    stub = stubs(script)
    with patient(stub).sender(on_refused=print) as sender:
        for n in range(3000):
            sender.add("hot", link(n))
        all_added.set()
        sender.flush()
        sender.add("hot", link(3000))
    assert [seen.path for seen in stub.seen[1:-1]] == ["/v1/tenants/hot/events"] * (len(stub.seen) - 2)
    assert stub.seen[-1].path == "/v1/events"
    assert [event["ts"] for seen in stub.seen[1:] for event in seen.events] == list(range(3001))


def test_one_that_is_gone_by_then_gets_a_result_for_each_event(stubs: Stubs) -> None:
    replies = {"results": [{"status": "retry", "reason": "overloaded"}]}, {"results": [{"status": "refused"}]}
    refused: list[object] = []
    stub = stubs(first(Reply(replies[0]), error(404, "unknown_tenant"), Reply(replies[1])))
    with patient(stub).sender(on_refused=lambda *each: refused.append(each)) as sender:
        sender.add("hot", link(1))
    assert len(refused) == 1


def test_a_tenant_that_waits_leaves_room_in_the_buffer(stubs: Stubs) -> None:
    has_room, well_is_saved = threading.Event(), threading.Event()

    def script(seen: Seen) -> Reply:
        return saved(seen) if has_room.is_set() or b"full" not in seen.body else handed_back(seen)

    with patient(stubs(script)).sender(
        on_refused=print, on_saved=lambda *_: well_is_saved.set(), buffer_bytes=20_000
    ) as sender:

        def add(tenant: str, count: int) -> threading.Thread:
            def run() -> None:
                for n in range(count):
                    sender.add(tenant, link(n))

            thread = threading.Thread(target=run, daemon=True)
            thread.start()
            return thread

        full = add("full", 100)
        full.join(0.5)
        add("well", 1)
        try:
            assert well_is_saved.wait(30)
        finally:
            has_room.set()
            full.join()


def test_a_session_has_seen_the_version_of_a_stamp_that_is_newer_than_its_link(stubs: Stubs) -> None:
    result = {"status": "applied", "position": 1, "profile_id": "p", "version": 7, "profile_of": "login:a"}
    client = patient(stubs(lambda _: Reply({"results": [result]})))

    client.tenant("sent").send([link(1)], profiles=True)
    with client.sender(on_refused=print, profiles=True) as sender:
        sender.add("streamed", link(1))

    assert (client.tenant("sent").position, client.tenant("streamed").position) == (7, 7)


def test_a_failed_lookup_is_repeated_and_the_first_status_is_kept(stubs: Stubs) -> None:
    seen_before: set[int] = set()
    done: list[Result] = []

    def result(event: dict[str, object], ts: int) -> object:
        is_first = ts not in seen_before
        seen_before.add(ts)
        profile = {"profile_id": None if ts == 3 else f"p{ts}", "profile_of": "login:a"}
        has_profile = event["op"] == "link" and not (is_first and ts % 7 == 0)
        return {"status": "applied" if is_first else "duplicate", "position": ts, **(profile if has_profile else {})}

    stub = stubs(lambda seen: Reply({"results": [result(event, event["ts"]) for event in seen.events]}))
    with patient(stub).sender(on_refused=print, on_saved=lambda *s: done.append(s[2]), profiles=True) as sender:
        for ts in range(1, 31):
            sender.add("shop", link(ts) if ts % 10 else Event.unlink("login:a", "cookie:c", id="u", ts=ts))

    assert {seen.query["profiles"] for seen in stub.seen} == {"true"}
    assert {each.status for each in done} == {"applied"}
    assert [each.profile_id for each in done] == [f"p{ts}" if ts % 10 and ts != 3 else None for ts in range(1, 31)]
