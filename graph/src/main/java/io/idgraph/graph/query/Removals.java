package io.idgraph.graph.query;

import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.profile.ProfileIds;
import java.util.function.Consumer;

/**
 * What a home says of its tenant's removals.
 *
 * @param last the position of the newest, or 0
 * @param lastId the counter behind the newest profile ID
 * @param exactAt the position at which the home said so
 */
record Removals(long last, long lastId, long exactAt) {
    static void ask(Rounds rounds, Consumer<Removals> taker) {
        rounds.ask(
                Placement.HOME,
                ReadOp.REMOVALS,
                (in, exactAt) -> taker.accept(new Removals(in.varint(), in.varint(), exactAt)));
    }

    /** For an ID that has no record. */
    boolean haveEnded(long counter) {
        return last > 0 && ProfileIds.numberOf(counter) <= ProfileIds.numberOf(lastId);
    }
}
