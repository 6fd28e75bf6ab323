package io.idgraph.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One position of a tenant's log: an event as it was saved, or a change of policy.
 *
 * @param receivedAt in epoch milliseconds. Null for the cluster's own entries, for those from before release 0.5.0, and
 *     for those that a node took while its clock was unconfirmed
 * @param keyId {@code admin} for the cluster's admin key, and null for the cluster's own entries and those from before 0.5.0
 * @param linked the pairs that it newly linked
 * @param held the pairs that it newly held
 * @param wereHeld those of {@code linked} that were held until then
 * @param wereCut those of {@code wereHeld} that had been linked until a block cut them
 * @param within those of {@code linked} whose ends were in one profile already. Empty before the fifth edition of the rules
 * @param introductions those of {@code linked} that introduced a login and an email. The same holds
 * @param before for those of {@code linked} that were held or introduced, and each pair of an unlink or a hold. The same holds.
 *     From the sixth edition, also for a pair that it confirmed without linking it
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
        List<Before> before) {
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

    /**
     * What a pair was until the entry.
     *
     * @param linkedUntil the position that ended its link, or 0 if it had none since it was last retracted
     * @param was any of {@code doubted}, {@code deferred}, {@code introduced} and {@code unconfirmed}
     */
    public record Before(List<String> pair, long linkedUntil, List<String> was) {}

    Optional<Before> stateOf(List<String> pair) {
        return before.stream().filter(each -> each.pair().containsAll(pair)).findFirst();
    }

    /** As it spells them. */
    List<List<String>> allPairs() {
        List<List<String>> pairs = new ArrayList<>();
        for (int i = 0; i < identifiers.size(); i++) {
            for (String later : identifiers.subList(i + 1, identifiers.size())) {
                pairs.add(List.of(identifiers.get(i), later));
            }
        }
        return pairs;
    }
}
