# An admin's hang-up could go unseen

- **Found by** a model that read Netty 4.2's source.
- **Problem:** before an admin's change begins, the node looks at the socket once more, since a client that has hung up may have made a later change. It waited for a timer of 1 ms, and assumed that a poll comes first. But `SingleThreadIoEventLoop.run` runs the timers that are due straight after the pass over the sockets, so after a pass of over 1 ms there was no poll. Epoll usually hid that, by reporting the hang-up together with the request.
- **Fix:** a task at the end of the iteration queues the check. Netty has then left its task queue, and polls before it returns to it. `executeAfterEventLoopIteration` alone would not do, since those tasks also run before the poll. Such calls never run on the lookup thread, which may skip polls.
- **Test:** `HttpConnectionTest.aHangUpIsSeenHoweverLongThePassThatReadItsRequestTakes`.
