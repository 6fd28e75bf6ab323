package io.idgraph.client;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The lookups on their way to one node. Few requests are in flight, and the lookups that come meanwhile share the
 * next. None joins a request that has left, whose answer could be older than the lookup.
 */
final class LookupQueue {
    private static final int REQUESTS_IN_FLIGHT_MAX = 2;
    /** A request costs both ends many times what a lookup in it does, so lookups that coincide wait this long for more. */
    private static final Duration SPACING = Duration.ofMillis(1);

    private static final int LOOKUPS_MAX = 1_000;

    /** Even a quota of one lookup a second takes so many at once. */
    private static final int SMALL_QUOTA_LOOKUPS_MAX = 10;

    private static final int CHARACTERS_MAX = 256 << 10;
    private static final Request RESOLVE = Request.of("POST", "v1", "resolve");

    record Asked(String tenant, String identifier, @Nullable Long atLeast) {}

    /** A profile's fields, or an error's. */
    private record Found(
            String profileId,
            long version,
            int size,
            @Nullable String error,
            @Nullable String message) {}

    private record Answers(List<@Nullable Found> profiles, Map<String, Long> asOf) {}

    private final Lookups lookups;
    private final URI node;
    private final Lane lane;
    private final Deque<Lookup> waiting = new ArrayDeque<>();
    /** For each request in flight, when it will count as late. */
    private final Deque<Deadline> inFlight = new ArrayDeque<>();

    private Deadline nextStart = Deadline.in(Duration.ZERO);
    private boolean startIsTimed;

    LookupQueue(Lookups lookups, URI node, Lane lane) {
        this.lookups = lookups;
        this.node = node;
        this.lane = lane;
    }

    URI node() {
        return node;
    }

    Lane lane() {
        return lane;
    }

    /** It is judged by requests, which outlast lookups that were cancelled or ran out of time. */
    synchronized boolean isLate() {
        return !inFlight.isEmpty() && inFlight.getFirst().hasPassed();
    }

    /** Whether this queue's oldest request left after the other's, or it has none. */
    boolean isLessLateThan(LookupQueue other) {
        return nanosUntilLate() > other.nanosUntilLate();
    }

    private synchronized long nanosUntilLate() {
        return inFlight.isEmpty() ? Long.MAX_VALUE : inFlight.getFirst().nanosLeft();
    }

    void add(Lookup lookup) {
        synchronized (this) {
            while (!waiting.isEmpty() && waiting.getFirst().isOver()) {
                waiting.removeFirst();
            }
            waiting.add(lookup);
        }
        sendIfRoom();
    }

    private void sendIfRoom() {
        List<Lookup> batch;
        Deadline late = Deadline.in(lookups.lateAfter());
        synchronized (this) {
            batch = mayStart() ? takeBatch() : List.of();
            if (batch.isEmpty()) {
                return;
            }
            boolean coincide = batch.size() > 1 || !inFlight.isEmpty();
            nextStart = Deadline.in(coincide ? SPACING : Duration.ZERO);
            inFlight.add(late);
        }
        List<Asked> asked = batch.stream().map(Lookup::asked).toList();
        Duration patience = lookups.patienceIn(lane);
        Request request = RESOLVE.with("timeout", patience == null ? null : Math.max(1, patience.toMillis()))
                .withJson(Map.of("lookups", asked));
        long began = System.nanoTime();
        lookups.send(node, request).thenAccept(answer -> {
            synchronized (this) {
                inFlight.remove(late);
            }
            sendIfRoom();
            if (lane == Lane.QUICK && answer.failure() == null) {
                lookups.roundTripTook(System.nanoTime() - began);
            }
            deliver(batch, asked, answer);
        });
    }

    private boolean mayStart() {
        if (waiting.isEmpty() || inFlight.size() >= REQUESTS_IN_FLIGHT_MAX) {
            return false;
        }
        if (nextStart.hasPassed() || waiting.size() >= LOOKUPS_MAX) {
            return true;
        }
        if (!startIsTimed) {
            startIsTimed = true;
            Timers.at(nextStart, this::startOnTime);
        }
        return false;
    }

    private void startOnTime() {
        synchronized (this) {
            startIsTimed = false;
        }
        sendIfRoom();
    }

    private List<Lookup> takeBatch() {
        List<Lookup> batch = new ArrayList<>();
        int characters = 0;
        while (!waiting.isEmpty() && batch.size() < LOOKUPS_MAX && characters < CHARACTERS_MAX) {
            Lookup next = waiting.removeFirst();
            if (next.isOver()) {
                continue;
            }
            if (lane == Lane.ALONE && next.hasSmallQuota() && batch.size() >= SMALL_QUOTA_LOOKUPS_MAX) {
                waiting.addFirst(next);
                break;
            }
            batch.add(next);
            characters += next.identifier().length();
        }
        return batch;
    }

    private void deliver(List<Lookup> batch, List<Asked> asked, Http.Answer<byte[]> answer) {
        Answers answers;
        try {
            answers = read(answer, batch.size());
        } catch (IdgraphException failure) {
            batch.forEach(lookup -> lookup.failed(this, failure, null, answer.retryAfter()));
            return;
        }

        for (int i = 0; i < batch.size(); i++) {
            deliver(
                    batch.get(i),
                    asked.get(i),
                    answers.profiles().get(i),
                    answers.asOf().get(asked.get(i).tenant()));
        }
    }

    private static Answers read(Http.Answer<byte[]> answer, int count) {
        if (answer.failure() != null) {
            throw answer.failure();
        }
        Answers answers = Json.read(Objects.requireNonNull(answer.body()), Answers.class);
        if (answers == null || answers.profiles().size() != count) {
            throw IdgraphException.unreadable(new IOException("there is not one answer for each lookup"));
        }
        return answers;
    }

    private void deliver(Lookup lookup, Asked asked, @Nullable Found found, @Nullable Long asOf) {
        if (found != null && found.error() != null) {
            IdgraphException failure = IdgraphException.ofPart(found.error(), found.message());
            if (failure.blamesNode()) {
                lookups.tenantNeeds(asked.tenant(), lane.slower());
            }
            if (lane != Lane.ALONE && failure.blamesNode()) {
                lookup.wasSlow(this, lane.slower(), failure);
            } else {
                lookup.failed(
                        this,
                        failure,
                        asked.atLeast(),
                        failure.isOverQuota() ? IdgraphException.OVER_QUOTA_PAUSE : Duration.ZERO);
            }
        } else if (asOf == null) {
            lookup.failed(this, IdgraphException.unreadable(new IOException("no as_of")), null, Duration.ZERO);
        } else {
            if (lane == Lane.ALONE) {
                lookups.tenantWasServedAlone(asked.tenant());
            }
            lookup.answered(
                    this,
                    Optional.ofNullable(found)
                            .map(it -> new Profile(
                                    it.profileId(), it.version(), asOf, it.size(), List.of(), null, List.of())),
                    asOf,
                    asked.atLeast());
        }
    }
}
