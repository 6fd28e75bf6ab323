package io.idgraph.server.intake;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Seniors.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Picks the identifier that a link's profile is looked up by: the best owner, and the first named among equals. A weaker
 * one may be somebody else's, as a shared tablet is.
 */
final class Strongest {
    private record Candidate(Role role, Identifier identifier, String asSent) {}

    /** Best first. All but the last are of own types, since those may be aliases. */
    private final List<Candidate> candidates = new ArrayList<>();

    void clear() {
        candidates.clear();
    }

    void consider(byte[] packed, String spelling) {
        Role role = Role.of(packed, 0);
        int place = 0;
        while (place < candidates.size() && !role.ownsBefore(candidates.get(place).role)) {
            if (candidates.get(place++).role != Role.OWN_TYPE) {
                return;
            }
        }
        if (role != Role.OWN_TYPE) {
            candidates.subList(place, candidates.size()).clear();
        }
        candidates.add(place, new Candidate(role, Identifier.at(packed, 0), spelling));
    }

    Submission.Lead asLead(int index, int indexInBatch) {
        Submission.Lead lead = null;
        for (Candidate each : candidates.reversed()) {
            lead = new Submission.Lead(index, indexInBatch, each.identifier, each.asSent, lead);
        }
        return Objects.requireNonNull(lead);
    }
}
