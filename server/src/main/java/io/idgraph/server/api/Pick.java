package io.idgraph.server.api;

import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.Ranking;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.profile.Seniors.Role;
import io.idgraph.graph.profile.Standing;
import io.idgraph.server.http.Response;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The one profile that stands for several identifiers of a visitor: that of the strongest that is known. If an unknown one is
 * stronger there is none, since a new customer on a shared tablet is not its owner.
 *
 * @param matched as the caller spelt it
 * @param conflict whether the known ones have more than one profile
 */
record Pick(
        long asOf, @Nullable ProfileView profile, @Nullable String matched, boolean conflict) {
    /** {@code found} has a profile or null for each identifier asked that is not null. Those that are null count for nothing. */
    static Pick among(
            List<@Nullable Identifier> asked, List<String> spellings, @Nullable Policy policy, Resolution found) {
        Iterator<@Nullable ProfileView> profiles = found.profiles().iterator();
        Set<String> ids = new HashSet<>();
        Ranking ranking = policy == null ? Ranking.DEFAULT : Ranking.of(policy);
        Standing strongest = null;
        ProfileView picked = null;
        String matched = null;
        for (int place = 0; place < asked.size(); place++) {
            Identifier identifier = asked.get(place);
            if (identifier == null) {
                continue;
            }
            ProfileView profile = profiles.next();
            if (profile != null) {
                ids.add(profile.id());
            }
            Standing standing = ranking.standingOf(identifier.packed(), 0);
            if (strongest == null || standing.isAbove(strongest) || (picked == null && standing == strongest)) {
                strongest = standing;
                picked = profile;
                matched = profile == null ? null : spellings.get(place);
            }
        }
        return new Pick(found.asOf(), picked, matched, ids.size() > 1);
    }

    /** Whether it matters which types are aliases or weak, which only the tenant's home knows. */
    static boolean needsPolicy(List<Identifier> asked) {
        List<Role> roles = asked.stream().map(each -> Role.of(each.packed(), 0)).toList();
        return roles.size() > 1 && roles.contains(Role.OWN_TYPE) && !roles.contains(Role.LOGIN);
    }

    Response toResponse() {
        return Response.json(profile == null ? 0 : profile.heldBytes(), json -> {
            json.writeNumberField("as_of", asOf);
            if (profile == null) {
                json.writeNullField("profile");
            } else {
                json.writeObjectFieldStart("profile");
                JsonParts.profile(json, profile, asOf);
                json.writeEndObject();
            }
            json.writeStringField("matched", matched);
            json.writeBooleanField("conflict", conflict);
        });
    }
}
