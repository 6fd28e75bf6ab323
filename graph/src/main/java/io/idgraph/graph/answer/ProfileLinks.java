package io.idgraph.graph.answer;

import io.idgraph.graph.profile.ProfileView;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The linked pairs of an identifier's profile, nearest to that identifier first.
 *
 * @param profile without members; null if the identifier is unknown
 * @param truncated whether the profile has more pairs than are listed
 */
public record ProfileLinks(long asOf, @Nullable ProfileView profile, List<Link> links, boolean truncated) {
    public static final int LINKS_MAX = 2000;

    public static ProfileLinks read(ByteReader in) {
        return new ProfileLinks(in.varint(), in.optional(ProfileView::read), in.list(Link::read), in.bool());
    }

    public void writeTo(ByteWriter out) {
        out.varint(asOf)
                .optional(profile, ProfileView::writeTo)
                .list(links, Link::writeTo)
                .bool(truncated);
    }
}
