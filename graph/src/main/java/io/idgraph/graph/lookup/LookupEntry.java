package io.idgraph.graph.lookup;

import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What the lookup table has for an identifier. */
public sealed interface LookupEntry {
    /** In place of a size, which is never 0. */
    int POINTER = 0;

    /** A small profile's answer. It is true from its version on, since every change rewrites it in the same epoch. */
    record Copy(long id, long version, int size) implements LookupEntry {
        public ProfileView view(ProfileIds ids) {
            return new ProfileView(ids.text(id), version, size, null);
        }
    }

    /** Only a hint: if that profile does not list the identifier, the index says which does. */
    record Pointer(long handle) implements LookupEntry {}

    /** Null if the slice has no entry for the identifier. */
    static @Nullable LookupEntry find(Slice slice, LookupKey key) {
        byte[] value = slice.lookupEntry(key.key(), key.name());
        return value == null ? null : read(new ByteReader(value));
    }

    static LookupEntry read(ByteReader in) {
        int size = in.smallVarint();
        return size == POINTER ? new Pointer(in.varint()) : new Copy(in.varint(), in.varint(), size);
    }

    default void writeTo(ByteWriter out) {
        switch (this) {
            case Copy(long id, long version, int size) ->
                out.varint(size).varint(id).varint(version);
            case Pointer(long handle) -> out.varint(POINTER).varint(handle);
        }
    }

    static void remove(Slice slice, LookupKey key) {
        slice.deleteLookupEntry(key.key(), key.name());
    }

    static void writeRemoval(LookupKey key, ByteWriter out) {
        Mutations.deleteLookupEntry(out, key.key(), key.name());
    }

    /** Writes the mutation that gives an identifier an entry, as {@link #writeTo} has put that. */
    static void writeMutation(LookupKey key, ByteWriter entry, ByteWriter out) {
        Mutations.putLookupEntry(out, key.key(), key.rest(), entry);
    }
}
