package io.idgraph.testkit.traffic;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** People divided very unevenly among tenants, the largest tenant first. */
public final class Population {
    /** Gives the largest of 2,400 tenants 15% of everything. */
    private static final double ZIPF_EXPONENT = 1.06;

    private final long seed;
    private final List<Tenant> tenants = new ArrayList<>();
    private final long[] peopleUpTo;

    public Population(long seed, String namePrefix, int tenantCount, long people) {
        this(seed, namePrefix, tenantCount, people, Integer.MAX_VALUE);
    }

    /** No tenant has over {@code largest} people. Those whom it turns away are divided among the smaller ones. */
    public Population(long seed, String namePrefix, int tenantCount, long people, int largest) {
        if ((long) largest * tenantCount < people) {
            throw new IllegalArgumentException("tenants of this size cannot hold so many people");
        }
        if (tenantCount < 1 || people < tenantCount) {
            throw new IllegalArgumentException("there must be a tenant, and at least one person for each");
        }
        this.seed = seed;
        this.peopleUpTo = new long[tenantCount];
        double totalWeight =
                IntStream.range(0, tenantCount).mapToDouble(Population::weight).sum();
        long total = 0;
        long divided = people;
        for (int i = 0; i < tenantCount; i++) {
            int size = Math.clamp(Math.round(weight(i) / totalWeight * divided), 1, largest);
            if (size == largest) {
                divided -= size;
                totalWeight -= weight(i);
            }
            tenants.add(new Tenant(namePrefix + i, i, size, Scramble.mix(seed, i)));
            total += size;
            peopleUpTo[i] = total;
        }
    }

    public List<Tenant> tenants() {
        return List.copyOf(tenants);
    }

    public Map<String, Tenant> tenantsByName() {
        return tenants.stream().collect(Collectors.toMap(Tenant::name, tenant -> tenant));
    }

    public long seed() {
        return seed;
    }

    /** A tenant chosen by {@code randomBits}, in proportion to its size. */
    public Tenant pick(long randomBits) {
        return tenants.get(indexOf(Math.floorMod(randomBits, peopleUpTo[peopleUpTo.length - 1]), peopleUpTo));
    }

    /** Which of several consecutive ranges, given by their ends, holds a number. */
    static int indexOf(long number, long[] ends) {
        int found = Arrays.binarySearch(ends, number);
        return found >= 0 ? found + 1 : -found - 1;
    }

    private static double weight(int rank) {
        return Math.pow(rank + 1, -ZIPF_EXPONENT);
    }
}
