package io.idgraph.platform.system;

import io.idgraph.platform.Loop;
import io.idgraph.platform.Network;
import io.idgraph.platform.PeerScreen;
import io.idgraph.platform.Problem;
import io.idgraph.wire.ByteReader;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides which of the processes that know the cluster secret this node talks to, and remembers why not. */
final class Gatekeeper {
    private static final int BEATEN_KEPT = 4;
    private static final long WAIT_MILLIS_MAX = 300_000;

    private final Loop loop;
    private final String node;
    private final String address;
    private final Runnable onTurnedAway;
    private final NodeIdClaims claims = new NodeIdClaims();
    private final SequencedSet<Long> beaten = new LinkedHashSet<>();
    private final HandshakeFailures failures = new HandshakeFailures();

    private @Nullable PeerScreen screen;
    private long process;
    private long claimingSinceMillis;
    private long waitMillis;

    /** Why this process makes no claim to its ID just now. */
    private @Nullable Problem turnedAway;

    Gatekeeper(Loop loop, String node, String address, PeerTimeouts timeouts, Runnable onTurnedAway) {
        this.onTurnedAway = onTurnedAway;
        this.waitMillis = (long) timeouts.claimAgainTicks() * timeouts.tickMillis();
        this.loop = loop;
        this.node = node;
        this.address = address;
        claimAfresh();
    }

    Hello hello(boolean express) {
        return new Hello(
                node,
                address,
                process,
                loop.millis() - claimingSinceMillis,
                List.copyOf(beaten),
                express,
                screen == null || turnedAway != null ? null : screen.describeSelf());
    }

    void consult(PeerScreen given) {
        screen = given;
    }

    boolean passes(Network.Lane lane) {
        return screen != null && screen.passes(lane);
    }

    Verdict judge(Hello peer, Connection connection) {
        if (screen == null || turnedAway != null || peer.description() == null) {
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
        if (verdict.kind() == Verdict.Kind.DUPLICATE_NODE && turnedAway == null) {
            standBack(new Problem(verdict.problem().kind(), says + ". This one waits, and claims the ID again later"));
        } else if (verdict.kind() == Verdict.Kind.UNWANTED) {
            failed(nameOf(peer), verdict.problem().kind(), says);
            Objects.requireNonNull(screen)
                    .refusedBy(peer.node(), verdict.problem().kind());
        }
    }

    List<Problem> problems() {
        return Stream.concat(Stream.ofNullable(turnedAway), failures.problems(loop.millis()).stream())
                .toList();
    }

    /** Peers decide alone, so its rival may have been turned away too. Chance then brings one back before the other. */
    private void standBack(Problem why) {
        turnedAway = why;
        onTurnedAway.run();
        loop.schedule(loop.random().nextLong(waitMillis, 2 * waitMillis), this::claimAfresh);
        waitMillis = Math.min(2 * waitMillis, WAIT_MILLIS_MAX);
    }

    /** To its peers this is a restart. */
    private void claimAfresh() {
        process = loop.random().nextLong(1, Long.MAX_VALUE);
        claimingSinceMillis = loop.millis();
        turnedAway = null;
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

    static String nameOf(Hello peer) {
        return nameOf(peer.node(), peer.address());
    }

    static String nameOf(String node, @Nullable String address) {
        return node + " at " + address;
    }
}
