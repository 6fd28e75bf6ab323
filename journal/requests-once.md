# One request, once in the log

**Problem.** A node waits out an election inside the request, so it must send a write again without knowing whether the
first copy was saved. Release 0.1.0 let both copies in, since a redelivery changes no profile. But the client got the
second copy's results: `duplicate` for an unlink that it had sent once, and no `still_connected`. A late copy of a `PUT`
could undo a later one.

The history checker allowed this. Once it counted how often each event was sent, 21 of the first 31 simulator seeds
failed, and 9 of the 11 cases in the new `RetriedRequestTest`.

## Options

Only the last was built.

| Option | Why or why not |
|---|---|
| Answer 503 whenever a copy is in doubt | Every write in flight at a leader's death would fail |
| The leader remembers requests | It is the leader that dies |
| Every replica remembers IDs for some seconds | Needs a clock in replicated state, and a paused node can deliver a copy after any time |
| The same, with a recent position in each request to show its age | An idle gateway has no recent position. It needs an extra round trip, or fails in an election |
| Each gateway numbers its requests and names the oldest that it still waits for | No clock, and only open requests take room. This is the client session of the Raft dissertation, with the gateway as the client |

## Details that mattered

- **A receipt counts events.** A spread tenant cuts a large request over several epochs, so a leader can die in the middle
  of one. The next leader orders only the rest.
- **Replicas enforce it, not the leader.** A new leader may not yet have run the first copy, and two copies may sit in its
  queue. A check at the start of each command covers both, and needs no knowledge of queues or epochs. The price is that
  one late copy voids its whole epoch, whose other requests are sent again. With that check removed, seed 9 fails.
- **Results are kept apart from receipts.** A gateway's last requests stay open until it writes again, and their results
  can be megabytes. They go in two buffers for the whole node, so memory is bounded however many tenants fall idle.
- **Starts are counted for each node.** With one limit for all, each restart would leave a record in every tenant until
  thousands more had come.
- **A receipt does not protect a `PUT`.** If no copy arrives before the gateway gives up, there is no receipt, and the first
  to arrive may follow the client's next `PUT`. So a `PUT` also names the position that it saw. That costs it a read, and
  of racing `PUT`s one wins each round.
- **Shards are asked for after the policy is saved.** They were asked for first, so a `PUT` refused with 409 still spread the
  tenant, for good. Now the home asks too, in case the gateway dies between the two steps.

## Cost

A request takes 27 more bytes of log. Encoding, checking and filing its receipt takes 240 to 400 ns on a replica, whether
it has 1 event or 500. That is from a warm loop over those calls alone, on a busy machine.

The worry was more 503s, from results that a replica no longer has. In 500 simulator seeds there was none of those:

| | Writes | 503 | 429 |
|---|---|---|---|
| Before | 141,908 | 13,164 | 7,075 |
| After | 142,383 | 12,545 | 6,470 |

## Not done: the same for reads

Versions read with `at_least` go backwards unless the client passes its highest position. A gateway could raise each
`at_least` to the highest position that it has answered, which would cover a client that keeps to one node. But that
position may be known only to a leader that has just died, or to a slice without a leader. Every such read on the node
would then wait for the election, which is what `at_least` exists to avoid. We did not build or time it.
