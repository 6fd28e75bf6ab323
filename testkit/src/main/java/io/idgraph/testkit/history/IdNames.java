package io.idgraph.testkit.history;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The one-to-one renaming between the model's profile numbers and the system's opaque IDs, learned on first sight. */
final class IdNames {
    private final Map<Long, String> names = new HashMap<>();
    private final Map<String, Long> numbers = new HashMap<>();
    private final Violations violations;

    IdNames(Violations violations) {
        this.violations = violations;
    }

    void bind(long number, String name, long position) {
        String known = names.putIfAbsent(number, name);
        if (known != null && !known.equals(name)) {
            violations.add(Promise.STABLE, "at " + position + " the profile known as " + known + " is called " + name);
        } else if (known == null && numbers.putIfAbsent(name, number) != null) {
            violations.add(Promise.STABLE, "at " + position + " the ID " + name + " names a second profile");
        }
    }

    @Nullable
    String nameOf(long number) {
        return names.get(number);
    }

    @Nullable
    Long numberOf(String name) {
        return numbers.get(name);
    }

    /** Whether these may be the same IDs. A feed that is joined late may mention some that nothing has named yet. */
    boolean agree(Collection<Long> modelIds, Collection<String> ids) {
        return modelIds.size() == ids.size()
                && modelIds.stream().map(this::nameOf).filter(Objects::nonNull).allMatch(ids::contains);
    }

    List<String> all() {
        return List.copyOf(numbers.keySet());
    }
}
