package io.idgraph.replication.model;

import io.idgraph.platform.Parcel;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of one log entry.
 *
 * @param checksum of the payload as it was proposed. It travels with the entry, so damage on the way is never believed
 */
public record Entry(int term, Kind kind, byte[] payload, int checksum) {
    private static final Kind[] KINDS = Kind.values();

    /** Only proposals reach the state machine, and the mark or {@link RecoveryMarker} of a new term. */
    public enum Kind {
        PROPOSAL,
        NEW_TERM,
        MEMBERS,
        /** A proposal that counts only with a confirmation. */
        PROVISIONAL,
        /** Has the commit index that its leader had reached. */
        CONFIRMATION
    }

    public Entry(int term, Kind kind, byte[] payload) {
        this(term, kind, payload, Checksum.of(payload, 0, payload.length));
    }

    public static Entry of(int term, Membership members) {
        return new Entry(term, Kind.MEMBERS, members.write(new ByteWriter()).toBytes());
    }

    /** Releases before 0.4.0 left the payload empty, and state machines hear nothing of those terms. */
    public static Entry ofNewTerm(int term, @Nullable RecoveryMarker doubt) {
        return new Entry(term, Kind.NEW_TERM, doubt == null ? new byte[1] : doubt.toBytes());
    }

    public static Entry ofConfirmation(int term, long commitIndex) {
        return new Entry(
                term,
                Kind.CONFIRMATION,
                new ByteWriter(Long.BYTES).i64(commitIndex).toBytes());
    }

    public boolean isProposal() {
        return kind == Kind.PROPOSAL || kind == Kind.PROVISIONAL;
    }

    /** Zero unless it is a confirmation. */
    public long confirmedIndex() {
        return kind == Kind.CONFIRMATION ? new ByteReader(payload).i64() : 0;
    }

    public Membership members() {
        return Membership.read(new ByteReader(payload));
    }

    public boolean isIntact() {
        return checksum == Checksum.of(payload, 0, payload.length);
    }

    /** For the log, whose frames have checksums. The payload comes last, so that the log can find it again. */
    public void write(ByteWriter out) {
        writeHead(out).raw(payload);
    }

    /** Ends a message with a list of entries, whose payloads are not copied. */
    static Parcel endWith(List<Entry> entries, ByteWriter out) {
        List<ByteReader> parts = new ArrayList<>(1 + 2 * entries.size());
        parts.add(out.varint(entries.size()).reader());
        for (Entry entry : entries) {
            parts.add(entry.writeHead(new ByteWriter().i32(entry.checksum)).reader());
            parts.add(new ByteReader(entry.payload));
        }
        return new Parcel(parts);
    }

    static Entry readFromMessage(ByteReader in) {
        int checksum = in.i32();
        return wellFormed(new Entry(in.smallVarint(), in.constant(KINDS), in.blob(), checksum));
    }

    private ByteWriter writeHead(ByteWriter out) {
        return out.varint(term).constant(kind).varint(payload.length);
    }

    public static Entry read(ByteReader in) {
        return wellFormed(new Entry(in.smallVarint(), in.constant(KINDS), in.blob()));
    }

    private static Entry wellFormed(Entry entry) {
        if (entry.kind == Kind.MEMBERS && entry.members().voters().isEmpty()) {
            throw new MalformedException("a group needs a voter");
        }
        if (entry.kind == Kind.NEW_TERM && entry.payload.length > 1 && entry.payload.length != RecoveryMarker.BYTES) {
            throw new MalformedException("a new term carries a doubt, a mark or nothing");
        }
        if (entry.kind == Kind.CONFIRMATION && entry.payload.length != Long.BYTES) {
            throw new MalformedException("a confirmation carries an index");
        }
        return entry;
    }
}
