package io.idgraph.graph.answer;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Hold;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a tenant has on one person, for an access request.
 *
 * @param profile null if the identifier is unknown. It lists its members unless they are too many for one answer
 * @param held the held pairs of all members
 * @param blocked a blocked identifier is alone in its profile, so this is the one asked for, or none
 * @param truncated whether members, links or held pairs are left out
 */
public record Subject(
        long asOf,
        @Nullable ProfileView profile,
        List<Link> links,
        List<Hold> held,
        List<Identifier> blocked,
        boolean truncated) {
    public static final int HELD_MAX = 2000;

    public static Subject read(ByteReader in) {
        return new Subject(
                in.varint(),
                in.optional(ProfileView::read),
                in.list(Link::read),
                in.list(Hold::read),
                in.list(Identifier::read),
                in.bool());
    }

    public void writeTo(ByteWriter out) {
        out.varint(asOf).optional(profile, ProfileView::writeTo).list(links, Link::writeTo);
        out.list(held, Hold::writeTo).list(blocked, Identifier::writeTo).bool(truncated);
    }
}
