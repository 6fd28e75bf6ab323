package io.idgraph.control.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.control.api.ClusterLevel;
import io.idgraph.control.api.Feature;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Lets this loop take keys only while its copy of the catalog was lately confirmed as current, so that a minority which is cut
 * off stops taking revoked ones.
 *
 * <p>The control leader confirms it behind a read barrier, which a deposed one cannot pass. While that leader is silent, a
 * majority of all nodes does. Any peer also passes on its own lease with its copy, though never for longer than it has left.
 * Every confirmation counts from when it was asked for, since an answer may have waited in a socket.
 */
public final class KeyLease {
    static final String LAPSED = "this node reaches neither the control leader nor most of the nodes,"
            + " so it may have missed a revocation, and takes only the cluster's admin key";

    private static final long LEASE_MILLIS = 25_000;
    private static final long RENEWAL_AGE_MILLIS = 5_000;

    /** Late answers count too, or an overloaded cluster would stop. */
    private static final long CALL_MILLIS = 5_000;

    private static final long TICK_MILLIS = 100;
    private static final int TICKS_PER_ROUND = 10;

    /** Counted in ticks, so that a node which was paused has its rounds before it refuses. */
    private static final int TICKS_BEFORE_REFUSING = 3 * TICKS_PER_ROUND;

    /** In a larger cluster only about {@link #FEW} nodes ask everyone in a round, and the rest ask that many peers. */
    private static final int NODES_ASKED_MAX = 32;

    private static final int FEW = 4;

    private final Loop loop;
    private final ClusterLevel level;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final CompletableFuture<Void> firstContact;
    private volatile boolean isRequired;
    private volatile long confirmedAt;
    private volatile int ticksDue;
    private boolean isAskingLeader;
    private CompletableFuture<Void> settled = new CompletableFuture<>();

    public KeyLease(Loop loop, ClusterLevel level, CatalogCopy copy, ControlLink link, PeerNews news) {
        this.loop = loop;
        this.level = level;
        this.copy = copy;
        this.link = link;
        firstContact = news.informed();
        confirmedAt = loop.millis() - LEASE_MILLIS;
        isRequired = Feature.KEY_LEASE.isOnAt(level.current());
    }

    public void start() {
        loop.every(TICK_MILLIS, this::tick);
        Futures.onSuccess(firstContact, _ -> tick());
    }

    /** Answers {@link ControlRequest#CONFIRM}. */
    public ByteWriter answer(long knownVersion) {
        // An update from a version beyond this copy's would be the whole catalog.
        return Update.write(
                        copy.catalog(), Math.min(knownVersion, copy.catalog().version()))
                .bool(mayVote())
                // Rounded up, or two nodes could prolong a lease by passing it to and fro.
                .varint(loop.millis() - confirmedAt + 1);
    }

    /** Any thread. Read the copy only afterwards. */
    boolean holdsAt(long millis) {
        return !isRequired || millis - confirmedAt < LEASE_MILLIS;
    }

    /** Whether it has run out, and asking for another has been in vain. Any thread. */
    boolean hasLapsed() {
        return ticksDue >= TICKS_BEFORE_REFUSING && !holdsAt(loop.millis());
    }

    /** Completes once it either holds or has lapsed. */
    CompletableFuture<Void> settled() {
        return holdsAt(loop.millis()) || hasLapsed() ? completedFuture(null) : settled;
    }

    void require() {
        if (!holdsAt(loop.millis())) {
            throw new ServiceException(Failure.UNAVAILABLE, LAPSED + "; try another");
        }
    }

    private void tick() {
        isRequired = Feature.KEY_LEASE.isOnAt(level.current());
        if (!isRequired || !firstContact.isDone() || !isDue()) {
            return;
        }
        int ticks = ticksDue;
        ticksDue = ticks + 1;
        if (ticks % TICKS_PER_ROUND == 0) {
            if (ticks > 0) {
                askPeers();
            }
            askLeader();
        }
        wakeWaiters();
    }

    /** The other loops wait longer, so that the first has renewed by then. */
    private boolean isDue() {
        return loop.millis() - confirmedAt >= (isFirstLoop() ? 1 : 2) * RENEWAL_AGE_MILLIS;
    }

    /** The node's first loop stands in for the leader if it can, so that the leader's work does not grow with the loops. */
    private void askLeader() {
        if (isAskingLeader) {
            return;
        }
        isAskingLeader = true;
        CompletableFuture<?> nearer = isFirstLoop()
                ? completedFuture(null)
                : ask(LoopIds.nodeOf(link.localNode()), TICK_MILLIS * TICKS_PER_ROUND);
        Futures.whenDone(nearer.thenCompose(_ -> refreshIfDue()), (_, _) -> isAskingLeader = false);
    }

    private CompletableFuture<Void> refreshIfDue() {
        long askedAt = loop.millis();
        return isDue()
                ? link.askLeader(ControlRequest.REFRESH, _ -> {}, askedAt + CALL_MILLIS)
                        .thenRun(() -> confirm(askedAt))
                : completedFuture(null);
    }

    private void askPeers() {
        long askedAt = loop.millis();
        String self = LoopIds.nodeOf(link.localNode());
        Set<String> voters = new HashSet<>(isFirstLoop() && mayVote() ? Set.of(self) : Set.of());
        for (String peer : peersToAsk()) {
            Futures.onSuccess(ask(peer, CALL_MILLIS), hasVoted -> {
                if (hasVoted && voters.add(peer) && confirmedAt < askedAt && areMajority(voters)) {
                    confirm(askedAt);
                }
            });
        }
    }

    private List<String> peersToAsk() {
        List<String> peers =
                nodes().stream().filter(node -> !node.equals(link.localNode())).toList();
        if (peers.size() < NODES_ASKED_MAX || (isFirstLoop() && loop.random().nextInt(peers.size()) < FEW)) {
            return peers;
        }
        return loop.random().ints(FEW, 0, peers.size()).mapToObj(peers::get).toList();
    }

    /** Takes the peer's news and lease, and tells whether it has voted. Never fails. */
    private CompletableFuture<Boolean> ask(String peer, long millis) {
        long askedAt = loop.millis();
        return link.askPeer(peer, ControlRequest.CONFIRM, _ -> {}, millis)
                .thenApply(reply -> {
                    boolean hasVoted = reply.bool();
                    confirm(askedAt - reply.varint());
                    return hasVoted;
                })
                .exceptionally(Futures.fallingBackTo(() -> false));
    }

    /** By the members that are known now, since the answers may have told of more. */
    private boolean areMajority(Set<String> voters) {
        List<String> nodes = nodes();
        return 2 * nodes.stream().filter(voters::contains).count() > nodes.size();
    }

    /** A disk that is new may stand in for one that had confirmed a revocation. */
    private boolean mayVote() {
        return !copy.awaitsLeader();
    }

    private void confirm(long millis) {
        if (millis > confirmedAt && !copy.isForked()) {
            confirmedAt = millis;
            ticksDue = isDue() ? ticksDue : 0;
            wakeWaiters();
        }
    }

    private void wakeWaiters() {
        if (holdsAt(loop.millis()) || hasLapsed()) {
            CompletableFuture<Void> waiting = settled;
            settled = new CompletableFuture<>();
            waiting.complete(null);
        }
    }

    private List<String> nodes() {
        return link.members().stream().filter(LoopIds::isFirst).toList();
    }

    private boolean isFirstLoop() {
        return LoopIds.isFirst(link.localNode());
    }
}
