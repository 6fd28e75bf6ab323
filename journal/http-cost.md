# The HTTP layer's cost for one small request

## The problem

A single lookup should cost at most 1.5 times a Valkey `GET` over 64 connections. Once the lookup itself was answered in
place it was 8% of its request, and the request still cost 2.8 times a `GET`.

The roofline is the two system calls. Valkey spends 10 of its 12 µs in `read`, `write` and `epoll_wait`, and we cannot spend
less. That leaves about 8 µs for everything else.

## Method

One closed-loop C client with 64 connections, on loopback, against the first of three nodes that each see two cores. The
tenant has 100,000 identifiers, a fifth of the lookups are for unknown ones, and each has `at_least` and four headers. The figure is
that node's user and system time for each lookup. The machine had 32 cores and a load of 35 to 50, which makes every figure
up to twice what it is when quiet. So the versions ran side by side and were timed in turn.

## Each change

Medians of three runs of 3 s:

| Version | µs a lookup | The same at 4,000 a second (one run) |
|---|---|---|
| Netty's codec, and connections leave the loop at 16 requests in flight | 34.9 | 122 |
| Our own reader and writer; no futures chained for what is already done | 28.9 | 69 |
| The same, never on the loop | 27.5 | 124 |
| The same, always on the loop | 22.7 | 71 |
| Valkey | 12.1 | 34 |

At 4,000 a second the first row had left the loop and the second had not, so that column compares threads, not codecs.

Medians of twelve runs of 1 s, later:

| Version | µs a lookup (range) | User | System |
|---|---|---|---|
| Before | 33.8 (28.4–54.8) | 18.7 | 15.8 |
| Own reader, always on the loop | 20.5 (16.8–23.1) | 8.0 | 11.9 |
| Routing without `split`, no regular expression, the key recognised by its header | 20.3 (17.4–24.0) | 8.4 | 12.4 |
| Answers flushed together, after the thread's reads | 18.8 (14.9–22.3) | 8.3 | 10.4 |
| Valkey | 12.2 (10.8–13.4) | 2.3 | 10.0 |

So a lookup is 1.54 times a `GET`. At a steady 20,000 a second it was 25.0 against 17.0 µs, or 1.47 times.

- **The reader** earns 17%. Replacing a well-kept decoder is a risk, so ours takes only the strict grammar, and
  `RequestReadingTest` holds it against Netty's on 20,000 damaged streams. A fast path in front of Netty's decoder was the other
  choice. It would have put two parsers on one connection, which is how requests get smuggled.
- **Staying on the loop** earns 18% at saturation and 43% at a moderate rate, where each request would wake two threads. The old
  guard sent connections away at 16 requests in flight or 85% of a core, which field traffic always has. It is gone, and
  [the fair queue](shares.md#threads) guards the loop. Moving connections stays, since handshakes, gzip and large bodies must not run there.
- **The trimmed routing** was a wrong guess. Its share of the profile fell from 7.5% to 5.3%, but no gain shows through the noise. It stays
  because it allocates less, and the collector's pauses set the lookups' p99.
- **Flushing together** earns 7%, all of it system time: the client is woken once for many answers. It is under our 10% bar, but is fifteen lines and
  the last step to the goal.

With one event a request, at 3,000 a second, the three nodes' system time was 81–95 µs an event on the loop and 102–117 off it. Their
user time was still mostly the compiler's, so no total is given. At saturation the rates were alike: 22,400–23,500 a second on the loop, and
20,000–24,400 off it.

## What is left

Of a lookup's CPU, 48% is `send`, 9% `recv`, 12% the lookup with its normalising and JSON, 5% reading the head, and 5% routing
and checks. Fewer system calls need `io_uring`, or lookups that share a request.

## A trap

Netty 4.2.21 takes a socket out of epoll when it has no interest left, as after a half-close, and fails to put it back. A long
answer to such a client then broke off. The connection registers itself afresh before each write there. That was not enough: the test
failed again once, at 30 of 32 MiB, because Netty also drops its interest between bursts of one write. The bytecode of 4.2.21 confirms both:
`submit` deletes the socket from epoll but leaves its state at `Added`, so the next call modifies what is not there, and `doWrite` clears `EPOLLOUT` after each burst. A write now goes on until the socket is full.
