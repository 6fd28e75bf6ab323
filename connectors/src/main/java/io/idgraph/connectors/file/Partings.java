package io.idgraph.connectors.file;

import io.idgraph.client.Profile;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Gatherers;

/** Which of a tenant's profiles have a retracted pair between them. Any new pair would go around it, and merge them again. */
final class Partings {
    private static final int LISTINGS_PER_CALL = 100;

    private final Map<String, Set<String>> byProfileId = new HashMap<>();

    /**
     * @param groups the identifiers of each. Only the profiles that one group spans are compared
     * @param profiles of those that the tenant has
     */
    Partings(List<List<String>> groups, Map<String, Profile> profiles, Destination tenant) {
        Map<String, String> memberById = new HashMap<>();
        for (List<String> group : groups) {
            // Each retraction between two of them has an end outside the largest.
            String largest = group.stream()
                    .map(profiles::get)
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingInt(Profile::size))
                    .map(Profile::profileId)
                    .orElse("");
            for (String identifier : group) {
                Profile profile = profiles.get(identifier);
                if (profile != null && !profile.profileId().equals(largest)) {
                    memberById.put(profile.profileId(), identifier);
                }
            }
        }
        List<List<String>> pairs = memberById.values().stream()
                .gather(Gatherers.windowFixed(LISTINGS_PER_CALL))
                .flatMap(some -> tenant.profilesOf(some, true).values().stream())
                .flatMap(profile -> profile.identifiers().stream())
                .gather(Gatherers.windowFixed(Known.LOOKUPS_PER_CALL))
                .flatMap(ends -> tenant.retractedPairs(ends).stream())
                .toList();
        Map<String, Profile> ofEnds = tenant.profilesOf(
                pairs.stream().flatMap(List::stream).distinct().toList(), false);
        for (List<String> pair : pairs) {
            Profile one = ofEnds.get(pair.getFirst());
            Profile other = ofEnds.get(pair.getLast());
            if (one != null && other != null) {
                byProfileId
                        .computeIfAbsent(one.profileId(), _ -> new HashSet<>())
                        .add(other.profileId());
                byProfileId
                        .computeIfAbsent(other.profileId(), _ -> new HashSet<>())
                        .add(one.profileId());
            }
        }
    }

    /** Whether the profile is parted from any of the others. */
    boolean part(String profileId, Set<String> others) {
        return byProfileId.getOrDefault(profileId, Set.of()).stream().anyMatch(others::contains);
    }
}
