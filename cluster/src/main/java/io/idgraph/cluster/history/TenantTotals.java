package io.idgraph.cluster.history;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * What each tenant's records in a block or a row weigh, and where the newest ends. Tenants are numbered from 0 as they
 * first appear, so that one search finds both figures, and a walk needs none.
 */
final class TenantTotals {
    private static final int ABSENT = -1;

    private final Int2IntOpenHashMap places;
    private int[] tenants;
    private long[] weights;
    private long[] lastPositions;

    TenantTotals(int expectedTenants) {
        places = new Int2IntOpenHashMap(expectedTenants);
        places.defaultReturnValue(ABSENT);
        tenants = new int[expectedTenants];
        weights = new long[expectedTenants];
        lastPositions = new long[expectedTenants];
    }

    void add(int tenant, long lastPosition, long weight) {
        int place = places.get(tenant);
        if (place == ABSENT) {
            place = enter(tenant);
        }
        weights[place] += weight;
        lastPositions[place] = lastPosition;
    }

    /** For newer records. */
    void addAll(TenantTotals more) {
        for (int place = 0; place < more.size(); place++) {
            add(more.tenants[place], more.lastPositions[place], more.weights[place]);
        }
    }

    /** Adds or takes away the weights of tenants that are here. Their last positions stay. */
    void weigh(TenantTotals part, int sign) {
        for (int place = 0; place < part.size(); place++) {
            weights[placeOf(part.tenants[place])] += sign * part.weights[place];
        }
    }

    int size() {
        return places.size();
    }

    /** For a tenant that is here. */
    int placeOf(int tenant) {
        return places.get(tenant);
    }

    int tenantAt(int place) {
        return tenants[place];
    }

    long weightAt(int place) {
        return weights[place];
    }

    long lastPositionAt(int place) {
        return lastPositions[place];
    }

    long weightOf(int tenant) {
        int place = places.get(tenant);
        return place == ABSENT ? 0 : weights[place];
    }

    /** 0 for a tenant that is not here. */
    long lastPositionOf(int tenant) {
        int place = places.get(tenant);
        return place == ABSENT ? 0 : lastPositions[place];
    }

    boolean anyPlace(IntPredicate test) {
        for (int place = 0; place < size(); place++) {
            if (test.test(place)) {
                return true;
            }
        }
        return false;
    }

    private int enter(int tenant) {
        int place = size();
        if (place == tenants.length) {
            tenants = Arrays.copyOf(tenants, place + place / 8 + 8);
            weights = Arrays.copyOf(weights, tenants.length);
            lastPositions = Arrays.copyOf(lastPositions, tenants.length);
        }
        tenants[place] = tenant;
        places.put(tenant, place);
        return place;
    }
}
