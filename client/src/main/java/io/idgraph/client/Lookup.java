package io.idgraph.client;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** One lookup, until its first good answer or its deadline. It asks another replica when one is late or fails. */
final class Lookup {
    private static final Duration PAUSE_MAX = Duration.ofSeconds(1);

    private final Lookups lookups;
    private final String tenant;
    private final Session session;
    private final String identifier;
    private final LookupOptions options;
    private final Deadline deadline;
    private final CompletableFuture<Optional<Profile>> result = new CompletableFuture<>();
    private final List<LookupQueue> tried = new ArrayList<>(2);
    private final List<LookupQueue> unanswered = new ArrayList<>(2);
    private volatile boolean isRepeat;
    private volatile boolean hasSmallQuota;
    private volatile Lane ownLane = Lane.QUICK;
    private volatile @Nullable URI lastToGiveUp;
    private Duration pause;
    private @Nullable Future<?> timer;
    private @Nullable IdgraphException lastFailure;

    private Lookup(Lookups lookups, String tenant, Session session, String identifier, LookupOptions options) {
        this.lookups = lookups;
        this.tenant = tenant;
        this.session = session;
        this.identifier = identifier;
        this.options = options;
        deadline = lookups.policy().deadline(options.deadline());
        // The second replica needs its share of a short deadline.
        pause = Duration.ofNanos(Math.max(1, Math.min(lookups.lateAfter().toNanos(), deadline.nanosLeft() / 2)));
    }

    static CompletableFuture<Optional<Profile>> start(
            Lookups lookups, String tenant, Session session, String identifier, LookupOptions options) {
        Lookup lookup = new Lookup(lookups, tenant, session, identifier, options);
        lookup.result.whenComplete((profile, failure) -> lookup.cancelTimer());
        lookup.ask(true);
        return lookup.result;
    }

    String identifier() {
        return identifier;
    }

    /** Whether it was in a request that its tenant's quota can never take. */
    boolean hasSmallQuota() {
        return hasSmallQuota;
    }

    boolean isOver() {
        return result.isDone();
    }

    /** As late as possible, so that it names the newest position. A repeat has only to catch up with that. */
    LookupQueue.Asked asked() {
        boolean catchesUp = isRepeat && options.atLeast() == null;
        return new LookupQueue.Asked(tenant, identifier, session.atLeast(catchesUp ? options.withAtLeast(0) : options));
    }

    /** Overlapping lookups can return out of order, and a client must never see a tenant go back. */
    void answered(LookupQueue by, Optional<Profile> profile, long asOf, @Nullable Long atLeastSent) {
        if (isOver()) {
            return;
        }
        URI slower = lastToGiveUp;
        if (slower != null && !slower.equals(by.node())) {
            lookups.nodeLags(slower);
        }
        if (session.admitRead(asOf, atLeastSent)) {
            result.complete(profile);
        } else {
            isRepeat = true;
            startOver(by);
        }
    }

    /** The node gave up only because this client told it to. */
    void wasSlow(LookupQueue in, Lane needed, IdgraphException failure) {
        synchronized (this) {
            ownLane = Collections.max(List.of(ownLane, needed));
            unanswered.remove(in);
            // A default lookup waits for the same leader wherever it is asked.
            lastToGiveUp = anyReplicaWillDo() ? in.node() : null;
            lastFailure = failure;
            if (ownLane == Lane.PATIENT && unanswered.stream().anyMatch(queue -> queue.lane() == Lane.PATIENT)) {
                return;
            }
        }
        ask(false);
    }

    void failed(LookupQueue by, IdgraphException failure, @Nullable Long atLeastSent, Duration retryAfter) {
        if (session.dropIfAhead(failure, atLeastSent, options)) {
            isRepeat = false;
            startOver(by);
        } else if (!failure.isTemporary() || !lookups.policy().allowsRetries()) {
            result.completeExceptionally(failure);
        } else if (!isOver()) {
            retry(by, failure, retryAfter);
        }
    }

