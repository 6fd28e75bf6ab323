package io.idgraph.platform.system;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Network;
import io.idgraph.platform.PeerScreen;
import io.idgraph.platform.Problem;
import io.idgraph.wire.ByteReader;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Decides which of the processes that know the cluster secret this node talks to, and remembers why not. */
final class Gatekeeper {
    private static final int BEATEN_KEPT = 4;

    private final Loop loop;
    private final String node;
    private final String address;
    private final long process;
    private final NodeIdClaims claims = new NodeIdClaims();
    private final SequencedSet<Long> beaten = new LinkedHashSet<>();
    private final HandshakeFailures failures = new HandshakeFailures();
    private final CompletableFuture<String> turnedAway = new CompletableFuture<>();

    private @Nullable PeerScreen screen;

    Gatekeeper(Loop loop, String node, String address) {
        this.loop = loop;
        this.node = node;
        this.address = address;
        this.process = loop.random().nextLong(1, Long.MAX_VALUE);
    }

    Hello hello(boolean express) {
        return new Hello(
                node,
                address,
                process,
                loop.millis(),
                List.copyOf(beaten),
                express,
                screen == null || turnedAway.isDone() ? null : screen.describeSelf());
    }

    void consult(PeerScreen given) {
        screen = given;
    }

    boolean passes(Network.Lane lane) {
        return screen != null && screen.passes(lane);
    }

    Verdict judge(Hello peer, Connection connection) {
        if (screen == null || peer.description() == null) {
            return Verdict.LATER;
        }
        PeerScreen.Objection objection =
                screen.objectionTo(peer.node(), new ByteReader(peer.description()), connection.dialedNode() != null);
        if (PeerScreen.Objection.LATER.equals(objection)) {
            return Verdict.LATER;
        }
        Verdict verdict = objection == null
                ? claims.judge(peer, connection, loop.millis())
                : new Verdict(
                        Verdict.Kind.UNWANTED, new Problem(objection.kind(), nameOf(peer) + " " + objection.reason()));
        if (!verdict.isWelcome() && !verdict.equals(Verdict.LATER)) {
            failures.add(nameOf(peer), verdict.problem(), loop.millis());
        }
        return verdict;
    }

    void connected(Hello peer) {
        failures.clear(nameOf(peer));
    }

    /** Only the other end knows why. */
    void refusedBy(Hello peer, Verdict verdict) {
        String says = peer.node() + " says that " + verdict.problem().message();
        if (verdict.kind() == Verdict.Kind.DUPLICATE_NODE) {
            turnedAway.complete(says);
        } else if (verdict.kind() == Verdict.Kind.UNWANTED) {
            failed(nameOf(peer), verdict.problem().kind(), says);
        }
    }

    List<Problem> problems() {
        return failures.problems(loop.millis());
    }

    void outlived(String peer, long rival) {
        claims.outlived(peer, rival);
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

    static String nameOf(Hello peer) {
        return nameOf(peer.node(), peer.address());
    }

    static String nameOf(String node, @Nullable String address) {
        return node + " at " + address;
    }
}
