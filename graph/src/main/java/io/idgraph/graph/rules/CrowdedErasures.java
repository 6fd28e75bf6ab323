package io.idgraph.graph.rules;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import java.util.function.Predicate;

/** Has an erasure leave its held pairs behind as {@link Orphans}. Either form is right, so the choice may rest on stale state. */
public final class CrowdedErasures {
    /** Keeps an epoch short, and the wait of a whole tenant's other writes. */
    public static final int HELD_PAIRS_MAX = 8192;

    private CrowdedErasures() {}

    /** The batch in which the event with this index, an erasure, does so. */
    public static EventBatch mark(EventBatch batch, int erasure) {
        return mark(batch, event -> event.index() == erasure);
    }

    /** The same for each of a whole tenant's erasures that has too many. */
    public static EventBatch markIn(Home home, Slice whole, EventBatch batch) {
        boolean mayHaveAny = home.counters().heldPairs > HELD_PAIRS_MAX
                && home.edition().isAtLeast(Edition.SEVENTH)
                && !home.isMidEvent();
        return mayHaveAny
                ? mark(batch, event -> event.op() == Op.ERASE && heldPairsOf(home, whole, event) > HELD_PAIRS_MAX)
                : batch;
    }

    private static EventBatch mark(EventBatch batch, Predicate<EventCursor> such) {
        return batch.edited(event -> such.test(event)
                ? new EventBatch.Edit(Flags.LEAVES_HELD_PAIRS, event.event().identifiers(), null)
                : null);
    }

    private static long heldPairsOf(Home home, Slice whole, EventCursor erasure) {
        var reader = new ProfileReader();
        long held = 0;
        for (Identifier named : erasure.event().identifiers()) {
            if (reader.lookFor(named.packed(), home.keys().identifier(named.packed()), whole, home.giants())) {
                Profile record = reader.unpack(new Profile(home.keys()));
                int member = record.members().indexOf(named);
                Profile profile = record.holderOf(member);
                held += erasure.is(Flags.ONLY_NAMED)
                        ? profile.holds().of(member).held()
                        : profile.heldEnds();
            }
        }
        return held;
    }
}
