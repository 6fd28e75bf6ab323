package io.idgraph.cluster.quota;

import io.idgraph.control.api.Quota;

/** What a quota limits by the second. */
enum Rate {
    EVENTS,
    LOOKUPS;

    long in(Quota quota) {
        return this == EVENTS ? quota.eventsPerSecond() : quota.lookupsPerSecond();
    }

    String denial(long perSecond) {
        return "the tenant is over its quota of " + perSecond
                + (this == EVENTS ? " events a second; batches without links are still taken" : " lookups a second");
    }
}
