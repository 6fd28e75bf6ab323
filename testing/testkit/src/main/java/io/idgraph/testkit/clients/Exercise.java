package io.idgraph.testkit.clients;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Checker;
import io.idgraph.testkit.history.History;
import io.idgraph.testkit.history.Verdict;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * One tenant's clients at work. Writers roam over all nodes and give up on a silent one quickly, so
 * a paused or cut-off node keeps getting new requests. Each of the first nodes also has a reader of its
 * own that asks only {@code at_least} what it has seen there, which is how a stale replica would show.
 */
public final class Exercise {
    private static final Duration ROAMING_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(50);
    private static final Duration READER_PAUSE = Duration.ofMillis(20);
    private static final Duration FEED_PAUSE = Duration.ofMillis(100);
    private static final Duration STALL_LIMIT = Duration.ofSeconds(90);
    private static final int WATCHED_NODES_MAX = 5;
    private static final int FEED_PAGE_WORTH_HURRYING = 500;
    private static final int LOG_LAG_MAX = 100_000;
    private static final int EVENTS_MIN = 500;
    private static final int READS_MIN = 50;

    /**
     * Who writes to each tenant.
     *
     * @param collectors further writers, whose requests are for many tenants
     * @param rest after a round of one write and two reads
     */
    public record Crowd(int writers, int collectors, Duration rest) {
        public Crowd(int writersOfEachKind, Duration rest) {
            this(writersOfEachKind, writersOfEachKind, rest);
        }
    }

    private final Api api;
    private final Subject subject;
    private final History history = new History();
    private final Feeds feeds;
    private final Workers writers = new Workers();
    private final Workers watchers = new Workers();
    private final AtomicLong acknowledged = new AtomicLong();
    private volatile long lastAcknowledgedNanos = System.nanoTime();
    private volatile boolean stopped;

    private Exercise(Api api, Subject subject) {
        this.api = api;
        this.subject = subject;
        this.feeds = new Feeds(subject.tenant(), history);
    }

    /** Creates the tenant and starts its clients. */
    public static Exercise start(Api api, Subject subject, Crowd crowd) throws IOException {
        if (api.insist(Request.tenant(subject.tenant())).status() == Response.OK) {
            throw new IOException("the check needs a new tenant, and " + subject.tenant() + " exists");
        }
        api.require(
                Request.putTenant(subject.tenant(), subject.script().policies().getFirst(), subject.partitions()));
        var exercise = new Exercise(api, subject);
        exercise.startClients(crowd);
        return exercise;
    }

    public Subject subject() {
        return subject;
    }

    public History history() {
        return history;
    }

    public long acknowledgedEvents() {
        return acknowledged.get();
    }

    /** Whether a client met an answer that ends the run. {@link #finish} will throw it. */
    public boolean hasFailed() {
        return writers.hasFailed() || watchers.hasFailed();
    }

    public void stop() {
        stopped = true;
    }

    /** Waits for the writers, reads the final state and the rest of the log, and judges the history. */
    public Verdict finish() throws IOException {
        try {
            writers.join();
        } finally {
            stop();
        }
        watchers.join();
        var client = new RecordingClient(api, subject.tenant(), history, -1, Api.ANSWER_TIME);
        lastAcknowledgedNanos = System.nanoTime();
        while (client.export(api.anyNode()).isEmpty()
                || client.counts(api.anyNode()).isEmpty()) {
            backOff();
        }
        for (URI node : watchedNodes()) {
            client.counts(node);
        }
        int read;
        do {
            read = feeds.advance(api::require);
        } while (read > 0);
        return Checker.check(history, Math.min(EVENTS_MIN, subject.events()), READS_MIN);
    }

    private void startClients(Crowd crowd) {
        int number = 0;
        while (number < crowd.writers() + crowd.collectors()) {
            boolean isCollector = number >= crowd.writers();
            RandomClient client = client(number++);
            writers.start(() -> roam(client, isCollector, crowd.rest()));
        }
        for (URI node : watchedNodes()) {
            RandomClient client = client(number++);
            watchers.start(() -> watch(client, node));
        }
        watchers.start(this::followFeeds);
    }

    private RandomClient client(int number) {
        return new RandomClient(
                new RecordingClient(api, subject.tenant(), history, number, ROAMING_TIMEOUT), subject, number);
    }

    private List<URI> watchedNodes() {
        return api.nodes().stream().limit(WATCHED_NODES_MAX).toList();
    }

    private boolean isRunning() {
        return !stopped && !hasFailed();
    }

    private void roam(RandomClient client, boolean isCollector, Duration rest) throws IOException {
        while (isRunning() && acknowledged.get() < subject.events()) {
            int events =
                    acknowledged.get() - history.logEnd() < LOG_LAG_MAX ? client.write(api.anyNode(), isCollector) : 0;
            if (events == 0) {
                backOff();
            } else {
                acknowledged.addAndGet(events);
                lastAcknowledgedNanos = System.nanoTime();
            }
            client.read(api.anyNode());
            client.read(api.anyNode());
            LockSupport.parkNanos(rest.toNanos());
        }
    }

    private void watch(RandomClient client, URI node) throws IOException {
        while (isRunning() && api.nodes().contains(node)) {
            boolean answered = client.readFromAnyReplica(node);
            LockSupport.parkNanos((answered ? READER_PAUSE : PAUSE_AFTER_FAILURE).toNanos());
        }
    }

    private void followFeeds() throws IOException {
        while (isRunning()) {
            int read = feeds.advance(request -> api.send(api.anyNode(), request, ROAMING_TIMEOUT));
            if (read < FEED_PAGE_WORTH_HURRYING) {
                LockSupport.parkNanos(FEED_PAUSE.toNanos());
            }
        }
    }

    private void backOff() throws IOException {
        if (System.nanoTime() - lastAcknowledgedNanos > STALL_LIMIT.toNanos()) {
            throw new IOException(
                    subject.tenant() + " has been unavailable for " + STALL_LIMIT.toSeconds() + " seconds");
        }
        LockSupport.parkNanos(PAUSE_AFTER_FAILURE.toNanos());
    }
}
