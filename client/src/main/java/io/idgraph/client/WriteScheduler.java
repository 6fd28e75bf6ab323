package io.idgraph.client;

import io.idgraph.client.TenantBacklog.Pending;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Turns a writer's events into requests. A tenant is in at most one request at a time, so none of its events overtakes
 * an earlier one that must be sent again. What is added meanwhile waits for the next.
 */
final class WriteScheduler {
    private static final int REQUESTS_PER_LINE_MAX = 4;
    private static final int LONE_REQUESTS_MAX = 16;

    /** If more are handed back, it is their shard that is late, and a request for each would only add to its work. */
    private static final int GO_ALONE_AT_ONCE_MAX = 8;

    /** A request that takes longer no longer holds back the tenants that are not in it. */
    private static final Duration HEAD_START = Duration.ofMillis(50);

    /**
     * Tenants that may share a request.
     *
     * @param trouble those that have any travel apart, so that they can be waited for without holding up the others
     * @param lastDeletion see {@link Attempts#lastDeletion}. A request can name only one
     */
    record Group(
            int cell,
            TenantBacklog.Trouble trouble,
            @Nullable Long lastDeletion) {
        boolean goesAlone() {
            return trouble == TenantBacklog.Trouble.TOO_BUSY;
        }
    }

    /** The first events of one tenant's backlog, which then had so many. */
    record Part(TenantBacklog backlog, List<Pending> events, int backlogSize) {}

    private record Answered(Part part, List<Result> results) {
        boolean wasHandedBack() {
            return IdgraphException.OVERLOADED.equals(
                    results.get(results.size() - 1).reason());
        }
    }

    /** Where the events go. */
    interface Target {
        int cellOf(String tenant);

        /** Blocks until it has one result for each event, or has failed for good. */
        List<Result> send(Group group, String firstTenant, List<byte[]> events, Attempts attempts);

        void saved(String tenant, long position);

        /** When no copy of these that got the result {@code retry} can undo a later decision any more. */
        default Deadline expiryOf(Collection<Pending> events) {
            return Deadline.in(Duration.ZERO);
        }
    }

    private static final class Line {
        final Deque<TenantBacklog> ready = new ArrayDeque<>();
        int inFlight;
        Deadline nextStart = Deadline.in(Duration.ZERO);
    }

    private static final Executor THREADS = Executors.newCachedThreadPool(Timers.daemons("idgraph-writer"));

    private final WriteBuffer buffer;
    private final Target target;
    private final RetryPolicy policy;
    private final @Nullable EventFormat withProfiles;
    private final Map<Group, Line> lines = new HashMap<>();

    /** A batch is taken whole, and one far above a quota would be followed by a long wait. So batches grow from here. */
    private int firstEventsMax = 256;

    /** @param withProfiles the format of the events, if the target asks for their profiles */
    WriteScheduler(WriteBuffer buffer, Target target, RetryPolicy policy, @Nullable EventFormat withProfiles) {
        this.withProfiles = withProfiles;
        this.buffer = buffer;
        this.target = target;
        this.policy = policy;
    }

    CompletableFuture<Result> add(String tenant, byte[] json) {
        return buffer.add(tenant, json, this::queue);
    }

    private void queue(TenantBacklog backlog) {
        Group group = new Group(
                target.cellOf(backlog.tenant),
                backlog.trouble(),
                backlog.attempts().lastDeletion());
        synchronized (buffer) {
            Line line = lines.computeIfAbsent(group, unused -> new Line());
            line.ready.add(backlog);
            startIfDue(group, line);
        }
    }

    /** Fewer requests are larger, and cost the cluster less for each event. */
    private void startIfDue(Group group, Line line) {
        synchronized (buffer) {
            boolean isDue = group.goesAlone()
                    ? line.inFlight < LONE_REQUESTS_MAX
                    : line.inFlight == 0 || (line.inFlight < REQUESTS_PER_LINE_MAX && line.nextStart.hasPassed());
            if (isDue && !line.ready.isEmpty()) {
                line.inFlight++;
                line.nextStart = Deadline.in(HEAD_START);
                Timers.at(line.nextStart, () -> startIfDue(group, line));
                THREADS.execute(() -> sendNext(group, line));
            }
        }
    }

    private void sendNext(Group group, Line line) {
        List<Part> parts = take(group, line);
        if (!parts.isEmpty()) {
            send(group, parts);
        }
        synchronized (buffer) {
            line.inFlight--;
            if (line.inFlight == 0 && line.ready.isEmpty()) {
                lines.remove(group);
            }
            startIfDue(group, line);
        }
    }

