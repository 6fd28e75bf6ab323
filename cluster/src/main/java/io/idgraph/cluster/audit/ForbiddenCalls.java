package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.platform.Loop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes one entry of a minute's like calls. It is saved at once, and then at most each second while its count rises. Any thread. */
final class ForbiddenCalls {
    private static final long WINDOW_MILLIS = 60_000;
    private static final long SAVE_MILLIS = 1_000;
    private static final int IN_FULL_MAX = 64;

    private record Likeness(@Nullable String tenant, String details) {
        Likeness(AuditEntry entry) {
            this(entry.tenant(), entry.details());
        }
    }

    private final Loop loop;
    private final Consumer<AuditEntry> saver;
    private final Map<Likeness, AuditEntry> counted = new HashMap<>();
    private final Map<Long, AuditEntry> risen = new LinkedHashMap<>();
    private long windowEnd = Long.MIN_VALUE;

    ForbiddenCalls(Loop loop, Consumer<AuditEntry> saver) {
        this.loop = loop;
        this.saver = saver;
    }

    synchronized void count(AuditEntry inFull, AuditEntry inBrief) {
        if (loop.millis() >= windowEnd) {
            counted.clear();
            windowEnd = loop.millis() + WINDOW_MILLIS;
        }
        AuditEntry call = counted.size() < IN_FULL_MAX || counted.containsKey(new Likeness(inFull)) ? inFull : inBrief;
        AuditEntry sum = counted.merge(
                new Likeness(call), call, (first, more) -> first.with(first.count() + more.count(), first.status()));
        if (sum.equals(call)) {
            loop.execute(() -> saver.accept(call));
            return;
        }
        if (risen.isEmpty()) {
            loop.execute(() -> loop.schedule(SAVE_MILLIS, () -> takeRisen().forEach(saver)));
        }
        risen.put(sum.id(), sum);
    }

    private synchronized List<AuditEntry> takeRisen() {
        List<AuditEntry> entries = List.copyOf(risen.values());
        risen.clear();
        return entries;
    }
}
