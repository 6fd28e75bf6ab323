package io.idgraph.testkit.traffic;

import java.util.BitSet;
import java.util.List;

/**
 * How well profiles match the true people.
 *
 * @param wronglyMerged people who share a profile with someone else
 * @param split people whose lasting identifiers lie in several profiles, even if no event ever connected them
 */
public record Accuracy(long people, long wronglyMerged, long split) {
    public static final Accuracy NONE = new Accuracy(0, 0, 0);

    /** Scores all of a tenant's profiles, each given by its members. */
    public static Accuracy of(Tenant tenant, List<List<String>> profiles) {
        var seen = new BitSet();
        var merged = new BitSet();
        var split = new BitSet();
        for (List<String> members : profiles) {
            int[] people = members.stream()
                    .filter(identifier -> !tenant.isPassing(identifier))
                    .mapToInt(tenant::personOf)
                    .filter(person -> person != Tenant.SHARED)
                    .distinct()
                    .toArray();
            for (int person : people) {
                if (seen.get(person)) {
                    split.set(person);
                }
                if (people.length > 1) {
                    merged.set(person);
                }
                seen.set(person);
            }
        }
        return new Accuracy(seen.cardinality(), merged.cardinality(), split.cardinality());
    }

    public Accuracy plus(Accuracy other) {
        return new Accuracy(people + other.people, wronglyMerged + other.wronglyMerged, split + other.split);
    }

    public double wronglyMergedPercent() {
        return 100.0 * wronglyMerged / people;
    }

    public double splitPercent() {
        return 100.0 * split / people;
    }
}
