package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Repeats a call, on other nodes if need be, until it succeeds, is rejected for good, or has taken too long. */
final class Caller {
    private static final long FIRST_BACKOFF_MILLIS = 25;
    private static final long BACKOFF_MILLIS_MAX = 2_000;

    /** A silent node must not use up the time of a call that can do without it. */
    private static final Duration OTHER_NODES_WAIT = Duration.ofSeconds(2);

    /** By then the node has given up a call that said when it was sent. */
    private static final Duration EXPIRY = RoutedCall.NODE_WAIT.plusSeconds(1);

    /** For so long a call prefers to ask for the last deletion, since the number that was heard is a moment old. */
    private static final Duration FAILOVER = Duration.ofSeconds(1);

    private final Http http;
    private final Router router;
    private final RetryPolicy policy;
    private final NodeClocks clocks = new NodeClocks();
    private final LongPolls longPolls = new LongPolls();

    /** Bodies that came too slowly take turns, since together they may stay too slow for ever. */
    private final Semaphore slowUploads = new Semaphore(1, true);

    /** An interrupted caller does not wait for its attempt to expire, so the next call that expires does. */
    private final AtomicReference<Deadline> expiryOfInterrupted = new AtomicReference<>(Deadline.in(Duration.ZERO));

    private final AtomicReference<Deadline> lastExpiry = new AtomicReference<>(Deadline.in(Duration.ZERO));

    private final HeardDeletion lastDeletionHeard = new HeardDeletion();

    /** One call, from its first attempt to its last. */
    private final class Progress {
        final Attempts attempts;
        private final @Nullable Long heardAtStart = lastDeletionHeard.number();
        final @Nullable Long currentAtStart;

        /** Until when one of them may still take effect. */
        Deadline doubtEnd = Deadline.now();

        Progress(Attempts attempts, boolean asksForDeletion) {
            currentAtStart = asksForDeletion ? lastDeletionHeard.hold() : null;
            this.attempts = attempts;
        }

        /** A node that has yet to hear of the finalized upgrade tells no number, but takes one. */
        Request next(Request request, OptionalLong now) {
            Long heard = lastDeletionHeard.number();
            return attempts.next(request, heard == null ? heardAtStart : heard, now);
        }
    }

    Caller(Http http, Router router, RetryPolicy policy) {
        this.http = http;
        this.router = router;
        this.policy = policy;
    }

    Router router() {
        return router;
    }

    RetryPolicy policy() {
        return policy;
    }

    <T> T call(Request request, Class<T> type) {
        return Json.read(call(request), type);
    }

    byte[] call(Request request) {
        return call(new RoutedCall<>(router.toAnyNode(), request, Http.WHOLE, policy.deadline(null), null));
    }

    /** It fails only once none of its attempts can come after whatever its caller does next. */
    <T> T call(RoutedCall<T> call) {
        return call(call, new Attempts(), failure -> false);
    }

    /** The same, for a caller that goes on from earlier calls, and handles some temporary failures itself. */
    <T> T call(RoutedCall<T> call, Attempts attempts, Predicate<IdgraphException> endsCall) {
        Progress progress = new Progress(
                attempts,
                call.expires() || call.request().postsEvents() || call.request().equals(NodeTime.REQUEST));
        try {
            return repeat(call, progress, endsCall);
        } catch (RuntimeException failure) {
            awaitExpiry(progress.doubtEnd);
            throw failure;
        } finally {
            if (progress.currentAtStart != null) {
                lastDeletionHeard.release();
            }
        }
    }

    /** By then all attempts so far have expired. It is for calls that succeed, and yet leave some of their events in doubt. */
    Deadline lastExpiry() {
        return Objects.requireNonNull(lastExpiry.get());
    }

    void awaitExpiry(Deadline expiry) {
        try {
            expiry.await();
        } catch (IdgraphException interrupted) {
            expiryOfInterrupted.accumulateAndGet(expiry, Deadline::orLater);
            throw interrupted;
        }
    }

    OptionalLong clusterTime() {
        OptionalLong millis = NodeTime.confirmedMillisIn(call(NodeTime.REQUEST));
        return millis.isPresent()
                ? millis
                : timeOfAnother(router.toAnyNode(), Set.of(), policy.deadline(null), NodeTime::confirmedMillisIn)
                        .map(NodeTime::millis)
                        .orElse(millis);
    }

    /** Whether a retry can be kept from a successor without the ID of its tenant. */
    boolean numbersDeletions(Router.Way way) {
        if (lastDeletionHeard.number() == null) {
            hearDeletions(way);
        }
        return lastDeletionHeard.number() != null;
    }

    void hearDeletions(Router.Way way) {
        lastDeletionHeard.told(lastDeletion(way));
    }

