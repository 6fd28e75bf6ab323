package io.idgraph.client;

import io.idgraph.client.TenantBacklog.Pending;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a link's result back until its profile has been looked up. A node saves a link even if that lookup fails, and to
 * pass this on would look like a person who has no profile. So the events from that link on go again, as after a lost
 * answer. It belongs to one tenant's backlog, which is in one request at a time.
 */
final class AwaitedProfiles {
    static final Result NOT_LOOKED_UP = Result.toResend(
            "unavailable",
            "they are saved, but their profiles were not looked up. If this lasts, the tenant's quota of lookups is"
                    + " used up, or a node's release is before 0.6.0");

    /** By {@link Pending#number}. A repeat would only say {@code duplicate}. */
    private final Map<Long, Result> firstResults = new HashMap<>();

    /** Gives {@link #NOT_LOOKED_UP} in place of the results that are not final for want of a lookup. */
    List<Result> review(List<Pending> events, List<Result> results, EventFormat format) {
        List<Result> reviewed = new ArrayList<>(results.size());
        boolean waits = false;
        for (int i = 0; i < results.size(); i++) {
            Result result = results.get(i);
            if (result.mustBeResent()) {
                reviewed.add(waits ? NOT_LOOKED_UP : result);
                continue;
            }
            Pending event = events.get(i);
            Result first = firstResults.isEmpty() ? null : firstResults.remove(event.number());
            if (first != null && result.isSaved()) {
                result = result.profileOf() == null ? first : first.withProfileOf(result);
            }
            // Before 0.6.0 a node gave no profile_of, and an ID that may be that of a shared browser's owner.
            waits |= result.isSaved() && result.profileOf() == null && format.isLink(event.json());
            if (waits && result.isSaved()) {
                firstResults.put(event.number(), result);
            }
            reviewed.add(waits ? NOT_LOOKED_UP : result);
        }
        return reviewed;
    }
}
