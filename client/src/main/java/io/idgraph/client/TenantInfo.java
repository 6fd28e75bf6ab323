package io.idgraph.client;

import java.util.List;
import java.util.Map;

/**
 * A tenant's size and place.
 *
 * @param home the ID of the shard that orders its log
 * @param weakJoins that field of its policy: {@code none}, {@code first} or {@code any}
 * @param aliasTypes that field of its policy
 * @param horizons by type, the time in epoch milliseconds below which links leave that type out
 * @param purgedTo the values of every erasure up to this position have left all replicas' files
 * @param archivePurgedTo the same for the archive
 * @param logFrom the first position from which the log is kept whole, or 0 if that is not known now
 * @param effectiveFrom the same for the effective log
 * @param changesFrom the same for the changes
 */
public record TenantInfo(
        long position,
        long identifiers,
        long profiles,
        long held,
        String home,
        List<String> shards,
        String weakJoins,
        List<String> aliasTypes,
        List<Notice> notices,
        Map<String, Integer> expireAfterDays,
        Map<String, Long> horizons,
        int purgeAfterHours,
        long purgedTo,
        long archivePurgedTo,
        long logFrom,
        long effectiveFrom,
        long changesFrom,
        Quota quota) {
    /** A sign that the policy does not suit the events of some type. The message gives the remedy. */
    public record Notice(String kind, String type, String message) {}
}
