package io.idgraph.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position of a tenant's log: an event as it was saved, or a change of policy.
 *
 * @param receivedAt in epoch milliseconds. Null for the cluster's own entries, and for those from before release 0.5.0
 * @param keyId {@code admin} for the cluster's admin key, and null where the time is
 * @param linked the pairs that it newly linked
 * @param held the pairs that it newly held
 * @param wereHeld those of {@code linked} that were held until then
 * @param wereCut those of {@code wereHeld} that had been linked until a block cut them
 * @param within those of {@code linked} whose ends were in one profile already. Empty before the fifth edition of the rules
 * @param introductions those of {@code linked} that introduced a login and an email. The same holds
 * @param linkedUntil for each of {@code wereHeld}, and each pair of an unlink or a hold. Empty before that edition too
 */
public record LogEntry(
        long position,
        String op,
        @Nullable String id,
        @Nullable Long ts,
        List<String> identifiers,
        @Nullable Long receivedAt,
        @Nullable String keyId,
        List<List<String>> linked,
        List<List<String>> held,
        List<List<String>> wereHeld,
        List<List<String>> wereCut,
        List<List<String>> within,
        List<List<String>> introductions,
        List<LinkedUntil> linkedUntil) {
    public LogEntry(
            long position,
            String op,
            @Nullable String id,
            @Nullable Long ts,
            List<String> identifiers,
            @Nullable Long receivedAt,
            @Nullable String keyId,
            List<List<String>> linked,
            List<List<String>> held,
            List<List<String>> wereHeld,
            List<List<String>> wereCut) {
        this(
                position,
                op,
                id,
                ts,
                identifiers,
                receivedAt,
                keyId,
                linked,
                held,
                wereHeld,
                wereCut,
                List.of(),
                List.of(),
                List.of());
    }

    /** The position is of the entry that ended the pair's link, or 0 if it had none since it was last retracted */
    public record LinkedUntil(List<String> pair, long position) {}
}
