package io.idgraph.graph.rules;

import io.idgraph.graph.draft.End;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.OpHash;

/** A hash of each weak identifier that had met somebody when it expired, so that it introduces nobody if it returns. */
record UsedBeforeExpiry(Home home) {
    void note(End expired) {
        long history = expired.history();
        // Most have met one person, which is worth its memory only where browsers introduce.
        int least = home.limits().weakJoins() == WeakJoins.FIRST ? 1 : 2;
        boolean wasUsed = Kind.PERSONAL.stream().anyMatch(kind -> History.everPaired(history, kind) >= least);
        if (wasUsed && home.edition().isAtLeast(Edition.FIFTH) && home.limits().isWeak(expired.array, expired.offset)) {
            home.giants().addOp(hashOf(expired));
        }
    }

    boolean includes(End end) {
        return mayInclude(end.key) && home.giants().hasOp(hashOf(end));
    }

    boolean mayInclude(long key) {
        return home.mayRemove() && home.giants().contains(Table.OPS, key);
    }

    private OpHash hashOf(End end) {
        return new OpHash(
                end.key << (Long.SIZE - Keys.BITS),
                Fingerprint.of(home.keys(), end.identifier()).digest());
    }
}
