package io.idgraph.server.intake;

import io.idgraph.cluster.api.Upgrades;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Normalisation;

/** What the parser needs to know of the tenant that events are for. */
public record Recipient(String name, Normalisation spelling, Upgrades upgrades) {
    /** For a tenant that this release made. */
    public Recipient(String name, Normalisation spelling) {
        this(name, spelling, Upgrades.NONE);
    }

    /** Whether a release of the first edition may have taken an event of this time, or of none. */
    boolean mayDateFromFirstEdition(long ts) {
        return isBefore(upgrades.firstEditionUntil(), Event.AHEAD_MILLIS_MAX, ts);
    }

    /** The same for a release up to 0.4.0, which also took times from much faster clocks. */
    boolean mayDateFromThirdEdition(long ts) {
        return isBefore(upgrades.thirdEditionUntil(), Event.UNSURE_AHEAD_MILLIS_MAX, ts);
    }

    /** The same for a release up to 0.5.0. */
    boolean mayDateFromFourthEdition(long ts) {
        return isBefore(upgrades.fourthEditionUntil(), Event.UNSURE_AHEAD_MILLIS_MAX, ts);
    }

    /** The same for a release up to 0.5.1. */
    boolean mayDateFromFifthEdition(long ts) {
        return isBefore(upgrades.fifthEditionUntil(), Event.UNSURE_AHEAD_MILLIS_MAX, ts);
    }

    /** Consumes an event's {@code tenant}. Null and an empty string name none. */
    boolean isOtherThan(JsonScanner json) {
        int first = json.peek();
        if (first == '"') {
            json.readString();
        } else {
            json.readRaw();
        }
        if (first == 'n' || json.textLength() == 0) {
            return false;
        }
        int difference = json.textLength() ^ name.length();
        for (int i = 0; difference == 0 && i < name.length(); i++) {
            difference = json.text()[json.textStart() + i] ^ name.charAt(i);
        }
        return difference != 0;
    }

    private static boolean isBefore(long upgradedAt, long aheadMillis, long ts) {
        return upgradedAt != 0 && (ts < upgradedAt || ts - upgradedAt <= aheadMillis);
    }
}
