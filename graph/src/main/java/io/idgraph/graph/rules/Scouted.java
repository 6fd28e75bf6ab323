package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.RepeatCache;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An event that the {@link LookAhead} has parsed, and what it has found out about it. Reused. */
final class Scouted {
    private static final int NO_LEAD = -1;

    final EventCursor event = new EventCursor();

    /** The profile in which the event was a likely repeat a moment ago, or {@link Slice#NO_HANDLE}. */
    long likelyProfile;

    /** Of all its identifiers, for the {@link RepeatCache}. The second has the tenant's key, so no sender can aim it. */
    long firstHash;

    long secondHash;

    /** Whether that cache knew it a moment ago. */
    boolean isKnown;

    /** About how many profiles its identifiers were in. */
    int profilesMet;

    private LookAhead.@Nullable Part part;

    /** The key of each identifier. A repeat never needs them. */
    private final long[] keys = new long[Event.IDENTIFIERS_MAX];

    private long leadKey;

    private boolean hashed;

    /** The identifier that is looked up first: the weakest whose key costs no SHA-256, if there is one. */
    int lead;

    /** Must come first for each event. */
    void enter(LookAhead.Part of) {
        part = of;

        likelyProfile = Slice.NO_HANDLE;
        isKnown = false;
        profilesMet = 0;
        hashed = false;
        lead = NO_LEAD;
    }

    void clear() {
        part = null;
        event.clear();
    }

    Home home() {
        return Objects.requireNonNull(part).home();
    }

    Slice slice() {
        return Objects.requireNonNull(part).slice();
    }

    void hashLink() {
        int start = event.identifierOffset(0);
        int end = event.identifierOffset(event.identifierCount());
        firstHash = Keys.publicHash(event.array(), start, end);
        secondHash = slice().keys().hash(event.array(), start, end);
    }

    long leadKey() {
        lead = event.identifierCount() - 1;
        while (lead > 0 && HashedEmails.isAddress(event.array(), event.identifierOffset(lead))) {
            lead--;
        }
        leadKey = lead == NO_LEAD ? 0 : hash(lead);
        return leadKey;
    }

    long[] keys() {
        for (int i = 0; !hashed && i < event.identifierCount(); i++) {
            keys[i] = i == lead ? leadKey : hash(i);
        }
        hashed = true;
        return keys;
    }

    private long hash(int i) {
        return slice().keys().identifier(event.array(), event.identifierOffset(i), event.identifierLength(i));
    }
}
