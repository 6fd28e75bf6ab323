package io.idgraph.graph.rules;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;

/** An event that the {@link LookAhead} has parsed, and what it has found out about it. Reused. */
final class Scouted {
    final EventCursor event = new EventCursor();

    /** Whether the event is known to be a repeat whose marks are raised by other means. */
    boolean settled;

    /** The profile in which the event was a likely repeat a moment ago, or {@link Slice#NO_HANDLE}. */
    long likelyProfile;

    /** The key of each identifier. A repeat never needs them. */
    private final long[] keys = new long[Event.IDENTIFIERS_MAX];

    private long leadKey;

    private boolean hashed;

    /** The identifier that is looked up first: the weakest whose key costs no SHA-256, if there is one. */
    int lead;

    /** Must come first for each event. */
    long hashLead(Keys hashes) {
        hashed = false;
        lead = event.identifierCount() - 1;
        while (lead > 0 && HashedEmails.isAddress(event.array(), event.identifierOffset(lead))) {
            lead--;
        }
        leadKey = lead < 0 ? 0 : hash(hashes, lead);
        return leadKey;
    }

    long[] keys(Keys hashes) {

        for (int i = 0; !hashed && i < event.identifierCount(); i++) {
            keys[i] = i == lead ? leadKey : hash(hashes, i);
        }
        hashed = true;
        return keys;
    }

    private long hash(Keys hashes, int i) {
        return hashes.identifier(event.array(), event.identifierOffset(i), event.identifierLength(i));
    }
}
