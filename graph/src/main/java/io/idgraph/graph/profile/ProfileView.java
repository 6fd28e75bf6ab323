package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A profile as users see it.
 *
 * @param members null unless they were asked for. In an export, the members of a giant may be spread over several views
 */
public record ProfileView(
        String id, long version, int size, @Nullable List<Identifier> members) {
    private static final long OBJECT_BYTES = 128;

    /** Writes a profile for {@link #read}, without making an object of each member. */
    public static void write(ProfileIds ids, Profile profile, boolean withMembers, ByteWriter out) {
        writeHead(ids, profile, out).bool(withMembers);
        if (withMembers) {
            int start = PackedMembers.begin(out);
            profile.writeMembers(out);
            PackedMembers.end(out, start, profile.size());
        }
    }

    static ByteWriter writeHead(ProfileIds ids, Profile profile, ByteWriter out) {
        return out.string(ids.text(profile.id())).varint(profile.version()).varint(profile.size());
    }

    /** The members share the reader's array. */
    public static ProfileView read(ByteReader in) {
        String id = in.string();
        long version = in.varint();
        int size = in.smallVarint();
        return new ProfileView(id, version, size, in.bool() ? new PackedMembers(in) : null);
    }

    /** For a view that was {@link #read}, or has no members. */
    public void writeTo(ByteWriter out) {
        out.string(id).varint(version).varint(size).optional((PackedMembers) members, PackedMembers::writeTo);
    }

    /** About how much memory the view holds. */
    public long heldBytes() {
        return OBJECT_BYTES + (members instanceof PackedMembers packed ? packed.byteSize() : 0);
    }
}
