# The compiler's share

## Problem

A node's first million steady events cost over twice as much as its fifth, and half of that is the JIT compiler. Its own log
showed about 7 s of optimising per node over five passes, in 2,100 methods, none over 160 ms. About half is code that runs once a
request or a message: Netty, Raft, calls and futures. That code reaches the compiler's threshold only after thousands of
requests, so the compiler was still a sixth of the fourth pass.

## Tried

A pass is a million identifiers loaded and then a million steady events, timed. The machine was shared. Most variants ran
at the same time as their control, and differences under 5% mean nothing.

| Option | First pass | Fourth or fifth | Kept |
|---|---|---|---|
| `FreqInlineSize` 80, `InlineSmallCode` 650, no bimorphic inlining | 89k events per CPU-second against 74k | The same | Yes, with 600. In a 20 s run at full speed, 299k against 301k |
| `FreqInlineSize` 55 and `InlineSmallCode` 550, against 80 and 1000 | 19% better | 5% worse | No |
| `Tier4InvocationThreshold` 2,000 for 5,000 | The same | 2 to 9% better; the second pass 8% | Yes |
| All thresholds lower still | The same, but the load before it is 6% worse, and on two shared cores the pass is 8% worse | The same as 2,000 | No, though it was in for a while |
| Thresholds of 15,000 and 30,000 | Up to 13% better | 8 to 27% worse | No |
| Never optimise Netty, Raft and calls | Up to 10% better | 10 to 20% worse | No |
| No inlining into them, or of futures and maps | The same | The same | No |
| `MaxInlineLevel` 5 without on-stack replacement | The same | 9% worse, and checkpoints twice as slow | No |
| No uncommon traps; fewer loop passes; no escape analysis | No better | No better | No |
| Four compiler threads (quiet) | 57k against 58k | The same | No |
| The JDK's AOT cache, with profiles from a run of the same traffic | 89k against 64k | Second pass no better | No |

The AOT cache is the one large gain left, and this figure flatters it. It needs a cluster under load in every build, which adds
tens of seconds to the first `./idgraph` command, and it would bring a cold node only to about Valkey's level.

Warming a node up on made-up traffic at its start was not tried. It would move the cost, not remove it.

## Outcome

On a quiet machine the first pass went from 46,000–49,000 events per CPU-second in 0.1.0 to 64,000–67,000, which is 0.7 to 0.8
times Valkey. The second pass does 111,000 to 116,000.

## Wrong guesses

- That a few large methods, compiled again and again, were the cost. It is many small ones.
- That code which runs once a request could stay unoptimised. Compiling it pays back within about two passes.