    private void send(Group group, List<Part> parts) {
        Attempts attempts = Attempts.shared(
                parts.stream().map(part -> part.backlog().attempts()).toList());
        List<Result> results;
        try {
            results = target.send(
                    group,
                    parts.get(0).backlog().tenant,
                    parts.stream()
                            .flatMap(part -> part.events().stream())
                            .map(Pending::json)
                            .toList(),
                    attempts);
        } catch (RuntimeException failure) {
            parts.forEach(part -> settle(part, failure, attempts));
            return;
        }
        List<Answered> handedBack = new ArrayList<>();
        int first = 0;
        for (Part part : parts) {
            List<Result> own = results.subList(first, first + part.events().size());
            Answered answered = new Answered(
                    part,
                    withProfiles == null
                            ? own
                            : part.backlog().awaitedProfiles.review(part.events(), own, withProfiles));
            first += part.events().size();
            if (answered.wasHandedBack() && attempts.retryAfter() == null) {
                handedBack.add(answered);
            } else {
                settle(answered, attempts, false);
            }
        }
        handedBack.sort(Comparator.comparingInt(answered -> -answered.results().size()));
        for (int i = 0; i < handedBack.size(); i++) {
            settle(handedBack.get(i), attempts, i < GO_ALONE_AT_ONCE_MAX);
        }
    }

    private List<Part> take(Group group, Line line) {
        List<Part> parts = new ArrayList<>();

        int count = 0;
        int bytes = 0;
        synchronized (buffer) {
            while (!line.ready.isEmpty()
                    && !BatchSender.isFull(count, bytes)
                    && (parts.isEmpty() || !group.goesAlone())) {
                TenantBacklog backlog = line.ready.removeFirst();
                Part part = new Part(backlog, new ArrayList<>(), backlog.events.size());
                parts.add(part);
                if (part.backlog().eventsMax == 0) {
                    part.backlog().eventsMax = firstEventsMax;
                }
                int eventsMax = group.trouble().isUnavailable() ? 1 : part.backlog().eventsMax;
                for (Iterator<Pending> next = part.backlog().events.iterator();
                        next.hasNext() && part.events().size() < eventsMax && !BatchSender.isFull(count, bytes);
                        count++) {
                    Pending event = next.next();
                    part.events().add(event);
                    bytes += event.json().length;
                }
            }
            if (!line.ready.isEmpty()) {
                // Waiting would not make a full request any fuller.
                line.nextStart = Deadline.in(Duration.ZERO);
                startIfDue(group, line);
            }
        }
        return parts;
    }

    /** A request that names a deleted tenant is refused whole, and its other tenants go again at once. */
    private void settle(Part part, RuntimeException failure, Attempts attempts) {
        TenantBacklog backlog = part.backlog();
        synchronized (buffer) {
            backlog.attempted(part.events().size(), 0, attempts);
            if (failure instanceof IdgraphException refusal
                    && refusal.deletion() != null
                    && !refusal.deletion().tenant().equals(backlog.tenant)) {
                queue(backlog);
            } else {
                giveUp(backlog, failure);
            }
        }
    }

    /** A tenant's saved events are a prefix of its valid ones. All from the first that is not go again. */
    private void settle(Answered answered, Attempts attempts, boolean goesAlone) {
        Part part = answered.part();
        List<Result> results = answered.results();
        TenantBacklog backlog = part.backlog();
        int done = (int)
                results.stream().takeWhile(result -> !result.mustBeResent()).count();
        target.saved(
                backlog.tenant, results.stream().mapToLong(Result::asOf).max().orElse(0));
        for (int i = 0; i < done; i++) {
            part.events().get(i).result().complete(results.get(i));
        }
        synchronized (buffer) {
            backlog.attempted(results.size(), done, attempts);
            if (done > 0) {
                backlog.progressed(done, done == part.backlogSize());
                firstEventsMax = Math.max(firstEventsMax, 2 * done);
            }
            if (done < results.size()
                    && (IdgraphException.OVER_QUOTA.equals(results.get(done).reason())
                            || results.get(done).equals(AwaitedProfiles.NOT_LOOKED_UP))) {
                backlog.metQuota(results.size());
            }
            boolean hasMore = buffer.release(backlog, done);
            if (done < results.size()) {
                retry(
                        backlog,
                        results.get(done),
                        Objects.requireNonNullElse(attempts.retryAfter(), Duration.ZERO),
                        goesAlone);
            } else if (hasMore) {
                queue(backlog);
            }
        }
    }

    private void retry(TenantBacklog backlog, Result answer, Duration retryAfter, boolean goesAlone) {
        IdgraphException failure = IdgraphException.ofPart(
                Objects.requireNonNullElse(answer.reason(), "unavailable"),
                "the events of " + backlog.tenant + " must be sent again: "
                        + Objects.requireNonNullElse(answer.message(), answer.reason()));
        backlog.attempts().failed(failure);
        Duration pause = backlog.nextPause(policy, failure, retryAfter);
        if (pause == null) {
            giveUp(backlog, failure);
            return;
        }
        if (goesAlone) {
            backlog.goAlone();
        }
        try {
            policy.onRetry().accept(failure);
            Timers.at(Deadline.in(pause), () -> queue(backlog));
        } catch (RuntimeException fromListener) {
            giveUp(backlog, fromListener);
        }
    }

    private void giveUp(TenantBacklog backlog, RuntimeException last) {
        synchronized (buffer) {
            RuntimeException failure =
                    last instanceof IdgraphException e ? backlog.attempts().outcome(e) : last;
            Deadline expiry = target.expiryOf(backlog.events);
            if (expiry.hasPassed()) {
                buffer.fail(backlog, failure);
            } else {
                Timers.at(expiry, () -> THREADS.execute(() -> buffer.fail(backlog, failure)));
            }
        }
    }
}
