package io.idgraph.server.http;

import java.util.function.LongSupplier;

/** Which of the node's loops serves a connection. Those that write are dealt out afresh, since a few may carry all the load. */
final class ConnectionLoop {
    private final HttpThreads threads;
    private final int number;
    private int index;
    private boolean isWriter;

    ConnectionLoop(HttpThreads threads) {
        this.threads = threads;
        number = threads.numberConnection();
        index = threads.loopForConnection(number);
    }

    int index() {
        return index;
    }

    /** Only one loop can keep a connection's writes in order, so it never changes again. */
    int settleForWrites() {
        if (!isWriter) {
            isWriter = true;
            index = threads.loopForWriter();
        }
        return index;
    }

    /** Any thread. */
    long nanoTime() {
        return threads.clock.nanoTime();
    }

    LongSupplier clock() {
        return threads.clock::nanoTime;
    }

    Standstills standstills() {
        return threads.standstills;
    }

    long longestStillMillis() {
        return threads.loopStillMillis();
    }

    HttpWorker forLookups() {
        return threads.forLookups(number);
    }

    HttpWorker choose(HttpWorker current, RequestHead head, Application.Work work) {
        return threads.choose(current, index, head, work);
    }
}
