package io.idgraph.control.catalog;

import io.idgraph.rpc.CallOrder;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** When the last deletions and changes of quotas and backups were sent, so that no earlier call undoes them. Any thread may ask. */
public final class SettingDates {
    /** A quota's subject is its tenant's ID. */
    public static final int BACKUP = -1;

    private final SequencedMap<Integer, Long> bySubject = new LinkedHashMap<>();

    public static int deletionOf(int tenant) {
        return BACKUP - 1 - tenant;
    }

    public synchronized long of(int subject) {
        return bySubject.getOrDefault(subject, 0L);
    }

    /** Unwraps a dated change, unless it is overtaken. Only recent dates are kept. */
    synchronized Change admit(Change change) {
        if (!(change instanceof Change.Dated(int subject, long sentAt, var wrapped))
                || CallOrder.isOvertaken(sentAt, of(subject))) {
            return change;
        }
        bySubject.putLast(subject, sentAt);
        while (Math.abs(sentAt - bySubject.firstEntry().getValue()) > 2 * CallOrder.OVERTAKING_MILLIS_MAX) {
            bySubject.pollFirstEntry();
        }
        return wrapped;
    }

    boolean isEmpty() {
        return bySubject.isEmpty();
    }

    void writeTo(ByteWriter out) {
        out.list(
                bySubject.entrySet(), (date, item) -> item.zigzag(date.getKey()).zigzag(date.getValue()));
    }

    synchronized void restore(ByteReader in) {
        in.list(item -> bySubject.put(Math.toIntExact(item.zigzag()), item.zigzag()));
    }
}
