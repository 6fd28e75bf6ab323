package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A profile as users see it.
 *
 * @param members null unless they were asked for. In an export, the members of a giant may be spread over several views
 * @param formerIds the IDs that redirect to these members. Only an export has them
 */
public record ProfileView(
        String id, long version, int size, @Nullable List<Identifier> members, List<String> formerIds) {
    private static final long OBJECT_BYTES = 128;

    public ProfileView(String id, long version, int size, @Nullable List<Identifier> members) {
        this(id, version, size, members, List.of());
    }

    /** For {@link #readExported}. */
    public static void writeExported(ProfileIds ids, Profile profile, ByteWriter out) {
        write(ids, profile, true, out);
        writeFormerIds(ids, profile.formerIds().ofAll(profile), out);
    }

    static void writeFormerIds(ProfileIds ids, LongList formerIds, ByteWriter out) {
        out.varint(formerIds.size());
        formerIds.forEach((long id) -> out.string(ids.text(id)));
    }

    public static ProfileView readExported(ByteReader in) {
        ProfileView view = read(in);
        return new ProfileView(view.id, view.version, view.size, view.members, in.list(ByteReader::string));
    }

    /** Writes a profile for {@link #read}, without making an object of each member. */
    public static void write(ProfileIds ids, Profile profile, boolean withMembers, ByteWriter out) {
        writeHead(ids, profile, out).bool(withMembers);
        if (withMembers) {
            int start = PackedMembers.begin(out);
            profile.writeMembers(out);
            PackedMembers.end(out, start, profile.size());
        }
    }

    public static void write(ProfileIds ids, Profile profile, MemberFilter filter, ByteWriter out) {
        int start = PackedMembers.begin(writeHead(ids, profile, out).bool(true));
        PackedMembers.end(out, start, new MemberSelection().write(profile, filter, out));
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
        return OBJECT_BYTES
                + OBJECT_BYTES / 2 * formerIds.size()
                + (members instanceof PackedMembers packed ? packed.byteSize() : 0);
    }
}
