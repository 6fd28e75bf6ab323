package io.idgraph.control.node;

import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Brings the copy of the catalog forward from peers, since the control group may be down, cut off, or an outdated twin. */
public final class PeerNews {
    private static final long TICK_MILLIS = 100;

    /** Counted in ticks, so that a start that is short of CPU does not use up its peers' time. */
    private static final int TICKS_MAX = 30;

    private static final int TICKS_BEFORE_ASKING_WIDELY = 10;
    private static final int ASKED_MAX = 32;
    private static final int FETCHES_MAX = 5;

    private final Loop loop;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final Set<String> asking = new HashSet<>();
    private final Set<String> answered = new HashSet<>();
    private final CompletableFuture<Void> askedAround = new CompletableFuture<>();
    private final CompletableFuture<Void> informed = new CompletableFuture<>();
    private boolean isStarted;
    private boolean fetching;
    private boolean leaderAnswered;
    private int ticks;

    public PeerNews(Loop loop, CatalogCopy copy, ControlLink link) {
        this.loop = loop;
        this.copy = copy;
        this.link = link;
    }

    public void start() {
        isStarted = true;
        if (!informed.isDone()) {
            peersToAsk().forEach(this::ask);
            settle();
            ticks++;
            loop.schedule(TICK_MILLIS, this::start);
        }
    }

    /** Completes once the seeds and this node's closest peers have had a fair chance to correct the saved copy. */
    CompletableFuture<Void> askedAround() {
        return askedAround;
    }

    /** Completes once the control leader has had that chance too, or else every peer in its stead. */
    CompletableFuture<Void> informed() {
        return informed;
    }

    /** The nodes that have not answered since the start. Some are asked again. */
    List<String> askUnheard() {
        List<String> unheard = LoopIds.nodesOf(link.members()).stream()
                .filter(node -> !answered.contains(node) && !LoopIds.shareNode(node, link.localNode()))
                .toList();
        unheard.stream().limit(ASKED_MAX).forEach(this::ask);
        return unheard;
    }

    void leaderAnswered() {
        leaderAnswered = true;
        if (!informed.isDone()) {
            settle();
        }
    }

    /** Fetches a peer's copy if that is ahead. One fetch at a time will do. */
    public void heardOf(String peer, long version) {
        fetchIfAhead(peer, version, FETCHES_MAX);
    }

    /** A starting peer asks only once, and may be the only node that still calls this one. */
    private void fetchIfAhead(String peer, long version, int fetchesLeft) {
        if (version > copy.catalog().version() && !fetching) {
            fetching = true;
            Futures.whenDone(link.fetch(peer), (_, thrown) -> {
                fetching = false;
                if (thrown != null && fetchesLeft > 1) {
                    loop.schedule(TICK_MILLIS, () -> fetchIfAhead(peer, version, fetchesLeft - 1));
                }
            });
        }
    }

    private void ask(String peer) {
        // Before the start a restore is gathering, and the peers' copies are as old as this one.
        if (isStarted && !answered.contains(peer) && asking.add(peer)) {
            Futures.whenDone(link.fetch(peer), (_, thrown) -> {
                asking.remove(peer);
                if (thrown == null) {
                    answered.add(peer);
                    settle();
                }
            });
        }
    }

    private List<String> peersToAsk() {
        Stream<String> others =
                leaderAnswered || ticks < TICKS_BEFORE_ASKING_WIDELY ? Stream.of() : link.knownNodes().stream();
        return Stream.of(link.seeds().stream(), copy.mates(), others)
                .flatMap(nodes -> nodes)
                .filter(node -> !node.equals(link.localNode()))
                .distinct()
                .limit(ASKED_MAX)
                .toList();
    }

    private void settle() {
        List<String> seeds = link.seeds();
        long heard = seeds.stream()
                .filter(seed -> answered.contains(seed) || seed.equals(link.localNode()))
                .count();
        boolean hasEnough = ticks >= TICKS_MAX || (leaderAnswered && (seeds.isEmpty() || 2 * heard > seeds.size()));
        if (hasEnough || answered.containsAll(peersToAsk())) {
            askedAround.complete(null);
        }
        if (hasEnough) {
            informed.complete(null);
        }
    }
}
