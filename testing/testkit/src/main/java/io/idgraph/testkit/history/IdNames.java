package io.idgraph.testkit.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
        } else if (known == null && !name.matches("[\\w.~-]+")) {
            violations.add(Promise.STABLE, "the ID " + name + " is not safe in a URL");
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

    List<String> all() {
        return List.copyOf(numbers.keySet());
    }
}
