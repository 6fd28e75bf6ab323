package io.idgraph.server.intake;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Seniors.Role;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Picks the identifier that a link's profile is looked up by: the best owner, and the first named among equals. A weaker
 * one may be somebody else's, as a shared tablet is.
 */
final class Strongest {
    private @Nullable Role role;
    private @Nullable Identifier identifier;
    private String asSent = "";

    void clear() {
        role = null;
        identifier = null;
    }

    void consider(byte[] packed, String spelling) {
        Role next = Role.of(packed, 0);
        if (role == null || next.ownsBefore(role)) {
            role = next;
            identifier = Identifier.at(packed, 0);
            asSent = spelling;
        }
    }

    Submission.Lead asLead(int index, int indexInBatch) {
        return new Submission.Lead(index, indexInBatch, Objects.requireNonNull(identifier), asSent);
    }
}