    /** Null if the cluster numbers none, or a proxy bars the question. */
    @Nullable
    Long lastDeletion(Router.Way way) {
        try {
            return NodeTime.lastDeletionIn(
                    call(new RoutedCall<>(way, NodeTime.REQUEST, Http.WHOLE, policy.deadline(null), null)));
        } catch (IdgraphException e) {
            if (e.barsTheCall()) {
                return null;
            }
            throw e;
        }
    }

    private <T> T repeat(RoutedCall<T> asked, Progress progress, Predicate<IdgraphException> endsCall) {
        RoutedCall<T> call = asked;
        IdgraphException last = null;
        Attempts attempts = progress.attempts;
        Set<URI> blamed = new HashSet<>();
        Duration upload = Duration.ZERO;
        boolean cameSlowly = false;
        Deadline failoverEnd = Deadline.in(FAILOVER);
        for (long backoff = FIRST_BACKOFF_MILLIS; ; backoff = Math.min(2 * backoff, BACKOFF_MILLIS_MAX)) {
            URI node = call.way().pick(blamed);
            if (blamed.contains(node)) {
                blamed.clear();
            }
            call = call.with(longPolls.fitted(call.request()), call.deadline());
            long began = System.nanoTime();
            Http.Answer<T> answer =
                    cameSlowly ? attemptInTurn(node, call, upload, progress) : attempt(node, call, upload, progress);
            IdgraphException failure = answer.failure();
            if (failure == null) {
                router.servedInPlaceOf(node, blamed);
                return Objects.requireNonNull(answer.body());
            }
            if (attempts.startOverAfter(failure)) {
                lastDeletionHeard.told(attempts.lastDeletion());
                continue;
            }
            if (endsCall.test(failure)) {
                attempts.handBack(answer.retryAfter());
                throw failure;
            }
            Duration waited =
                    longPolls.waitCutShort(call.request(), failure, Duration.ofNanos(System.nanoTime() - began));
            call = call.with(call.request(), call.deadline().plus(waited));
            if (waited.isZero() && !mayRepeat(call.request(), attempts, failure)) {
                throw attempts.outcome(failure);
            }
            if (failure.blamesNode()) {
                blamed.add(node);
            }
            cameSlowly |= failure.status() == 408;
            // Only then, so that the first node that falls silent is left as soon as ever.
            if (cameSlowly || failure.getCause() instanceof TimeoutException) {
                upload = Http.slowestTransferOf(call.request().body().length);
            }
            // What one node said tells more than another's silence, or an attempt that the deadline cut short.
            if (last == null || failure.status() != IdgraphException.NO_ANSWER) {
                last = failure;
            }
            if (call.expires() || call.request().postsEvents()) {
                attempts.failed(failure);
            }
            Duration pause =
                    answer.retryAfter().plusMillis(ThreadLocalRandom.current().nextLong(backoff));
            if (!policy.allowsRetries() || pause.toNanos() >= call.deadline().nanosLeft()) {
                throw attempts.outcome(last);
            }
            policy.onRetry().accept(failure);
            Deadline.in(pause).await();
            // A call that could not even ask for the number still means the tenant of its beginning.
            if (failoverEnd.hasPassed()) {
                attempts.keepTo(progress.currentAtStart);
            }
        }
    }

    private static boolean mayRepeat(Request request, Attempts attempts, IdgraphException failure) {
        return failure.isTemporary()
                && !failure.exceedsWholeQuota()
                && !(failure.leavesDoubt() && request.deletesByName() && attempts.lastDeletion() == null);
    }

    private <T> Http.Answer<T> attemptInTurn(URI node, RoutedCall<T> call, Duration upload, Progress progress) {
        try {
            if (!slowUploads.tryAcquire(call.deadline().nanosLeft(), TimeUnit.NANOSECONDS)) {
                return Http.Answer.failed(Http.noAnswer(node, new TimeoutException()), Duration.ZERO);
            }
        } catch (InterruptedException e) {
            throw IdgraphException.interrupted(e);
        }
        try {
            return attempt(node, call, upload, progress);
        } finally {
            slowUploads.release();
        }
    }

    private <T> Http.Answer<T> attempt(URI node, RoutedCall<T> call, Duration upload, Progress progress) {
        if (call.expires()) {
            Objects.requireNonNull(expiryOfInterrupted.get()).await();
        }
        Deadline end = Deadline.in(policy.timeout())
                .plus(upload)
                .orSooner(call.deadline())
                .plus(call.request().longPoll());
        if (call.expires()) {
            return attemptExpiring(node, call, end, upload, progress);
        }
        return call.request().postsEvents()
                ? attemptLinks(node, call, end, upload, progress)
                : send(node, call.requestUntil(end).takingLonger(upload), call, end);
    }

