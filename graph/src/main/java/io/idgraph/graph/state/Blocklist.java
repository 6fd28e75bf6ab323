package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.state.BlockEntries.Entry;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The identifiers that are blocked, that were ever unblocked, or that automatic repair is about to block. Each keeps
 * its number for ever, which serves as a cursor. A suspect takes the very entry that its block will need, so the
 * suspects need no queue that could overflow.
 */
public final class Blocklist {
    /** What {@link #lastBlockOf} gives for an identifier that is not listed. */
    public static final long NO_BLOCK = -1;

    // An entry's last stored byte.
    private static final int SUSPECTED = 1;
    private static final int DATED = 2;
    private static final int MAY_BE_A_CUSTOMERS = 4;

    // Every list shares this until its first entry, since most tenants never have one.
    private static final BitSet NO_BITS = new BitSet(0);

    private final Keys keys;
    private final Memory memory;
    private @Nullable BlockEntries entries;
    private int size;

    private BitSet blocked = NO_BITS;
    private BitSet everUnblocked = NO_BITS;
    private BitSet suspected = NO_BITS;
    private BitSet mayBeACustomers = NO_BITS;

    Blocklist(Keys keys, Memory memory) {
        this.keys = keys;
        this.memory = memory;
    }

    public boolean isBlocked(Identifier identifier) {
        int number = numberOf(identifier);
        return number != IdentifierList.ABSENT && blocked.get(number);
    }

    /** The number of the first blocked identifier at or after this number, or -1. */
    public int nextBlocked(int from) {
        return blocked.nextSetBit(from);
    }

    public Identifier get(int number) {
        return entry(number).identifier();
    }

    /** The position at which the identifier's last block began, whether or not it has been lifted. */
    public long lastBlockOf(Identifier identifier) {
        int number = numberOf(identifier);
        return number == IdentifierList.ABSENT ? NO_BLOCK : entry(number).position();
    }

    /** The first few hubs that have passed a threshold and wait for their block. */
    public List<Identifier> suspects(int most) {
        return suspected.stream().limit(most).mapToObj(this::get).toList();
    }

    boolean isEmpty() {
        return entries == null;
    }

    public boolean isBlocked(long key, byte[] array, int offset, int length) {
        int number = numberOf(key, array, offset, length);
        return number != IdentifierList.ABSENT && blocked.get(number);
    }

    /** Whether the identifier has ever been blocked, suspected or vouched for. */
    public boolean lists(long key, byte[] array, int offset, int length) {
        return numberOf(key, array, offset, length) != IdentifierList.ABSENT;
    }

    boolean hasSuspects() {
        return !suspected.isEmpty();
    }

    /** False if the identifier is blocked or suspected already, or if an operator has vouched for it. */
    public boolean maySuspect(Identifier identifier) {
        int number = numberOf(identifier);
        return number == IdentifierList.ABSENT
                || !(blocked.get(number) || everUnblocked.get(number) || suspected.get(number));
    }

    public void suspect(Identifier identifier) {
        int number = numberToEdit(identifier); // First, since it may replace the sets.
        suspected.set(number);
    }

    /** Whether the identifier is neither blocked nor vouched for by an operator. */
    public boolean mayBeBlocked(Identifier identifier) {
        int number = numberOf(identifier);
        return number == IdentifierList.ABSENT || !(blocked.get(number) || everUnblocked.get(number));
    }

    public void acquit(Identifier identifier) {
        int number = numberOf(identifier);
        if (number != IdentifierList.ABSENT) {
            suspected.clear(number);
        }
    }

    void forgetSuspects() {
        suspected.clear();
    }

    public void block(Identifier identifier) {
        int number = numberToEdit(identifier);
        blocked.set(number);
        suspected.clear(number);
    }

    /** Also remembers which block this is, and its time. */
    public void block(Identifier identifier, long position, long ts) {
        int number = numberToEdit(identifier);
        Entry last = entry(number);
        if (blocked.get(number)) {
            entries().replace(number, new Entry(last.identifier(), last.position(), Math.max(last.time(), ts)));
        } else {
            entries().replace(number, new Entry(last.identifier(), position, Math.max(0, ts)));
            mayBeACustomers.clear(number);
        }
        block(identifier);
    }

    /** Notes that what the identifier's block has cut could be one person's. */
    public void takeForACustomers(Identifier identifier) {
        int number = numberToEdit(identifier); // First, since it may replace the sets.
        mayBeACustomers.set(number);
    }

    public boolean mayBeACustomers(Identifier identifier) {
        int number = numberOf(identifier);
        return number != IdentifierList.ABSENT && mayBeACustomers.get(number);
    }

    /**
     * Unblocks the identifier and returns true, unless its block is newer than this time. One without a time never is.
     *
     * @param upgradedAt stands in for the time of a block from an earlier edition, which kept none
     */
    public boolean lift(Identifier identifier, long ts, long upgradedAt) {
        boolean lifts = !isBlockedAfter(identifier, ts, upgradedAt);
        if (lifts) {
            unblock(identifier);
        }
        return lifts;
    }

