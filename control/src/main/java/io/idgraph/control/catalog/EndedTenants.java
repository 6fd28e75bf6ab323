package io.idgraph.control.catalog;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What is remembered of the tenants that have been deleted or replaced, and where each name's next tenant begins. */
public final class EndedTenants {
    static final int NAMES_KEPT = 50_000;

    /** Room for 8 billion events and 134 million profile IDs, and a little over an hour of the clock that leaps follow. */
    public static final long POSITIONS_BETWEEN_RESTORES = 1L << 33;

    private final BitSet ids = new BitSet();
    private final SequencedMap<String, Deletion> byName = new LinkedHashMap<>();
    /** Once names have been forgotten, any name may be one of them. */
    private long forgottenPosition;

    private record Deletion(long position, long version) {}

    public boolean contains(int id) {
        return id > 0 && ids.get(id);
    }

    /** Where a new tenant of this name is to begin. Usually 0. */
    public long positionPast(String name) {
        Deletion deletion = byName.get(name);
        return deletion == null ? forgottenPosition : deletion.position();
    }

    /** If so, a request that was made at that version of the catalog may be meant for the deleted tenant. */
    public boolean wasDeletedAfter(String name, long version) {
        Deletion deletion = byName.get(name);
        return deletion != null && deletion.version() > version;
    }

    int highestId() {
        return Math.max(0, ids.length() - 1);
    }

    void add(int id) {
        ids.set(id);
    }

    /**
     * Tenants that share a seed spell their IDs alike, so each restore is given its own part of the counters. The
     * next part stays noted though the tenant is deleted, since clients may have kept its IDs.
     */
    void noteRestore(String name, long seed, long position) {
        String lineage = "seed " + seed; // No tenant's name has a space.
        long past = Math.max(Math.max(position, positionPast(name)), positionPast(lineage));
        noteDeletion(lineage, past + POSITIONS_BETWEEN_RESTORES, 0);
        Deletion earlier = byName.get(name);
        noteDeletion(name, past, earlier == null ? 0 : earlier.version());
    }

    void noteDeletion(String name, long position, long version) {
        byName.putLast(name, new Deletion(Math.max(position, positionPast(name)), version));
        if (byName.size() > NAMES_KEPT) {
            forgottenPosition = Math.max(
                    forgottenPosition, byName.pollFirstEntry().getValue().position());
        }
    }

    void writeTo(ByteWriter out) {
        out.blob(ids.toByteArray()).varint(forgottenPosition).varint(byName.size());
        byName.forEach(
                (name, deletion) -> out.string(name).varint(deletion.position()).varint(deletion.version()));
    }

    void restore(ByteReader in) {
        ids.or(BitSet.valueOf(in.blob()));
        forgottenPosition = in.varint();
        for (int left = in.count(); left > 0; left--) {
            byName.put(in.string(), new Deletion(in.varint(), in.varint()));
        }
    }
}
