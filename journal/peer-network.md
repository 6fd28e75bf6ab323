# The peer network and the protocol thread

**Problem.** The main figure is events per CPU-second, and waking a thread costs more than handling a small message.

**Measurement.** Two nodes in one JVM on loopback, on a shared 32-core machine; one sends, the other answers with 8
bytes. The figures are the CPU time of both protocol threads together, from one run after a warm-up.

| | plain | TLS, BoringSSL | TLS, the JDK's |
|---|---|---|---|
| 64 KiB messages, 16 in flight | 0.99 s/GB | 1.05 s/GB | 2.55 s/GB |
| 100-byte messages, one at a time | 66 µs each | 97 µs | 126 µs |
| 100-byte messages, 64 in flight | 1.5 µs each | 2.3 µs | 2.5 µs |

**Choices.**

- A message costs 45 times less when it shares a write, so `send` only queues, and each peer is flushed once at the end
  of a turn of the loop. The peer sockets belong to the protocol thread, so nothing is handed over.
- BoringSSL makes bulk TLS nearly free, which is why TLS could be made compulsory beyond loopback.
- Tasks have their own queue and run in turns of a millisecond. Netty's source showed that it runs a chain of tasks for
  up to a second before it looks at the sockets again, which is as long as an election timeout.
- A connection carries both directions. A sender that hears nothing for four seconds drops it, because TCP alone backs
  off for minutes after a cut has healed. A receiver with nothing to say sends a five-byte receipt.
- An idle connection is closed by asking the other side to close it. A plain close would look like a dead node, and
  could lose a message already on its way.

io_uring and a separate network thread were not tried.
