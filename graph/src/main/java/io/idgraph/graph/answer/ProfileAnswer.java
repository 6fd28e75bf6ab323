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
 */
public record ProfileAnswer(
        long asOf, @Nullable ProfileView profile, @Nullable String redirectedFrom) {
    public static ProfileAnswer read(ByteReader in) {
        return new ProfileAnswer(in.varint(), in.optional(ProfileView::read), in.optional(ByteReader::string));
    }

    public void writeTo(ByteWriter out) {
        out.varint(asOf).optional(profile, ProfileView::writeTo).optionalString(redirectedFrom);
    }
}