    /** They expire too, but nobody waits for that. A proxy that lets only events through gets them undated. */
    private <T> Http.Answer<T> attemptLinks(
            URI node, RoutedCall<T> call, Deadline end, Duration upload, Progress progress) {
        if (!clocks.knows(node)) {
            Http.Answer<byte[]> told = askTime(node, end);
            if (told.failure() != null && !told.failure().barsTheCall()) {
                return Http.Answer.failed(told.failure(), told.retryAfter());
            }
            clocks.told(node, told.body() == null ? OptionalLong.empty() : NodeTime.millisIn(told.body()));
        }
        OptionalLong now = clocks.nowAt(node);
        Request request = progress.next(call.requestUntil(end).takingLonger(upload), now);
        return send(node, dated(request, now, transferOf(request, end)), call, end);
    }

    /** A long body is dated for when it will have arrived, or on a slow line it would always be too late. */
    private static Request dated(Request request, OptionalLong now, Duration transfer) {
        return now.isEmpty() || request.saysWhenSent()
                ? request
                : request.with("sent_at", now.getAsLong() + transfer.toMillis());
    }

    private static Duration transferOf(Request request, Deadline end) {
        return Collections.min(
                List.of(Http.slowestTransferOf(request.body().length), Duration.ofNanos(Math.max(0, end.nanosLeft()))));
    }

    /**
     * An attempt can lie in a paused node's socket, or between two nodes, and would undo later calls when it arrives. So
     * it names the cluster's time. Another attempt may follow events at once, since a second copy of them does nothing.
     */
    private <T> Http.Answer<T> attemptExpiring(
            URI first, RoutedCall<T> call, Deadline end, Duration upload, Progress progress) {
        Http.Answer<byte[]> told = askTime(first, end);
        if (told.failure() != null) {
            return Http.Answer.failed(told.failure(), told.retryAfter());
        }
        NodeTime time = new NodeTime(first, NodeTime.millisIn(Objects.requireNonNull(told.body())));
        if (time.millis().isEmpty()) {
            time = timeOfAnother(call.way(), Set.of(first), end, NodeTime::millisIn)
                    .orElse(time);
        }
        Duration transfer = transferOf(call.request(), end);
        Request undated = progress.next(call.requestUntil(end).takingLonger(upload), time.millis());
        Request request = dated(undated, time.millis(), transfer);
        Deadline expiry = Deadline.in(EXPIRY).plus(transfer);
        lastExpiry.accumulateAndGet(expiry, Deadline::orLater);
        Deadline before = progress.doubtEnd;
        progress.doubtEnd = before.orLater(expiry);
        Http.Answer<T> answer = send(time.node(), request, call, end);
        if (answer.failure() != null && answer.failure().refusesDate()) {
            answer = send(time.node(), undated, call, end);
        }
        IdgraphException failure = answer.failure();
        if (failure != null && !failure.leavesDoubt()) {
            progress.doubtEnd = before;
        } else if (failure != null && failure.mayStillArrive() && !request.postsEvents()) {
            expiry.await();
        }
        return answer;
    }

    /** Empty if none has it. An operator must be able to act even then. */
    private Optional<NodeTime> timeOfAnother(
            Router.Way way, Set<URI> without, Deadline end, Function<byte[], OptionalLong> timeIn) {
        Set<URI> asked = new HashSet<>(without);
        for (URI node = way.pick(asked); !end.hasPassed() && asked.add(node); node = way.pick(asked)) {
            byte[] answer =
                    askTime(node, Deadline.in(OTHER_NODES_WAIT).orSooner(end)).body();
            OptionalLong millis = answer == null ? OptionalLong.empty() : timeIn.apply(answer);
            if (millis.isPresent()) {
                return Optional.of(new NodeTime(node, millis));
            }
        }
        return Optional.empty();
    }

    private Http.Answer<byte[]> askTime(URI node, Deadline end) {
        Http.Answer<byte[]> told = send(
                node,
                NodeTime.REQUEST,
                new RoutedCall<>(router.toAnyNode(), NodeTime.REQUEST, Http.WHOLE, end, null),
                end);
        if (told.body() != null) {
            lastDeletionHeard.told(NodeTime.lastDeletionIn(told.body()));
        }
        return told;
    }

    private <T> Http.Answer<T> send(URI node, Request request, RoutedCall<T> call, Deadline end) {
        Download download = new Download(policy.timeout(), call.downloadDeadline());
        return router.heard(
                node, http.send(node, request, call.handler(), end, download, late -> router.heard(node, late)));
    }
}
