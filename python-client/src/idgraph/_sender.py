"""Buffers a stream of events, and saves it in the background."""

import atexit
import logging
import os
from collections.abc import Callable
from dataclasses import replace
from threading import Condition, Lock, Thread, current_thread
from time import monotonic
from typing import Self

from ._answers import Result
from ._backlog import Backlog, error_of, fields_of
from ._batch import Part, next_batch
from ._errors import NO_ANSWER, IdgraphError
from ._event import Event
from ._writer import Way, Writer

Listener = Callable[[str, Event, Result], object]
WaitListener = Callable[[str, IdgraphError], object]

THREADS = 4
THREADS_FOR_TROUBLE = 2
# What an event costs in memory besides its text, which is held twice.
EVENT_OVERHEAD_BYTES = 300
# Fewer requests are larger, and cost less for each event.
GATHER_SECONDS = 0.01
# A batch is taken whole, and one far above a quota would be followed by a long wait. So batches grow from here.
FIRST_LIMIT = 256
WARNING_SECONDS = 5


class Sender:
    """Saves each tenant's events in the order they were added, also through retries. Thread-safe.

    Overload is waited out for as long as it lasts. If a tenant's events fail for good, it stops: they stay in the
    buffer, and `add`, `flush` and `close` raise, until you call `resume` or `withdraw`. Other tenants go on.
    """

    def __init__(
        self,
        writer: Writer,
        on_refused: Listener,
        on_saved: Listener | None,
        on_wait: WaitListener | None,
        buffer_bytes: int,
        profiles: bool,
    ) -> None:
        self._writer = writer
        self._way = Way(profiles=profiles, is_stream=True)
        self._on_refused = on_refused
        self._on_saved = on_saved
        self._on_wait = on_wait or self._warn
        self._next_warning = 0.0
        self._bytes_max = buffer_bytes
        self._bytes = 0
        self._stopped_bytes = 0
        self._lock = Lock()
        self._work = Condition(self._lock)
        self._progress = Condition(self._lock)
        self._backlogs: dict[str, Backlog] = {}
        self._first_limit = FIRST_LIMIT
        self._next_start = 0.0
        self._listener_error: BaseException | None = None
        self._closed = False
        self._pid = os.getpid()
        self._threads = [
            Thread(target=self._run, args=(n < THREADS_FOR_TROUBLE,), name="idgraph-sender", daemon=True)
            for n in range(THREADS)
        ]
        for thread in self._threads:
            thread.start()
        atexit.register(self.close)

    def add(self, tenant: str, event: Event) -> None:
        """Queues the event, or else raises. It blocks while the tenant holds as much of the buffer as is still free."""
        fields = fields_of(event)
        cost = _cost(1, len(fields))
        self._check_process()
        with self._lock:
            while True:
                backlog = self._backlogs.get(tenant)
                if self._closed:
                    raise RuntimeError("the sender is closed")
                if backlog and backlog.failure:
                    raise replace(backlog.failure)
                if self._bytes + cost + (backlog.held_bytes if backlog else 0) <= self._bytes_max or not self._bytes:
                    break
                # Stopped tenants free no room, so the others would crawl or wait for ever.
                if self._stopped_bytes and self._stopped_bytes + cost > self._bytes_max // 2:
                    raise IdgraphError(NO_ANSWER, "buffer_full", "stopped tenants fill the buffer; flush() names them")
                self._await_progress()
            if backlog is None:
                backlog = self._backlogs[tenant] = Backlog(tenant, self._first_limit)
                self._work.notify()
            backlog.events.append((event, fields))
            backlog.held_bytes += cost
            self._bytes += cost

    def flush(self) -> None:
        """Waits for the results of all events added so far. Raises `SendError` if a tenant has stopped."""
        self._check_process()
        with self._lock:
            ends = {each: each.settled + len(each.events) for each in self._backlogs.values()}
            while any(each.settled < end and not each.failure for each, end in ends.items()):
                self._await_progress()
            from_listener, self._listener_error = self._listener_error, None
            if error := error_of(list(ends)):
                raise error from from_listener
            if from_listener:
                raise from_listener

    def resume(self, tenant: str) -> None:
        """Sends a stopped tenant's events again."""
        with self._lock:
            backlog = self._unstop(tenant)
            backlog.failure, backlog.give_up_at, backlog.is_troubled = None, None, False
            self._work.notify()

    def withdraw(self, tenant: str) -> list[Event]:
        """Takes a stopped tenant's events out of the buffer, and lets it have new ones."""
        with self._lock:
            backlog = self._unstop(tenant)
            del self._backlogs[tenant]
            self._bytes -= backlog.held_bytes
            self._progress.notify_all()
            return [event for event, _ in backlog.events]

    def close(self) -> None:
        """Takes no more events, and flushes. It is called at the interpreter's exit at the latest."""
        atexit.unregister(self.close)
        if os.getpid() == self._pid:
            with self._lock:
                self._closed = True
                self._work.notify_all()
            self.flush()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _check_process(self) -> None:
        if os.getpid() != self._pid:
            raise RuntimeError("a sender's threads do not survive a fork; open one in each process")

    def _await_progress(self) -> None:
        if current_thread() in self._threads:
            raise RuntimeError("a listener must not wait for its own sender")
        self._progress.wait()

    def _unstop(self, tenant: str) -> Backlog:
        backlog = self._backlogs.get(tenant)
        if self._closed:
            raise RuntimeError("the sender is closed")
        if not backlog or not backlog.failure:
            raise ValueError(f"{tenant} has not stopped")
        self._stopped_bytes -= backlog.held_bytes
        return backlog

    def _run(self, takes_trouble: bool) -> None:
        while parts := self._take(takes_trouble):
            try:
                self._writer.post(parts, self._way)
            except Exception as cause:
                # Otherwise a flush would wait for ever.
                for part in parts:
                    part.failure = IdgraphError(NO_ANSWER, "internal", repr(cause))
            for part in parts:
                self._report(part)
            with self._lock:
                for part in parts:
                    self._settle(part)
                self._progress.notify_all()
                self._work.notify_all()

    def _take(self, takes_trouble: bool) -> list[Part]:
        """Waits for the next batch. It is empty once the sender is closed and has nothing more to send."""
        with self._lock:
            while not self._closed or any(not each.failure for each in self._backlogs.values()):
                ready = [
                    each
                    for each in self._backlogs.values()
                    if not each.in_flight
                    and not each.failure
                    and (takes_trouble or not (each.is_troubled or each.is_too_busy))
                ]
                if not ready:
                    self._work.wait()
                    continue
                now = monotonic()
                start = max(self._next_start, min(each.not_before for each in ready))
                if start > now:
                    self._work.wait(start - now)
                    continue
                parts = next_batch((each for each in ready if each.not_before <= now), self._writer.routes())
                for part in parts:
                    part.backlog.in_flight = True
                self._next_start = now + GATHER_SECONDS
                self._work.notify_all()
                return parts
            return []

    def _report(self, part: Part) -> None:
        for (event, _), result in zip(part.events, part.results, strict=False):
            if listener := self._on_saved if result.saved else self._on_refused:
                try:
                    listener(part.backlog.tenant, event, result)
                except BaseException as error:
                    with self._lock:
                        self._listener_error = self._listener_error or error
        if part.waits_for:
            try:
                self._on_wait(part.backlog.tenant, part.waits_for)
            except BaseException:
                part.failure = part.backlog.attempts.outcome(part.waits_for)
                self._writer.wait_out(part.backlog)

    def _warn(self, tenant: str, error: IdgraphError) -> None:
        if monotonic() >= self._next_warning:
            self._next_warning = monotonic() + WARNING_SECONDS
            logging.getLogger("idgraph").warning("the events of %s are waiting: %s", tenant, error)

    def _settle(self, part: Part) -> None:
        backlog, count = part.backlog, len(part.results)
        backlog.release(count)
        backlog.in_flight = False
        freed = _cost_of(part.events[:count])
        backlog.held_bytes -= freed
        self._bytes -= freed
        self._first_limit = max(self._first_limit, 2 * count)
        if part.failure:
            backlog.failure = part.failure
            self._stopped_bytes += backlog.held_bytes
        # It goes to the back, so that tenants take turns.
        del self._backlogs[backlog.tenant]
        if backlog.events:
            self._backlogs[backlog.tenant] = backlog


def _cost(count: int, text_bytes: int) -> int:
    return count * EVENT_OVERHEAD_BYTES + 2 * text_bytes


def _cost_of(events: list[tuple[Event, bytes]]) -> int:
    return _cost(len(events), sum([len(fields) for _, fields in events]))
