package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.function.Consumer;

/** Whole lines of one kind, of entries that began on one day. */
@SuppressWarnings("ArrayRecordComponent")
record Lines(AuditEntry.Kind kind, long day, byte[] bytes) {
    static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

    /** A file's name has four digits for the year. */
    private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    static Lines of(AuditEntry.Kind kind, List<AuditEntry> entries) {
        var out = new ByteWriter();
        entries.forEach(entry -> entry.writeLine(out));
        return new Lines(kind, entries.getFirst().at() / DAY_MILLIS, out.toBytes());
    }

    static Lines read(ByteReader in) {
        var lines = new Lines(in.constant(AuditEntry.Kind.values()), in.varint(), in.blob());
        if (lines.day < 0 || lines.day > LAST_DAY) {
            throw new MalformedException("audit entries are of no day");
        }
        return lines;
    }

    /** Passes over damaged lines, since another node has a copy. */
    static void parse(byte[] bytes, Consumer<AuditEntry> taker) {
        for (int start = 0, end = 0; end < bytes.length; ) {
            if (bytes[end++] == '\n') {
                AuditEntry entry = AuditEntry.parse(bytes, start, end);
                if (entry != null) {
                    taker.accept(entry);
                }
                start = end;
            }
        }
    }

    ByteWriter request() {
        return new ByteWriter().constant(kind).varint(day).blob(bytes);
    }
}
