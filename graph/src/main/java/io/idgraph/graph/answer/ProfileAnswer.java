package io.idgraph.graph.answer;

import io.idgraph.graph.profile.ProfileView;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a profile ID leads to.
 *
 * @param profile null if the ID is unknown or gone
 * @param redirectedFrom the ID that was asked for, if it has been merged away
 */
public record ProfileAnswer(
        long asOf, @Nullable ProfileView profile, @Nullable String redirectedFrom, boolean gone) {
    public ProfileAnswer(long asOf, @Nullable ProfileView profile, @Nullable String redirectedFrom) {
        this(asOf, profile, redirectedFrom, false);
    }

    /** For an ID that an erasure or an expiry has ended. */
    public static ProfileAnswer gone(long asOf) {
        return new ProfileAnswer(asOf, null, null, true);
    }

    public static ProfileAnswer read(ByteReader in) {
        return new ProfileAnswer(
                in.varint(), in.optional(ProfileView::read), in.optional(ByteReader::string), in.bool());
    }

    public void writeTo(ByteWriter out) {
        out.varint(asOf)
                .optional(profile, ProfileView::writeTo)
                .optionalString(redirectedFrom)
                .bool(gone);
    }
}