    private void retry(LookupQueue by, IdgraphException failure, Duration retryAfter) {
        boolean isOverload = failure.status() == 429;
        if (failure.exceedsWholeQuota()) {
            hasSmallQuota = true;
        }
        synchronized (this) {
            unanswered.remove(by);
            lastFailure = failure;
            if (isOverload && !retryAfter.isZero()) {
                wakeAfter(retryAfter);
            }
        }
        try {
            lookups.policy().onRetry().accept(failure);
        } catch (RuntimeException fromListener) {
            result.completeExceptionally(fromListener);
        }
        if (!isOverload) {
            ask(false);
        }
    }

    /** Not in a slow lane, where a busy tenant's answer would be out of date again by the time it arrived. */
    private void startOver(LookupQueue by) {
        synchronized (this) {
            ownLane = Lane.QUICK;
            unanswered.remove(by);
            tried.clear();
        }
        ask(false);
    }

    /** Only {@code onTimer} may it return to a queue that has failed it, so that failures cannot make it spin. */
    private void ask(boolean onTimer) {
        if (isOver()) {
            return;
        }
        if (deadline.hasPassed()) {
            result.completeExceptionally(timedOut());
            return;
        }
        // A patient request is as slow as the slowest lookup in it, so the extra copies go where none waits long.
        boolean looksAgain = onTimer && lane() == Lane.PATIENT && anyReplicaWillDo();
        List<LookupQueue> choices =
                lookups.queuesFor(tenant, identifier, looksAgain ? Lane.SUSPECT : lane(), hasSmallQuota);
        URI slowest = lastToGiveUp;
        if (slowest != null) {
            choices.sort(Comparator.comparing(queue -> queue.node().equals(slowest)));
        }
        LookupQueue chosen;
        synchronized (this) {
            if (onTimer) {
                if (unanswered.isEmpty() || looksAgain) {
                    tried.clear();
                }
                wakeAfter(pause);
                pause = Collections.min(List.of(pause.multipliedBy(2), PAUSE_MAX));
            }
            chosen = choose(choices, onTimer);
            if (chosen == null) {
                return;
            }
            tried.add(chosen);
            unanswered.add(chosen);
        }
        chosen.add(this);
    }

    /** A slow tenant's default lookups all wait for the same leader. With a position, each has its own fate. */
    private Lane lane() {
        // Its requests must be small, and other tenants would wait behind them.
        if (hasSmallQuota) {
            return Lane.ALONE;
        }
        if (ownLane != Lane.QUICK) {
            return ownLane;
        }
        Lane tenants = lookups.laneOf(tenant);
        return tenants == Lane.QUICK || !anyReplicaWillDo() ? tenants : Lane.SUSPECT;
    }

    private boolean anyReplicaWillDo() {
        return asked().atLeast() != null;
    }

    /**
     * An extra copy never goes where answers are late already, since under overload it would only add to that. One that
     * has come back is always replaced, since the others may be with a node that is dead.
     */
    private @Nullable LookupQueue choose(List<LookupQueue> choices, boolean onTimer) {
        choices.removeAll(tried);
        choices.removeAll(unanswered);
        for (LookupQueue queue : choices) {
            if (!queue.isLate()) {
                return queue;
            }
        }
        return onTimer && !unanswered.isEmpty()
                ? null
                : choices.stream()
                        .reduce((best, next) -> next.isLessLateThan(best) ? next : best)
                        .orElse(null);
    }

    private synchronized void wakeAfter(Duration delay) {
        cancelTimer();
        if (!isOver()) {
            timer = Timers.at(Deadline.in(delay).orSooner(deadline), () -> ask(true));
        }
    }

    private synchronized void cancelTimer() {
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private synchronized IdgraphException timedOut() {
        return lastFailure != null
                ? lastFailure
                : new IdgraphException(
                        IdgraphException.NO_ANSWER, Http.UNREACHABLE, "no answer before the deadline", null);
    }
}
