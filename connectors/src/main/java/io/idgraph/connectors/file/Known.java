package io.idgraph.connectors.file;

import io.idgraph.client.Profile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A tenant's profiles, as far as an import's key may read them. */
public interface Known {
    int LOOKUPS_PER_CALL = 1_000;

    /** One call. */
    List<Optional<Profile>> resolveAll(List<String> identifiers, boolean withMembers);

    /** Those that the tenant has, of any number. */
    default Map<String, Profile> profilesOf(List<String> identifiers, boolean withMembers) {
        Map<String, Profile> profiles = new HashMap<>();
        for (int from = 0; from < identifiers.size(); from += LOOKUPS_PER_CALL) {
            List<String> some = identifiers.subList(from, Math.min(identifiers.size(), from + LOOKUPS_PER_CALL));
            List<Optional<Profile>> found = resolveAll(some, withMembers);
            for (int i = 0; i < some.size(); i++) {
                String identifier = some.get(i);
                found.get(i).ifPresent(profile -> profiles.put(identifier, profile));
            }
        }
        return profiles;
    }
}
