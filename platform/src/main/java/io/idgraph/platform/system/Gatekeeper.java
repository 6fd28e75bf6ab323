package io.idgraph.platform.system;

import io.idgraph.platform.Loop;
import io.idgraph.platform.PeerScreen;
import io.idgraph.platform.Problem;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which of the processes that know the cluster secret this node talks to, and remembers why not. */
final class Gatekeeper {
    private static final int BEATEN_KEPT = 4;

    private final Loop loop;
    private final ClusterMembership membership;
    private final String address;
    private final long process;
    private final NodeIdClaims claims = new NodeIdClaims();
    private final SequencedSet<Long> beaten = new LinkedHashSet<>();
    private final HandshakeFailures failures = new HandshakeFailures();
    private final CompletableFuture<String> turnedAway = new CompletableFuture<>();

    private @Nullable PeerScreen screen;

    Gatekeeper(Loop loop, ClusterMembership membership, String address) {
        this.loop = loop;
        this.membership = membership;
        this.address = address;
        this.process = loop.random().nextLong(1, Long.MAX_VALUE);
    }

    Hello hello(boolean express) {
        return new Hello(
                membership.node(),
                address,
                membership.cluster(),
                membership.lineage().origin(),
                process,
                loop.millis(),
                List.copyOf(beaten),
                express,
                screen == null || turnedAway.isDone()
                        ? null
                        : new ByteWriter().add(screen::describeSelf).toBytes());
    }

    void consult(PeerScreen given) {
        screen = given;
    }

    boolean hasCluster() {
        return membership.cluster().isKnown();
    }

    boolean shuns(Hello peer) {
        return membership.lineage().hasLeftBehind(peer);
    }

    /** A peer that shuns this node must not get as far as a claim, which could oust its namesake. */
    Verdict judge(Hello peer, Connection connection, boolean isShunned) {
        membership.meet(peer.node(), peer.cluster(), connection.dialedNode() != null, loop.millis());
        ClusterId ours = membership.cluster();
        if (ours.isKnown() != peer.cluster().isKnown()) {
            return Verdict.LATER;
        }
        String objection = objectionTo(peer, isShunned);
        Verdict verdict =
                objection == null ? judgeMember(peer, connection) : new Verdict(Verdict.Kind.OTHER_CLUSTER, objection);
        if (verdict.isWelcome()) {
            failures.clear(nameOf(peer));
        } else if (!verdict.equals(Verdict.LATER)) {
            failed(nameOf(peer), verdict.problemKind(), verdict.reason());
        }
        return verdict;
    }

    private Verdict judgeMember(Hello peer, Connection connection) {
        if (screen == null || peer.description() == null) {
            return Verdict.LATER;
        }
        PeerScreen.Objection objection = screen.objectionTo(peer.node(), new ByteReader(peer.description()));
        return objection == null
                ? claims.judge(peer, connection, loop.millis())
                : new Verdict(objection.isFinal() ? Verdict.Kind.LOST_HISTORY : Verdict.Kind.LATER, objection.reason());
    }

    private @Nullable String objectionTo(Hello peer, boolean isShunned) {
        if (!membership.cluster().agreesWith(peer.cluster())) {
            return "%s has the data of another cluster (%s, where this node's is %s). Stop the node that does not belong, or start it on an empty directory, without init"
                    .formatted(nameOf(peer), peer.cluster(), membership.cluster());
        }
        if (isShunned) {
            return nameOf(peer)
                    + " is in a cluster that was restored from this one. If this node belongs there, stop it and run idgraph mark-restored on its directory";
        }
        return shuns(peer)
                ? nameOf(peer)
                        + " is in the cluster that this one was restored from. If it belongs here, stop it and run idgraph mark-restored on its directory"
                : null;
    }

    void connected(Hello peer) {
        membership.connected(peer);
    }

    /** Both ends see for themselves that their clusters differ, but only the other knows why this one must stop. */
    void refusedBy(Hello peer, Verdict verdict) {
        if (verdict.kind() == Verdict.Kind.DUPLICATE_NODE || verdict.kind() == Verdict.Kind.LOST_HISTORY) {
            turnedAway.complete(peer.node() + " says that " + verdict.reason());
        }
    }

    void outlived(String node, long rival) {
        claims.outlived(node, rival);
    }

    void keptIdAgainst(long rival) {
        beaten.add(rival);
        if (beaten.size() > BEATEN_KEPT) {
            beaten.removeFirst();
        }
    }

    void failed(String peer, String kind, String message) {
        failures.add(peer, new Problem(kind, message), loop.millis());
    }

    CompletableFuture<String> turnedAway() {
        return turnedAway;
    }

    List<Problem> problems() {
        membership.save();
        return Stream.concat(membership.problems().stream(), failures.problems(loop.millis()).stream())
                .toList();
    }

    static String nameOf(Hello peer) {
        return nameOf(peer.node(), peer.address());
    }

    static String nameOf(String node, @Nullable String address) {
        return node + " at " + address;
    }
}
