package io.idgraph.cluster.quota;

import io.idgraph.control.api.Quota;

/** What a quota limits by the second. */
enum Rate {
    EVENTS,
    LOOKUPS;

    long in(Quota quota) {
        return this == EVENTS ? quota.eventsPerSecond() : quota.lookupsPerSecond();
    }

    String denialOfBatch(long perSecond, int amount) {
        return amount + (this == EVENTS ? " events" : " lookups") + " at once are too many for the tenant's quota of "
                + perSecond + " a second; send fewer at a time";
    }

    String denial(long perSecond) {
        return "the tenant is over its quota of " + perSecond
                + (this == EVENTS ? " events a second; batches without links are still taken" : " lookups a second");
    }
}
