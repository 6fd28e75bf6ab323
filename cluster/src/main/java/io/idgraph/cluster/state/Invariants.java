package io.idgraph.cluster.state;

import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.state.Counters;
import io.idgraph.graph.state.Home;

/**
 * A home's counters before one step of a command, and what must hold of them after it. A breach is a bug. It fails the
 * command, so the tenant is set aside before the wrong state is saved. Everything here must also hold when a log of an
 * earlier release is replayed.
 */
public record Invariants(long position, long lastId, long epoch, boolean wasMidEvent) {
    /** A whole tenant's batches have no epochs, and reading one would cost each of them a cache miss. */
    private static final long UNREAD = -1;

    public static Invariants before(HomeReplica home) {
        Home rules = home.rules();
        return new Invariants(
                rules.position(),
                rules.lastId(),
                home.isWhole() ? UNREAD : home.viewBeforeEpoch().epoch(),
                rules.isMidEvent());
    }

    /** The entries are the events and changes of policy that the step has recorded. */
    public void checkAfter(HomeReplica home, long entries) {
        Home rules = home.rules();
        require(rules.position() >= position, "the position fell", position, rules.position());
        // A leap begins a new series of IDs, which may be a lower one. The number within the series still rises.
        boolean idsRose = rules.lastId() >= lastId || ProfileIds.numberOf(rules.lastId()) > ProfileIds.numberOf(lastId);
        require(idsRose, "the counter of profile IDs fell", lastId, rules.lastId());
        if (epoch != UNREAD) {
            long added = home.viewBeforeEpoch().epoch() - epoch;
            require(added == 0 || added == 1 || added >= CounterJump.LEAST, "the epoch went", epoch, epoch + added);
        }
        // A paused piece of a batch has taken its positions, but is recorded only when it ends.
        if (rules.isMidEvent()) {
            return;
        }
        long start = rules.position() - entries;
        boolean follows = wasMidEvent || start == position || CounterJump.between(position, start) != null;
        require(follows, "without an entry or a leap, the position went", position, start);
        Counters counters = rules.counters();
        if (counters.profiles < 0 || counters.identifiers < counters.removedIdentifiers) {
            throw new IllegalStateException("a count is negative: " + rules.counts());
        }
    }

    private static void require(boolean holds, String breach, long from, long to) {
        if (!holds) {
            throw new IllegalStateException(breach + " from " + from + " to " + to);
        }
    }
}
