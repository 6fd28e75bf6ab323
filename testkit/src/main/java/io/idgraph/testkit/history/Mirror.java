package io.idgraph.testkit.history;

import io.idgraph.testkit.model.Change;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What a consumer knows from an export and the changes after it, with no model: where identifiers and IDs lead. */
record Mirror(Map<String, String> idsOfMembers, Map<String, Set<String>> idsLeadingTo) {
    static Mirror empty() {
        return new Mirror(new HashMap<>(), new HashMap<>());
    }

    static Mirror of(Read.Export export) {
        Mirror mirror = empty();
        for (ProfileView profile : export.profiles()) {
            Objects.requireNonNullElse(profile.members(), Set.<String>of())
                    .forEach(member -> mirror.idsOfMembers.put(member, profile.id()));
            mirror.leadingTo(profile.id()).addAll(Objects.requireNonNullElse(profile.formerIds(), Set.of()));
        }
        return mirror;
    }

    void apply(Change<String> change) {
        change.removed().forEach(idsOfMembers::remove);
        idsOfMembers.putAll(change.moved());
        change.to().forEach(this::leadingTo);
        for (String old : change.from()) {
            Set<String> ids = leadingTo(old);
            ids.removeAll(change.gone());
            ids.removeAll(change.redirects().keySet());
            if (!change.to().contains(old)) {
                idsLeadingTo.remove(old);
                change.to().stream()
                        .findAny()
                        .ifPresent(survivor -> leadingTo(survivor).addAll(ids));
            }
        }
        change.redirects().forEach((old, id) -> leadingTo(id).add(old));
    }

    private Set<String> leadingTo(String id) {
        return idsLeadingTo.computeIfAbsent(id, _ -> new HashSet<>(Set.of(id)));
    }
}
