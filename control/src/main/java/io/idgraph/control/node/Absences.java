package io.idgraph.control.node;

import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Asks for news after this node has hung or been cut off. It may have been retired meanwhile, and a revocation neither
 * waits for nor names a retired node.
 */
public final class Absences {
    /** After a shorter silence the node still counts as up, and so is told of a revocation even if it is retired. */
    private static final long STILL_MILLIS_MAX = 1_500;

    private static final long ASKING_MILLIS = 2_000;
    private static final int ASKED_MAX = 8;

    private final Loop loop;
    private final CatalogCopy copy;
    private final ControlLink link;
    private volatile long lastTick;
    private volatile CompletableFuture<Void> asked = CompletableFuture.completedFuture(null);

    public Absences(Loop loop, CatalogCopy copy, ControlLink link) {
        this.loop = loop;
        this.copy = copy;
        this.link = link;
        lastTick = loop.millis();
    }

    /** May be called from any thread. Others can wake before the loop does, so they read the clock themselves. */
    boolean mayHaveMissedNews(long millis) {
        return hasStoodStill(millis) || !asked.isDone();
    }

    /** Completes once the control leader, or else some peers, have had a fair chance to tell what was missed. */
    CompletableFuture<Void> madeUpFor() {
        tick();
        return asked;
    }

    /** Only new calls count, since an answer that waited in a socket may be as old as the absence. */
    void askAround() {
        var round = new CompletableFuture<Void>();
        asked = round;
        long deadline = loop.millis() + ASKING_MILLIS;
        Futures.whenDone(link.refresh(deadline), (_, _) -> round.complete(null));
        Futures.whenDone(link.spread(peers(), ControlRequest.FETCH, _ -> {}, deadline), (unanswered, _) -> {
            if (unanswered != null && unanswered.isEmpty()) {
                round.complete(null);
            }
        });
    }

    /** To be called several times a second. */
    void tick() {
        // In this order, so that no thread sees the new tick without the questions.
        if (hasStoodStill(loop.millis())) {
            askAround();
        }
        lastTick = loop.millis();
    }

    private boolean hasStoodStill(long millis) {
        return millis - lastTick > STILL_MILLIS_MAX;
    }

    private List<String> peers() {
        ShardEntry control = copy.catalog().group(ShardEntry.CONTROL_GROUP);
        return Stream.concat(control == null ? link.seeds().stream() : control.replicas().stream(), copy.mates())
                .filter(node -> !node.equals(link.localNode()))
                .distinct()
                .limit(ASKED_MAX)
                .toList();
    }
}
