package io.idgraph.cluster.cold;

import io.idgraph.cluster.cold.ColdFile.Slot;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The runs that are served of one tenant's history. They may overlap or leave gaps, but none lies within another. */
final class TenantRuns {
    private final NavigableMap<Long, Slot> byEnd = new TreeMap<>();
    private long bytes;
    private long filedThrough;

    long bytes() {
        return bytes;
    }

    int count() {
        return byEnd.size();
    }

    /** It stays when runs go, or the next run would claim their positions without having their records. */
    long filedThrough() {
        return filedThrough;
    }

    @Nullable
    Run newest() {
        return byEnd.isEmpty() ? null : byEnd.lastEntry().getValue().run;
    }

    /** The one that has what follows the position. */
    @Nullable
    Slot following(long position) {
        var next = byEnd.higherEntry(position);
        return next != null && next.getValue().run.after() <= position ? next.getValue() : null;
    }

    boolean covers(long after, long through) {
        for (long reached = after; reached < through; ) {
            Slot next = following(reached);
            if (next == null) {
                return false;
            }
            reached = next.run.through();
        }
        return true;
    }

    /** The earliest position from which they lead to this one without a gap. */
    long startBefore(long position) {
        long start = position;
        for (Slot slot : byEnd.descendingMap().values()) {
            if (slot.run.through() < start) {
                break;
            }
            start = Math.min(start, slot.run.after());
        }
        return start;
    }

    void add(Slot slot) {
        Run run = slot.run;
        filedThrough = Math.max(filedThrough, run.through());
        var later = byEnd.ceilingEntry(run.through());
        if (later != null && later.getValue().run.after() <= run.after()) {
            return;
        }
        byEnd.subMap(run.after(), false, run.through(), true).values().stream()
                .filter(within -> within.run.after() >= run.after())
                .toList()
                .forEach(this::remove);
        byEnd.put(run.through(), slot);
        tally(slot, 1);
    }

    void remove(Slot slot) {
        if (slot.isLive) {
            byEnd.remove(slot.run.through());
            tally(slot, -1);
        }
    }

    void removeOldest() {
        remove(byEnd.firstEntry().getValue());
    }

    void clear() {
        List.copyOf(byEnd.values()).forEach(this::remove);
    }

    private void tally(Slot slot, int sign) {
        slot.isLive = sign > 0;
        bytes += (long) sign * slot.bytes;
        slot.file.liveBytes += (long) sign * slot.bytes;
        slot.file.liveSlots += sign;
    }
}
