package io.idgraph.connectors.file;

import io.idgraph.client.Profile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A tenant whose profiles a test lists. */
final class FakeDestination implements Destination {
    final List<List<String>> profiles = new ArrayList<>();
    final List<List<String>> retracted = new ArrayList<>();
    final Map<String, List<String>> held = new HashMap<>();
    boolean isReadable = true;
    boolean beginsAnotherName;

    @Override
    public boolean mayBeginAnotherName() {
        return beginsAnotherName;
    }

    @Override
    public List<String> heldWith(String identifier) {
        return held.getOrDefault(identifier, List.of());
    }

    @Override
    public boolean isReadable() {
        return isReadable;
    }

    @Override
    public boolean wasEmpty() {
        return profiles.isEmpty();
    }

    @Override
    public List<List<String>> retractedPairs(List<String> identifiers) {
        return retracted.stream()
                .filter(pair -> !Collections.disjoint(pair, identifiers))
                .toList();
    }

    @Override
    public List<Optional<Profile>> resolveAll(List<String> identifiers, boolean withMembers) {
        return identifiers.stream()
                .map(identifier -> profiles.stream()
                        .filter(members -> members.contains(identifier))
                        .findAny()
                        .map(members -> new Profile(
                                members.getFirst(),
                                1,
                                1,
                                members.size(),
                                withMembers ? members : List.of(),
                                null,
                                List.of())))
                .toList();
    }
}
