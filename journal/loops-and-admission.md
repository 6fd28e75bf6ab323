# One loop for a node, and whom to charge first

Two choices that had to come before routes were published and before `POST /v1/events` existed.

## Loops

**Problem.** Lookups have 10 ms, and share a thread with writes. A large machine also has more cores than one loop can use.

| Option | Why or why not |
|---|---|
| A loop for lookups that reads while another writes, as the floor has | Every table would need to be safe to read while it is resized, and the simulator could no longer replay a node |
| A loop for each core, sharing the node's log, note and memory | All three would become shared between threads, for machines that the product is not aimed at |
| **One loop, and routes that name endpoints** | Chosen. A large machine can later offer several loops as several endpoints, each with its own log, without a change to clients |

On two cores the second was not the limit. At 270,000 events and 36,000 lookups a second on 18 machines the loops used 0.35 to
0.52 of a core, and the machines' own networking took about as much again. Bodies over 256 KiB are parsed on another thread, and the
loop's work comes in turns of about a millisecond. What lookups feel most is the collector, which would stop a second loop too.

Several loops in one process [came later](large-machines.md).

## Admission

**Problem.** A node refused an overloaded tenant's body before parsing it. A mixed body names its tenants only inside.

The key is charged first: its bodies under way share one window of 16 MiB, and a full window is a 429 for the whole request,
unparsed. The tenant is charged at its home, as before, and its refusal comes back as `retry` on its own events. So a flooding
tenant in a shared collector costs the gateway its parsing, about 2 µs an event, and costs its neighbours nothing else. We chose
that over refusing by a sample of the body's tenants, which would have refused the neighbours too.

## The layout

Calls and the control group became modules, `rpc` and `control`, because the control group needs calls and nothing else of the
cluster. Inside `cluster` the packages are the stages of a write, each using only later ones: `gateway`, `home`, `epoch`, `slice`,
`admission`, `shard`, `state`. Most cycles came from two habits: a package's assembling class lay beside the types that
its parts share, and a constant lived in that class. A test now fails on any cycle; it caught a new one within the hour.
