package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one member knows of the partners it has been paired with but is not linked to now: how many there are, and
 * which of them are held. The pairs themselves are in the pair table, which cannot be searched by one end.
 */
public final class UnlinkedPairs {
    /** Room for about 450 partners. A hub's list is dropped when it outgrows this, which keeps its holds cheap. */
    private static final int MAX_LIST_BYTES = 8192;

    private static final int OBJECT_BYTES = 56;
    private static final byte[] NO_LIST = {};

    private long partners;
    private long logins;
    private long emails;
    private long held;
    /** All the held partners, end to end, or none of them. */
    private byte[] heldList = NO_LIST;

    public long partners() {
        return partners;
    }

    /** Only logins and emails are counted by kind. */
    public long partners(Kind kind) {
        return kind == Kind.LOGIN ? logins : emails;
    }

    public long held() {
        return held;
    }

    /** Null if there have been too many to list. */
    public @Nullable List<Identifier> heldPartners() {
        if (!isListed()) {
            return null;
        }
        List<Identifier> list = new ArrayList<>();
        for (ByteReader in = new ByteReader(heldList); in.hasMore(); ) {
            list.add(Identifier.read(in));
        }
        return list;
    }

    void countPartner(Kind kind, int difference) {
        partners += difference;
        logins += kind == Kind.LOGIN ? difference : 0;
        emails += kind == Kind.EMAIL ? difference : 0;
    }

    void addHeld(byte[] array, int offset, int length) {
        if (isListed() && heldList.length + length <= MAX_LIST_BYTES) {
            heldList = Arrays.copyOf(heldList, heldList.length + length);
            System.arraycopy(array, offset, heldList, heldList.length - length, length);
        } else {
            heldList = NO_LIST;
        }
        held++;
    }

    void removeHeld(byte[] array, int offset, int length) {
        held--;
        for (int at = 0; at < heldList.length; at += PackedIdentifier.length(heldList, at)) {
            if (PackedIdentifier.equal(heldList, at, array, offset)) {
                byte[] shorter = Arrays.copyOf(heldList, heldList.length - length);
                System.arraycopy(heldList, at + length, shorter, at, shorter.length - at);
                heldList = shorter;
                return;
            }
        }
    }

    int heapBytes() {
        return OBJECT_BYTES + heldList.length;
    }

    static UnlinkedPairs read(ByteReader in) {
        UnlinkedPairs pairs = new UnlinkedPairs();
        pairs.partners = in.varint();
        pairs.logins = in.varint();
        pairs.emails = in.varint();
        pairs.held = in.varint();
        pairs.heldList = in.blob();
        return pairs;
    }

    void writeTo(ByteWriter out) {
        out.varint(partners).varint(logins).varint(emails).varint(held).blob(heldList);
    }

    private boolean isListed() {
        return held == 0 || heldList.length > 0;
    }
}
