package io.idgraph.graph.state;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.List;

/**
 * The identifiers that are blocked, that were ever unblocked, or that automatic repair is about to block. Each keeps
 * its number for ever, which serves as a cursor. A suspect takes the very entry that its block will need, so the
 * suspects need no queue that could overflow. An erased identifier's entry has its stand-in, and is not listed until it comes back.
 */
public final class Blocklist {
    private final IdentifierList identifiers;
    private final BitSet blocked = new BitSet(0);
    private final BitSet everUnblocked = new BitSet(0);
    private final BitSet suspected = new BitSet(0);

    private final BitSet concealed = new BitSet(0);
    /** Of all that were ever concealed. It spares any other identifier its fingerprint. */
    private final LongSet concealedKeys = new LongOpenHashSet(0);

    private final Keys keys;

    Blocklist(Keys keys) {
        this.keys = keys;
        identifiers = new IdentifierList(keys, 0, 0);
    }

    public boolean isBlocked(Identifier identifier) {
        int number = numberOf(identifier);
        return number != IdentifierList.ABSENT && blocked.get(number);
    }

    /** The number of the first blocked identifier at or after this number, or -1. */
    public int nextBlocked(int from) {
        int next = blocked.nextSetBit(from);
        while (next >= 0 && concealed.get(next)) {
            next = blocked.nextSetBit(next + 1);
        }
        return next;
    }

    public Identifier get(int number) {
        return identifiers.get(number);
    }

    /** The first few hubs that have passed a threshold and wait for their block. */
    public List<Identifier> suspects(int most) {
        return suspected.stream().limit(most).mapToObj(identifiers::get).toList();
    }

    /** For an identifier that exists. */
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

    /** A hub that has been removed needs no block. */
    public void acquit(Identifier identifier) {
        int number = suspected.isEmpty() ? IdentifierList.ABSENT : identifiers.indexOf(identifier);
        if (number != IdentifierList.ABSENT) {
            suspected.clear(number);
        }
    }

    public void conceal(Identifier erased) {
        int number = identifiers.indexOf(erased);
        if (number != IdentifierList.ABSENT) {
            identifiers.replace(number, Fingerprint.of(keys, erased).standIn());
            suspected.clear(number);
            noteIfStandIn(number);
        }
    }

    /** Call for each identifier that comes into being, with its key. */
    public void reveal(long key, byte[] array, int offset) {
        int number = concealedKeys.contains(key) ? numberOf(Identifier.at(array, offset)) : IdentifierList.ABSENT;
        if (number != IdentifierList.ABSENT && concealed.get(number)) {
            identifiers.replace(number, Identifier.at(array, offset));
            concealed.clear(number);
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
            int number = add(Identifier.read(in));
            blocked.set(number, in.bool());
            everUnblocked.set(number, in.bool());
            suspected.set(number, in.bool());
        }
    }

    private int numberToEdit(Identifier identifier) {
        int number = numberOf(identifier);
        return number != IdentifierList.ABSENT ? number : add(identifier);
    }

    private int numberOf(Identifier identifier) {
        int number = identifiers.indexOf(identifier);
        return number == IdentifierList.ABSENT
                        && !concealed.isEmpty()
                        && concealedKeys.contains(keys.identifier(identifier.packed()))
                ? identifiers.indexOf(Fingerprint.of(keys, identifier).standIn())
                : number;
    }

    private int add(Identifier identifier) {
        int number = identifiers.add(identifier.packed(), 0, identifier.packed().length);
        noteIfStandIn(number);
        return number;
    }

    private void noteIfStandIn(int number) {
        Fingerprint standsFor = Fingerprint.ofStandIn(identifiers.array(), identifiers.offset(number));
        if (standsFor != null) {
            concealed.set(number);
            concealedKeys.add(standsFor.key());
        }
    }
}
