package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;
import java.util.List;

/**
 * The identifiers that are blocked, that were ever unblocked, or that automatic repair is about to block. Each keeps
 * its number for ever, which serves as a cursor. A suspect takes the very entry that its block will need, so the
 * suspects need no queue that could overflow.
 */
public final class Blocklist {
    private final IdentifierList identifiers;
    private final BitSet blocked = new BitSet(0);
    private final BitSet everUnblocked = new BitSet(0);
    private final BitSet suspected = new BitSet(0);

    Blocklist(Keys keys) {
        identifiers = new IdentifierList(keys, 0, 0);
    }

    public boolean isBlocked(Identifier identifier) {
        return isBlocked(identifier.packed(), 0, identifier.packed().length);
    }

    /** The number of the first blocked identifier at or after this number, or -1. */
    public int nextBlocked(int from) {
        return blocked.nextSetBit(from);
    }

    public Identifier get(int number) {
        return identifiers.get(number);
    }

    /** The first few hubs that have passed a threshold and wait for their block. */
    public List<Identifier> suspects(int most) {
        return suspected.stream().limit(most).mapToObj(identifiers::get).toList();
    }

    public boolean isBlocked(byte[] array, int offset, int length) {
        int number = identifiers.indexOf(array, offset, length);
        return number != IdentifierList.ABSENT && blocked.get(number);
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
        suspected.set(numberToEdit(identifier));
    }

    void forgetSuspects() {
        suspected.clear();
    }

    public void block(Identifier identifier) {
        int number = numberToEdit(identifier);
        blocked.set(number);
        suspected.clear(number);
    }

    public void unblock(Identifier identifier) {
        int number = numberToEdit(identifier);
        blocked.clear(number);
        suspected.clear(number);
        everUnblocked.set(number);
    }

    /** Lists an email by its address from now on, if it is listed at all. */
    public void learnAddress(byte[] array, int offset, int length) {
        int number = identifiers.indexOf(array, offset, length);
        if (number != IdentifierList.ABSENT) {
            identifiers.respell(number, array, offset, length);
        }
    }

    public int size() {
        return identifiers.size();
    }

    long bytes() {
        return identifiers.heapBytes();
    }

    /** Writes the entries in a range of numbers, for {@link #readMore}. */
    public void writeTo(ByteWriter out, int from, int to) {
        for (int number = from; number < to; number++) {
            out.raw(identifiers.array(), identifiers.offset(number), identifiers.length(number));
            out.bool(blocked.get(number)).bool(everUnblocked.get(number)).bool(suspected.get(number));
        }
    }

    void readMore(ByteReader in) {
        while (in.hasMore()) {
            byte[] packed = Identifier.read(in).packed();
            int number = identifiers.add(packed, 0, packed.length);
            blocked.set(number, in.bool());
            everUnblocked.set(number, in.bool());
            suspected.set(number, in.bool());
        }
    }

    private int numberToEdit(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
        return number != IdentifierList.ABSENT
                ? number
                : identifiers.add(identifier.packed(), 0, identifier.packed().length);
    }
}
