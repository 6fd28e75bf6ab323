package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Asks a node which of some lines it has. They are of one kind, and lie between two times. */
record LineQuestion(AuditEntry.Kind kind, long from, long to, List<Long> keys) {
    /** @param keepsFrom the node has dropped its earlier lines of the kind for want of room */
    record Answer(List<Long> found, long keepsFrom) {
        static Answer read(ByteReader in) {
            return new Answer(in.list(ByteReader::i64), in.i64());
        }

        ByteWriter encode() {
            return new ByteWriter().list(found, (key, out) -> out.i64(key)).i64(keepsFrom);
        }
    }

    static LineQuestion about(AuditEntry.Kind kind, Collection<AuditEntry> lines) {
        LongSummaryStatistics times = lines.stream().mapToLong(AuditEntry::at).summaryStatistics();
        return new LineQuestion(
                kind,
                times.getMin(),
                times.getMax(),
                lines.stream().map(LineQuestion::keyOf).toList());
    }

    static LineQuestion read(ByteReader in) {
        return new LineQuestion(in.constant(AuditEntry.Kind.values()), in.i64(), in.i64(), in.list(ByteReader::i64));
    }

    /** The lines of one entry differ only in its count and status. */
    static long keyOf(AuditEntry line) {
        return HashCommon.murmurHash3(line.id()) + ((long) line.status().hashCode() << Integer.SIZE) + line.count();
    }

    ByteWriter encode() {
        return new ByteWriter().constant(kind).i64(from).i64(to).list(keys, (key, out) -> out.i64(key));
    }
}
