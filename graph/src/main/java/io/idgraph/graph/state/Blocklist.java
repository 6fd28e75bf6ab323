package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.List;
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

    // Every list shares these until its first entry, since most tenants never have one.
    private static final IdentifierList NO_IDENTIFIERS = new IdentifierList(new Keys(0), 0, 0);
    private static final LongArrayList NO_NUMBERS = new LongArrayList(0);
    private static final BitSet NO_BITS = new BitSet(0);

    private final Keys keys;
    private IdentifierList identifiers = NO_IDENTIFIERS;
    /** Of entries that are spelt as hashes. Respelling one in place would move all the later ones. */
    private IdentifierList addresses = NO_IDENTIFIERS;
    /** For each entry, the position at which its last block began. 0 under earlier editions of the rules. */
    private LongArrayList blockPositions = NO_NUMBERS;
    /** For each entry, the highest time that a block has had since then, or 0. */
    private LongArrayList blockTimes = NO_NUMBERS;

    private BitSet blocked = NO_BITS;
    private BitSet everUnblocked = NO_BITS;
    private BitSet suspected = NO_BITS;
    private BitSet mayBeACustomers = NO_BITS;

    /** Asked for every new identifier, and a cache miss away in the list. */
    private boolean isEmpty = true;

    Blocklist(Keys keys) {
        this.keys = keys;
    }

    public boolean isBlocked(Identifier identifier) {
        return isBlocked(identifier.packed(), 0, identifier.packed().length);
    }

    /** The number of the first blocked identifier at or after this number, or -1. */
    public int nextBlocked(int from) {
        return blocked.nextSetBit(from);
    }

    public Identifier get(int number) {
        Identifier listed = identifiers.get(number);
        int address = addresses.size() == 0 ? IdentifierList.ABSENT : addresses.indexOf(listed);
        return address == IdentifierList.ABSENT ? listed : addresses.get(address);
    }

    /** The position at which the identifier's last block began, whether or not it has been lifted. */
    public long lastBlockOf(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
        return number == IdentifierList.ABSENT ? NO_BLOCK : blockPositions.getLong(number);
    }

    /** The first few hubs that have passed a threshold and wait for their block. */
    public List<Identifier> suspects(int most) {
        return suspected.stream().limit(most).mapToObj(this::get).toList();
    }

    boolean isEmpty() {
        return isEmpty;
    }

    public boolean isBlocked(byte[] array, int offset, int length) {
        int number = isEmpty ? IdentifierList.ABSENT : identifiers.indexOf(array, offset, length);
        return number != IdentifierList.ABSENT && blocked.get(number);
    }

    /** Whether the identifier has ever been blocked, suspected or vouched for. */
    public boolean lists(byte[] array, int offset, int length) {
        return !isEmpty && identifiers.indexOf(array, offset, length) != IdentifierList.ABSENT;
    }

    boolean hasSuspects() {
        return !suspected.isEmpty();
    }

    /** False if the identifier is blocked or suspected already, or if an operator has vouched for it. */
    public boolean maySuspect(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
        return number == IdentifierList.ABSENT
                || !(blocked.get(number) || everUnblocked.get(number) || suspected.get(number));
    }

    public void suspect(Identifier identifier) {
        int number = numberToEdit(identifier); // First, since it may replace the sets.
        suspected.set(number);
    }

    /** Whether the identifier is neither blocked nor vouched for by an operator. */
    public boolean mayBeBlocked(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
        return number == IdentifierList.ABSENT || !(blocked.get(number) || everUnblocked.get(number));
    }

    public void acquit(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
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
        if (!blocked.get(number)) {
            blockPositions.set(number, position);
            blockTimes.set(number, 0);
            mayBeACustomers.clear(number);
        }
        blockTimes.set(number, Math.max(blockTimes.getLong(number), ts));
        block(identifier);
    }

    /** Notes that what the identifier's block has cut could be one person's. */
    public void takeForACustomers(Identifier identifier) {
        int number = numberToEdit(identifier); // First, since it may replace the sets.
        mayBeACustomers.set(number);
    }

    public boolean mayBeACustomers(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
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
        int number = identifiers.indexOf(identifier);
        if (number == IdentifierList.ABSENT || !blocked.get(number)) {
            return false;
        }
        long since = Math.max(blockTimes.getLong(number), blockPositions.getLong(number) == 0 ? upgradedAt : 0);
        return since > Math.max(ts, 0);
    }

    public void unblock(Identifier identifier) {
        int number = numberToEdit(identifier);
        blocked.clear(number);
        suspected.clear(number);
        everUnblocked.set(number);
    }

    /** Lists an email by its address from now on, if it is listed at all. */
    public void learnAddress(byte[] array, int offset, int length) {
        int number = isEmpty ? IdentifierList.ABSENT : identifiers.indexOf(array, offset, length);
        if (number != IdentifierList.ABSENT && get(number).kind() != Kind.EMAIL) {
            addresses.add(array, offset, length);
        }
    }

    public int size() {
        return identifiers.slots();
    }

    long bytes() {
        return identifiers.heapBytes() + addresses.heapBytes() + 2L * Long.BYTES * blockTimes.elements().length;
    }

    /** Writes the entries in a range of numbers, for {@link #readMore}. */
    public void writeTo(ByteWriter out, int from, int to) {
        for (int number = from; number < to; number++) {
            if (identifiers.isHole(number)) { // The others keep their numbers.
                new Fingerprint(number, 0).asIdentifier().writeTo(out);
            } else if (addresses.size() == 0) {
                out.raw(identifiers.array(), identifiers.offset(number), identifiers.length(number));
            } else {
                get(number).writeTo(out);
            }
            writeEntry(number, out);
        }
    }

    void readMore(ByteReader in) {
        while (in.hasMore()) {
            put(Identifier.read(in), in);
        }
    }

    /** Takes an identifier off the list, and returns its entry for {@link #put}, or null if it has none. */
    byte @Nullable [] take(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
        if (number == IdentifierList.ABSENT) {
            return null;
        }
        suspected.clear(number); // The pairs that made it a suspect go with it.
        ByteWriter entry = new ByteWriter();
        writeEntry(number, entry);
        int address = addresses.indexOf(identifier);
        if (address != IdentifierList.ABSENT) {
            addresses.remove(address);
        }
        identifiers.remove(number);
        Stream.of(blocked, everUnblocked, mayBeACustomers).forEach(set -> set.clear(number));
        blockPositions.set(number, 0);
        blockTimes.set(number, 0);
        return entry.toBytes();
    }

    /** For what {@link #take} gave, or null. */
    static boolean isBlock(byte @Nullable [] entry) {
        return entry != null && new ByteReader(entry).bool();
    }

    /** For an identifier that is not listed. */
    void put(Identifier identifier, ByteReader entry) {
        int number = add(identifier);
        blocked.set(number, entry.bool());
        everUnblocked.set(number, entry.bool());
        int flags = entry.u8();
        suspected.set(number, (flags & SUSPECTED) != 0);
        mayBeACustomers.set(number, (flags & MAY_BE_A_CUSTOMERS) != 0);
        if ((flags & DATED) != 0) {
            blockPositions.set(number, entry.varint());
            blockTimes.set(number, entry.zigzag());
        }
    }

    private void writeEntry(int number, ByteWriter out) {
        boolean dated = blockPositions.getLong(number) != 0 || blockTimes.getLong(number) != 0;
        out.bool(blocked.get(number)).bool(everUnblocked.get(number));
        out.u8((suspected.get(number) ? SUSPECTED : 0)
                | (dated ? DATED : 0)
                | (mayBeACustomers.get(number) ? MAY_BE_A_CUSTOMERS : 0));
        if (dated) {
            out.varint(blockPositions.getLong(number)).zigzag(blockTimes.getLong(number));
        }
    }

    private int numberToEdit(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
        return number != IdentifierList.ABSENT ? number : add(identifier);
    }

    private int add(Identifier identifier) {
        if (isEmpty) {
            identifiers = new IdentifierList(keys, 0, 0);
            addresses = new IdentifierList(keys, 0, 0);
            blockPositions = new LongArrayList(0);
            blockTimes = new LongArrayList(0);
            blocked = new BitSet(0);
            everUnblocked = new BitSet(0);
            suspected = new BitSet(0);
            mayBeACustomers = new BitSet(0);
        }
        blockPositions.add(0);
        blockTimes.add(0);
        isEmpty = false;
        return identifiers.add(identifier.packed(), 0, identifier.packed().length);
    }
}
