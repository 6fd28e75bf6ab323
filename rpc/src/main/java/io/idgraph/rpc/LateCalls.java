package io.idgraph.rpc;

import io.idgraph.platform.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The calls that one group's leader is slow to answer. A busy leader and a paused one look alike, so they are sent again
 * only once another replica names a new leader. Then all go at once, the oldest first.
 */
final class LateCalls {
    static final long LATE_MILLIS = 150;

    /** This is added to an election. */
    private static final long ASK_EVERY_MILLIS = 40;

    private record Attempt(String target, Consumer<String> onNewLeader) {}

    private final Loop loop;
    private final Function<String, CompletableFuture<String>> secondOpinion;
    private final SequencedSet<Attempt> attempts = new LinkedHashSet<>();

    private String lastToAnswer = "";
    private long answeredAt;
    private boolean isWatching;

    /** @param secondOpinion asks a replica other than the given one who leads, which is empty if it knows of none */
    LateCalls(Loop loop, Function<String, CompletableFuture<String>> secondOpinion) {
        this.loop = loop;
        this.secondOpinion = secondOpinion;
    }

    void add(String target, CompletableFuture<?> reply, Consumer<String> onNewLeader) {
        var attempt = new Attempt(target, onNewLeader);
        attempts.add(attempt);
        Futures.whenDone(reply, (_, _) -> attempts.remove(attempt));
        if (!isWatching) {
            watch();
        }
    }

    void answeredBy(String leader) {
        lastToAnswer = leader;
        answeredAt = loop.millis();
    }

    private void watch() {
        isWatching = !attempts.isEmpty();
        if (!isWatching) {
            return;
        }
        loop.schedule(ASK_EVERY_MILLIS, this::watch);
        if (!lastToAnswer.isEmpty() && loop.millis() - answeredAt < LATE_MILLIS) {
            redirectTo(lastToAnswer);
        } else {
            Futures.onSuccess(secondOpinion.apply(attempts.getFirst().target()), this::redirectTo);
        }
    }

    private void redirectTo(String leader) {
        if (!leader.isEmpty()) {
            List<Attempt> misdirected = attempts.stream()
                    .filter(attempt -> !attempt.target().equals(leader))
                    .toList();
            misdirected.forEach(attempt -> attempt.onNewLeader().accept(leader));
        }
    }
}
