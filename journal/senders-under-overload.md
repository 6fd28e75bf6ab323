# The real senders under overload

## The problem

A study of floods found that the nodes alone cannot keep their throughput. A sender that gives up saves only a sample of each
visit, so more of what is saved is new, and dearer. Single lookups go first and take the CPU. Its driver imitated better senders. One run
at 1.12 million events a second, in thousands saved:

| | Single lookups | Joined lookups |
|---|---|---|
| The sender gives up | 173 | 404 |
| The source blocks | 211 | 452 |

The real writers counted a 429 against their time for retries, and then failed the tenant. They sent a refused tenant again in
shared requests. Python opened a connection for each thread's lookup, and Java two for each slow tenant.

## What they do now

`import` and the Kafka source use the Java writers, and needed no change.

- **`overloaded` spends no retries in a stream.** The writer waits, and tells its listener. A direct call keeps its deadline, and
  `over_quota` its budget. So does a tenant whose nodes are full, [since a review](review-0.6.0-overload.md).
- **The eight largest tenants that an answer hands back go on their own paths,** one request at a time, until a request has taken
  all that they had. More than eight point to a late shard, where a request for each tenant would add work, so the rest share one.
  A request that is refused whole goes again as it was.
- **A tenant may hold only as much of a shared buffer as is still free.** One that waits for ever would otherwise block all others.
- **A cluster that is slow for all is given time.** A shared request asks for an answer within a second, so that one late tenant does
  not hold up the rest. The first floods showed what that does when all are late: every event came back `unavailable`, was saved all the
  same, and was sent again. After a request that took over half a second with no late tenant, writers now wait the full 7 seconds, for the next 10.
- **Lookups are joined, on a fixed number of connections.** Each node has two requests in flight for each lane. In Java, slow tenants
  share a lane for each shard. Python now joins too, with no thread of its own: whichever caller finds room sends all that wait. A
  lone lookup is still a `GET`, and a slow tenant gets two connections of its own.

Pipelining was not built. Answers come in order, so one lookup that waits holds up all behind it, and nodes of 0.5.1 serve them one by one.

| Java, 8,000 lookups a second on three nodes | The nodes' HTTP and lookup threads, µs for each | p50, ms |
|---|---|---|
| **Requests 1 ms apart** | 19.7, 19.0 | 2.1, 1.3 |
| 3 ms apart | 10.8, 10.8 | 3.4, 2.8 |

The longer spacing lost. A program with a few threads that each wait for their answer would get as little as a third of its
lookups done, and a queue cannot tell such callers from independent ones. At 1,500 a second, where nothing is joined, a `POST` of one cost 70 µs and a `GET` 58 to 63.

| Python, three runs | Client's CPU for each lookup, µs | Lookups a second |
|---|---|---|
| 32 threads, before | 312, 322, 264 | 3,400, 3,300, 4,300 |
| 32 threads, joined | 183, 186, 184 | 5,800, 5,800, 5,900 |
| One thread, before | 172, 162, 158 | 4,600, 5,500, 5,600 |
| One thread, now | 180, 187, 199 | 4,900, 4,700, 4,300 |

A shared answer lists its invalid values, and Python asks for those again alone, to raise the node's own error.

## Floods

The drivers are in `experiments/sender-flood`. A source is a log that grows at a set rate, and its *backlog* is what is due and has
not yet been taken by `add`. Waits count from when an event was due. Seven events in eight are repeats of the tenant's last link, so
the rates say nothing of field traffic. The machine was shared and overloaded, and its speed varied by half.

Three nodes shared two cores. The Java driver had 16 writers with 50 tenants each, and made 2,000 lookups a second. These runs
were made before the longer wait above, and the drivers allowed only 5 seconds for retries.

| 500,000 events a second for 10 s | Saved a second in the flood | Largest backlog | Given up, of 5.4 million |
|---|---|---|---|
| Nodes still compiling, former writer | 38,000 to 112,000 | 3.0 million | **3.4 million** |
| The same, new writer, on another cluster | 45,000 to 168,000 | 3.6 million | 0 |
| Warm nodes, former writer, two runs | 266,000 to 551,000 | 589,000; 26,000 | 0 |
| Warm nodes, new writer, two runs | 311,000 to 513,000 | 303,000; 2,000 | 0 |

No event was out of order. The first guess was that the new writer's slow run came from its own paths. It came from the nodes: a
flood starves their compiler, and they stayed slow for a minute, until ten quiet seconds let it catch up. While they were that
slow, warm-up runs of the new writer gave up too, on `unavailable`. Five seconds do not cover one attempt that times out.

One tenant that sent 500,000 a second through a writer shared with 50 others saved 93,000 to 138,000, and its backlog grew to 4.6 million. Its
800 neighbours saved all of their 40,000 a second, with a p99 of 114 to 202 ms, and lookups had one of 3 to 5 ms. It was never refused, since a
writer has only one request of a tenant in flight.

Each other sender ran beside the Java flood:

| Sender | Its own backlog | Result |
|---|---|---|
| Kafka source, 3 million records of 200 tenants | Its lag fell from 2.6 million to 0 in 20 s, with at most 54 MB in memory | All saved after 37 s. It printed `retrying` |
| Python sender, 40,000 a second for 15 s | It grew to 347,000, as the rate fell to 4,600 | All 600,000 saved in order after 22 s, with 25 waits |
| `import`, 400,000 rows of 200 tenants, nodes on one core | The rest of the file | It printed `retrying: … overloaded`, and saved all in about 14 s |

With the nodes on one core and only 5 seconds for retries, the Java and Python drivers gave up on timeouts once all senders ran at
once. With the default minute, no run gave up.

That cluster also took 400,000 a second for 7 s from three writers in turn, twice. These are thousands saved a second:

| New writer | The same without own paths | Former writer |
|---|---|---|
| 195, 254 | 138, 60 | 184, 213 |

The noise is larger than most of these differences. They show only that own paths did no visible harm.

## What is left

- Each writer has up to four shared requests in flight for each group, and nothing tells it to have fewer.
- Lookups at a few thousand a second for each client are hardly joined, and then cost the node as much as single ones.
- No flood had TLS, a slow node or separate machines.
