package io.idgraph.testkit.model;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The times of the events that the last recovery may have lost. */
final class LostSpan {
    private static final long LAG_MILLIS = Duration.ofHours(1).toMillis();
    private static final long SKEW_MILLIS = Duration.ofMinutes(1).toMillis();

    private final Map<String, Long> fastUpTo = new HashMap<>();
    private long newestSeen = Long.MIN_VALUE;
    private long survivedTo = Long.MAX_VALUE;
    private long recoveredAt;

    void note(Event event, List<String> keys, long receivedAt) {
        recoveredAt = recoveredAt == 0 ? receivedAt : recoveredAt;
        if (Set.of(Op.LINK, Op.RELEASE, Op.UNBLOCK).contains(event.op())) {
            if (receivedAt != 0 && event.ts() > receivedAt + SKEW_MILLIS && event.ts() > newestSeen) {
                keys.forEach(key -> fastUpTo.merge(key, event.ts(), Math::max));
            } else {
                newestSeen = Math.max(newestSeen, event.ts());
            }
        }
    }

    void noteRecovery() {
        survivedTo = newestSeen;
        recoveredAt = 0;
    }

    boolean isOvertaken(Event cut, String key, long undoneAt) {
        return cut.ts() >= Claims.FIRST_DATE
                && undoneAt > fastUpTo.getOrDefault(key, 0L)
                && (recoveredAt == 0 || cut.ts() < recoveredAt)
                && undoneAt > Math.max(cut.ts(), survivedTo)
                && cut.ts() + LAG_MILLIS > survivedTo;
    }
}
