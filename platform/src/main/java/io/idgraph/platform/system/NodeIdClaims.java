package io.idgraph.platform.system;

import io.idgraph.platform.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Keeps each node ID to one process. Two with one ID would each make promises that the other does not know of.
 *
 * <p>The process that a peer is connected to keeps the ID for as long as it answers, and loses it for good once it has
 * failed and another has come. It gets it back only from a rival that has lost to it at another peer, and has gone.
 * If that rival made promises here, replication knows its run, and has the node give up its proof.
 */
final class NodeIdClaims {
    /** Until a holder has been known for this long, other peers may have met a rival first. All then prefer the older. */
    private static final long SETTLED_MILLIS = 5_000;

    private static final int OUSTED_KEPT = 1_024;

    /** No process has this number. */
    private static final long NO_RIVAL = 0;

    private final Map<String, Holder> holders = new HashMap<>();
    private final SequencedSet<Long> ousted = new LinkedHashSet<>();

    private static final class Holder {
        final Hello hello;
        final long metMillis;
        final List<Connection> connections = new ArrayList<>();

        /** A rival whose coming it has provably outlived. */
        long outlived;

        /** Whether its last connection broke, and was not closed for being idle. */
        boolean failed;

        Holder(Hello hello, long metMillis) {
            this.hello = hello;
            this.metMillis = metMillis;
        }
    }

    Verdict judge(Hello claim, Connection connection, long nowMillis) {
        Holder holder = holders.get(claim.node());
        if (holder != null && holder.hello.process() != claim.process()) {
            Verdict verdict = contest(holder, claim, nowMillis);
            if (!verdict.isWelcome()) {
                return verdict;
            }
            oust(holder);
            ousted.remove(claim.process());
            holder = null;
        }
        Holder winner = holder == null ? new Holder(claim, nowMillis) : holder;
        holders.put(claim.node(), winner);
        winner.connections.add(connection);
        connection.channel().closeFuture().addListener(_ -> {
            winner.connections.remove(connection);
            winner.failed = !connection.isRetiring();
        });
        return Verdict.WELCOME;
    }

    /** The node has answered the ping that a rival's claim caused. */
    void outlived(String node, long rival) {
        Holder holder = holders.get(node);
        if (holder != null && rival != NO_RIVAL) {
            holder.outlived = rival;
            List.copyOf(holder.connections).forEach(connection -> connection.tellOfVerdictAgainst(rival));
        }
    }

    private Verdict contest(Holder holder, Hello claim, long nowMillis) {
        long knownMillis = nowMillis - holder.metMillis;
        boolean isSettled = knownMillis >= SETTLED_MILLIS;
        if (holder.outlived == claim.process()) {
            return turnAway(claim, holder);
        }
        if (claim.beaten().contains(holder.hello.process())) {
            return holder.connections.isEmpty() ? Verdict.WELCOME : waitFor(holder, NO_RIVAL);
        }
        if (ousted.contains(claim.process())) {
            return isSettled ? turnAway(claim, holder) : Verdict.LATER;
        }
        boolean claimIsOlder = claim.uptimeMillis() > holder.hello.uptimeMillis() + knownMillis;
        return holder.connections.isEmpty() || (!isSettled && claimIsOlder)
                ? Verdict.WELCOME
                : waitFor(holder, claim.process());
    }

    /** A dead holder's connections break on the ping, or are given up for their silence. */
    private static Verdict waitFor(Holder holder, long rival) {
        List.copyOf(holder.connections).forEach(connection -> connection.ping(rival));
        return Verdict.LATER;
    }

    private static Verdict turnAway(Hello claim, Holder holder) {
        return new Verdict(
                Verdict.Kind.DUPLICATE_NODE,
                new Problem(
                        "duplicate_node",
                        "two processes have the node ID " + claim.node() + ": the one at " + holder.hello.address()
                                + " keeps it, and the one at " + claim.address()
                                + " is turned away. Give each node an ID of its own"));
    }

    private void oust(Holder holder) {
        if (holder.failed || !holder.connections.isEmpty()) {
            ousted.add(holder.hello.process());
        }
        if (ousted.size() > OUSTED_KEPT) {
            ousted.removeFirst();
        }
        List.copyOf(holder.connections).forEach(Connection::abort);
    }
}
