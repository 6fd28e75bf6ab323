package io.idgraph.server.http;

import io.idgraph.platform.InternalErrors;
import java.util.concurrent.CompletableFuture;

/** A lookup that has been read, and keeps its place among its connection's answers. It belongs to that connection's thread. */
public final class WaitingLookup {
    final SingleLookups lookups;
    final SingleLookups.Waiter waiter;

    private final StraightPath path;
    private final HttpWorker worker;
    private final RequestHead headers;
    private final byte[] target;
    private final long readNanos;
    private boolean isDeclined;
    private boolean hasEnded;

    WaitingLookup(
            StraightPath path,
            HttpWorker worker,
            SingleLookups lookups,
            RequestHead headers,
            byte[] target,
            long readNanos) {
        this.path = path;
        this.worker = worker;
        this.lookups = lookups;
        this.headers = headers;
        this.target = target;
        this.readNanos = readNanos;
        worker.countOpenLookups(1);
        waiter = lookups.open(this);
    }

    public byte[] target() {
        return target;
    }

    /** On the {@linkplain Request#clock requests' clock}. */
    public long readNanos() {
        return readNanos;
    }

    /** A new one, as old as the lookup. */
    public Request request() {
        return path.requestOf(head(), readNanos);
    }

    /** Has its waiter called again. */
    public void wake() {
        if (!hasEnded) {
            path.wake(this);
        }
    }

    /** False while too many of the thread's lookups {@link #await} a loop. */
    public boolean mayAwait() {
        return worker.mayAwaitLoop();
    }

    /** Wakes it when that ends, unless that has ended already. */
    public void await(CompletableFuture<?> fromLoop) {
        if (!fromLoop.isDone()) {
            worker.countAwaitingLoop(1);
            InternalErrors.whenDone(fromLoop, (_, _) -> {
                worker.countAwaitingLoop(-1);
                wake();
            });
        }
    }

    /** Once it is the first in line, it goes to {@link Application#admit}. */
    public void decline() {
        isDeclined = true;
    }

    boolean isDeclined() {
        return isDeclined;
    }

    RequestHead head() {
        return headers.withTarget(target);
    }

    void end() {
        hasEnded = true;
        worker.countOpenLookups(-1);
    }
}
