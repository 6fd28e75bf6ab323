package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A profile as users see it.
 *
 * @param members null unless they were asked for
 */
public record ProfileView(
        String id, long version, int size, @Nullable List<Identifier> members) {
    /** Writes a profile for {@link #read}, without making an object of each member. */
    public static void write(ProfileIds ids, Profile profile, boolean withMembers, ByteWriter out) {
        out.string(ids.text(profile.id()))
                .varint(profile.version())
                .varint(profile.size())
                .bool(withMembers);
        if (withMembers) {
            profile.writeMembers(out.varint(profile.size()));
        }
    }

    public static ProfileView read(ByteReader in) {
        return new ProfileView(
                in.string(), in.varint(), in.smallVarint(), in.bool() ? in.list(Identifier::read) : null);
    }

    public void writeTo(ByteWriter out) {
        out.string(id).varint(version).varint(size).optional(members, (all, to) -> to.list(all, Identifier::writeTo));
    }
}
