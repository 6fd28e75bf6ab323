package io.idgraph.testkit.model;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The events that act only once, each with the highest {@code ts} that it was sent with. */
final class EventIds {
    private static final long FOR_EVER = Long.MAX_VALUE;
    private static final Set<Op> LAPSING = Set.of(Op.UNLINK, Op.RELEASE, Op.RETRY);

    private final Map<Event, Long> highestTimes = new HashMap<>();
    private final Oblivion oblivion;

    EventIds(Oblivion oblivion) {
        this.oblivion = oblivion;
    }

    /** Notes the event, and returns its status if it is to do nothing. */
    @Nullable
    Status note(Event event, List<String> keys, boolean firstRules) {
        var name = new Event(event.op(), event.id(), Event.NO_TS, keys);
        boolean hasOwnTime = event.ts() != Event.NO_TS && !event.is(Flag.RECEIVED) && !firstRules;
        long ts = hasOwnTime && LAPSING.contains(event.op()) ? event.ts() : FOR_EVER;
        Long known = highestTimes.get(name);
        if (known != null && !hasLapsed(name, known)) {
            highestTimes.put(name, Math.max(known, ts));
            return Status.DUPLICATE;
        }
        if (hasLapsed(name, ts)) {
            return Status.EXPIRED;
        }
        highestTimes.put(name, ts);
        return null;
    }

    private boolean hasLapsed(Event name, long ts) {
        return name.identifiers().size() > 1
                && name.pairs().stream().allMatch(pair -> oblivion.isBelowHorizon(pair, ts));
    }
}
