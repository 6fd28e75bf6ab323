package io.idgraph.graph.policy;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.table.Fingerprint;

/**
 * A link pairs its aliases only with its <i>anchor</i>: the best owner among its other identifiers, and the first of equals.
 * A set of an event's identifiers has a bit for the place of each.
 */
public final class Anchors {
    private Anchors() {}

    public static int aliasesOf(Limits limits, EventCursor event) {
        int aliases = 0;
        for (int i = 0; limits.hasAliasTypes() && i < event.identifierCount(); i++) {
            aliases |= limits.isOfAliasType(event.array(), event.identifierOffset(i)) ? 1 << i : 0;
        }
        return aliases;
    }

    /** Adds the aliases of a link or release that has no anchor, or loses it. A redelivery would else choose another. */
    public static int withUnanchored(Limits limits, EventCursor event, int leftOut) {
        int aliases = limits.hasAliasTypes() && event.op().sees() ? aliasesOf(limits, event) : 0;
        if (aliases == 0) {
            return leftOut;
        }
        int anchor = -1;
        for (int i = 0; i < event.identifierCount(); i++) {
            if ((aliases & 1 << i) == 0
                    && (anchor < 0
                            || limits.ranking()
                                            .compare(
                                                    event.array(),
                                                    event.identifierOffset(i),
                                                    event.array(),
                                                    event.identifierOffset(anchor))
                                    < 0)) {
                anchor = i;
            }
        }
        return anchor < 0 || mayHaveLost(limits, event, anchor, leftOut & ~aliases) ? leftOut | aliases : leftOut;
    }

    /** Its first delivery may have come under a policy that ranked another identifier first. */
    private static boolean mayHaveLost(Limits limits, EventCursor event, int anchor, int leftOut) {
        for (int rest = limits.edition().isAtLeast(Edition.SEVENTH) ? leftOut : 0; rest != 0; rest &= rest - 1) {
            int rival = event.identifierOffset(Integer.numberOfTrailingZeros(rest));
            // A leader leaves a value as it is if it matters here.
            if (!Fingerprint.isAt(event.array(), rival)
                    && Ranking.dependsOnPolicy(event.array(), event.identifierOffset(anchor), event.array(), rival)) {
                return true;
            }
        }
        return (leftOut & 1 << anchor) != 0;
    }
}
