# The Python client

## The problem

Retrying is easy to get wrong. A copy of an unlink can lie in a paused node's socket and act after a later call, and
an answer for many tenants can save half of one tenant's events. The Java client handles this in 4,800 lines. The
Python client needed the same rules in much less.

## The design

One mechanism serves `send` and the sender. A `Backlog` holds a tenant's events until they have results, and has a
limit on how many go at once. A quota, a 413 and `request_too_large` all halve that limit, and a `retry` leaves the
unsaved rest at the front. `send` drains backlogs on its caller's thread, and a sender on four of its own.

| Unlike the Java client | Why |
|---|---|
| A sender has listeners, and `on_refused` is required | A future that nobody reads drops a refusal silently |
| A tenant that fails for good keeps its events in the buffer, until `resume` or `withdraw` | The program need not keep a copy. If such tenants hold half of a full buffer, `add` raises, since it could wait for ever |
| `Tenant.unlink` and `Tenant.erase` raise on a refusal | An unread result would leave somebody unerased |
| Connections belong to a process, and a sender refuses to work after a fork | Servers that fork their workers are common, and two workers on one socket would read each other's profiles |
| Lookups are not hedged or shared. A silent node is left after 0.5 s, or half of the deadline | Both need a hand-over between threads for every lookup. This was not measured |
| A late tenant is retried with a whole batch, on at most two of the threads | It is simpler than probing with one event, and healthy tenants still have two threads |

## Speed

`python-client/benchmark.py` ran three times for each column, in turns, on Python 3.11 against three nodes on the
same busy machine. The figures are the client's CPU time in µs for each event or lookup, as the median and the range.
They include making the events.

| | urllib3 | `http.client` | And events and results that the collector skips |
|---|---|---|---|
| `send` of 1 | 1,522 (1,383 to 1,676) | 917 (900 to 945) | 892 (885 to 927) |
| `send` of 10,000 | 4.1 (4.0 to 4.2) | 3.7 (3.5 to 3.9) | 2.8 (2.8 to 3.0) |
| Sender, 1 tenant | 6.5 (6.5 to 6.6) | 6.2 (5.9 to 6.2) | 4.7 (4.5 to 4.7) |
| Sender, 200 tenants | 8.9 (8.8 to 9.0) | 8.6 (8.2 to 9.1) | 7.8 (7.5 to 7.9) |
| `resolve` | 774 (577 to 820) | 193 (192 to 417) | 491 (235 to 507) |
| `resolve` with `at_least` | 275 (246 to 323) | 118 (105 to 123) | 168 (131 to 170) |
| `resolve_many` of 1,000 | 1.5 (1.5 to 1.5) | 1.0 (0.9 to 1.2) | 1.1 (1.0 to 1.4) |

The worst gap was the single lookup. The first guess, that urllib3 is a thin layer, was wrong: in a loop of their
own a bare socket took 65 µs, `http.client` 113 and urllib3 398. The client used none of urllib3's retries or
redirects, so a list of idle connections replaced it. The first transport is in `experiments/python-urllib3`.

The last column's run also hid profiles from the collector. That gained nothing and was left out, so lookups run the
middle column's code. Single calls vary by a factor of two or more with the machine's load, which is the likely
cause of the difference between those columns. Much of what remains is `http.client` parsing headers as an email's.

A sender reached 90,000 to 115,000 events a second for one tenant, and 71,000 to 84,000 for 200, on about half to two
thirds of a core.

## A wrong test

The fault test holds the first copy of each event in the log against the order of sending. It failed in about one run
of five: when a saved batch was sent again, the log showed the repeats with `#erased:…` in place of the login that the
first copy had erased, and the test took them for new events. It now skips those entries. Its workload and faults are
the same, and every event must still be in the log, unconcealed and in order.
