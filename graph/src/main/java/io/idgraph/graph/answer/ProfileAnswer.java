package io.idgraph.graph.answer;

import io.idgraph.graph.profile.ProfileView;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a profile ID leads to.
 *
 * @param profile null if the ID is unknown
 * @param redirectedFrom the ID that was asked for, if it has been merged away
 * @param ended whether the ID is gone for ever, since its owner was removed
 */
public record ProfileAnswer(
        long asOf, @Nullable ProfileView profile, @Nullable String redirectedFrom, boolean ended) {
    public ProfileAnswer(long asOf, @Nullable ProfileView profile, @Nullable String redirectedFrom) {
        this(asOf, profile, redirectedFrom, false);
    }

    public static ProfileAnswer read(ByteReader in) {
        return new ProfileAnswer(
                in.varint(), in.optional(ProfileView::read), in.optional(ByteReader::string), in.bool());
    }

    public void writeTo(ByteWriter out) {
        out.varint(asOf)
                .optional(profile, ProfileView::writeTo)
                .optionalString(redirectedFrom)
                .bool(ended);
    }
}