    private boolean isBlockedAfter(Identifier identifier, long ts, long upgradedAt) {
        int number = numberOf(identifier);
        if (number == IdentifierList.ABSENT || !blocked.get(number)) {
            return false;
        }
        Entry last = entry(number);
        long since = Math.max(last.time(), last.position() == 0 ? upgradedAt : 0);
        return since > Math.max(ts, 0);
    }

    public void unblock(Identifier identifier) {
        int number = numberToEdit(identifier);
        blocked.clear(number);
        suspected.clear(number);
        everUnblocked.set(number);
    }

    /** Lists an email by its address from now on, if it is listed at all. */
    public void learnAddress(long key, byte[] array, int offset, int length) {
        int number = numberOf(key, array, offset, length);
        if (number != IdentifierList.ABSENT && get(number).kind() != Kind.EMAIL) {
            Entry ofHash = entry(number);
            entries().replace(number, new Entry(Identifier.at(array, offset), ofHash.position(), ofHash.time()));
        }
    }

    public int size() {
        return size;
    }

    /** Nearly all of it is outside the Java heap. */
    long bytes() {
        return entries == null ? 0 : entries.bytes();
    }

    void close() {
        if (entries != null) {
            entries.clear();
        }
    }

    /** Writes the entries in a range of numbers, for {@link #readMore}. */
    public void writeTo(ByteWriter out, int from, int to) {
        for (int number = from; number < to; number++) {
            Entry entry = entries().get(number);
            entry = entry == null ? new Entry(holeAt(number), 0, 0) : entry;
            entry.identifier().writeTo(out);
            writeEntry(number, entry, out);
        }
    }

    void readMore(ByteReader in) {
        while (in.hasMore()) {
            put(Identifier.read(in), in);
        }
    }

    /** Takes an identifier off the list, and returns its entry for {@link #put}, or null if it has none. */
    byte @Nullable [] take(Identifier identifier) {
        int number = numberOf(identifier);
        if (number == IdentifierList.ABSENT) {
            return null;
        }
        suspected.clear(number); // The pairs that made it a suspect go with it.
        ByteWriter entry = new ByteWriter();
        writeEntry(number, entry(number), entry);
        entries().remove(number, identifier);
        Stream.of(blocked, everUnblocked, mayBeACustomers).forEach(set -> set.clear(number));
        return entry.toBytes();
    }

    /** For what {@link #take} gave, or null. */
    static boolean isBlock(byte @Nullable [] entry) {
        return entry != null && new ByteReader(entry).bool();
    }

    /** For an identifier that is not listed. */
    void put(Identifier identifier, ByteReader entry) {
        int number = nextNumber();
        blocked.set(number, entry.bool());
        everUnblocked.set(number, entry.bool());
        int flags = entry.u8();
        suspected.set(number, (flags & SUSPECTED) != 0);
        mayBeACustomers.set(number, (flags & MAY_BE_A_CUSTOMERS) != 0);
        boolean dated = (flags & DATED) != 0;
        if (!Fingerprint.isAt(identifier.packed(), 0) || !identifier.equals(holeAt(number))) {
            entries().add(number, new Entry(identifier, dated ? entry.varint() : 0, dated ? entry.zigzag() : 0));
        }
    }

    /** Stands in a checkpoint for an entry that was taken, so that the others keep their numbers. */
    private static Identifier holeAt(int number) {
        return new Fingerprint(number, 0).asIdentifier();
    }

    private void writeEntry(int number, Entry entry, ByteWriter out) {
        boolean dated = entry.position() != 0 || entry.time() != 0;
        out.bool(blocked.get(number)).bool(everUnblocked.get(number));
        out.u8((suspected.get(number) ? SUSPECTED : 0)
                | (dated ? DATED : 0)
                | (mayBeACustomers.get(number) ? MAY_BE_A_CUSTOMERS : 0));
        if (dated) {
            out.varint(entry.position()).zigzag(entry.time());
        }
    }

    private int numberOf(Identifier identifier) {
        byte[] packed = identifier.packed();
        return isEmpty() ? IdentifierList.ABSENT : numberOf(keys.identifier(packed), packed, 0, packed.length);
    }

    private int numberOf(long key, byte[] array, int offset, int length) {
        return entries == null ? IdentifierList.ABSENT : entries.numberOf(key, array, offset, length);
    }

    private int numberToEdit(Identifier identifier) {
        int number = numberOf(identifier);
        if (number == IdentifierList.ABSENT) {
            number = nextNumber();
            entries().add(number, new Entry(identifier, 0, 0));
        }
        return number;
    }

    private int nextNumber() {
        if (entries == null) {
            entries = new BlockEntries(keys, memory);
            blocked = new BitSet(0);
            everUnblocked = new BitSet(0);
            suspected = new BitSet(0);
            mayBeACustomers = new BitSet(0);
        }
        return size++;
    }

    private Entry entry(int number) {
        return Objects.requireNonNull(entries().get(number));
    }

    private BlockEntries entries() {
        return Objects.requireNonNull(entries);
    }
}
