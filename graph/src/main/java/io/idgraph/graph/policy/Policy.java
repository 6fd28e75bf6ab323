package io.idgraph.graph.policy;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Spelling;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A tenant's settings. Values from outside come in through {@link PolicyChange}, which checks them.
 *
 * @param upgradedAt when the tenant left the first edition of the rules, or 0
 */
public record Policy(
        int maxProfileSize,
        Map<String, Integer> limits,
        List<String> weakTypes,
        boolean autoRepair,
        @Nullable String phoneRegion,
        int partitions,
        boolean confirmEmails,
        boolean hashedEmails,
        Edition edition,
        long upgradedAt,
        Map<String, Integer> expireAfterDays,
        int purgeAfterHours) {
    private static final int USUAL_PURGE_HOURS = 168;

    public static final Policy DEFAULT = defaultOf(Edition.CURRENT);

    /** Comes first, where the first edition has a size, which is never 0. */
    private static final int HAS_EDITION = 0;

    public Policy {
        limits = Collections.unmodifiableMap(new TreeMap<>(limits));
        weakTypes = List.copyOf(weakTypes);
        expireAfterDays = Collections.unmodifiableMap(new TreeMap<>(expireAfterDays));
    }

    public static Policy defaultOf(Edition edition) {
        boolean current = edition == Edition.CURRENT;
        Map<String, Integer> limits = Map.of("login", 1, "email", 5, "phone", 5);
        return new Policy(
                1000,
                limits,
                List.of("phone", "device", "cookie"),
                true,
                null,
                1,
                current,
                current,
                edition,
                0,
                Map.of(),
                USUAL_PURGE_HOURS);
    }

    /** When an identifier from before the upgrade counts as seen. No redelivery can be later. */
    public long seenAtUpgrade() {
        return upgradedAt + Event.AHEAD_MILLIS_MAX;
    }

    public Spelling spelling() {
        return new Spelling(phoneRegion, hashedEmails);
    }

    public static Policy read(ByteReader in) {
        boolean hasEdition = in.skipIf(HAS_EDITION);
        return new Policy(
                in.smallVarint(),
                readByType(in),
                in.list(ByteReader::string),
                in.bool(),
                in.optional(ByteReader::string),
                in.smallVarint(),
                hasEdition && in.bool(),
                hasEdition && in.bool(),
                hasEdition ? in.constant(Edition.values()) : Edition.FIRST,
                hasEdition ? in.zigzag() : 0,
                hasEdition ? readByType(in) : Map.of(),
                hasEdition ? in.smallVarint() : USUAL_PURGE_HOURS);
    }

    public void writeTo(ByteWriter out) {
        writeByType(limits, out.u8(HAS_EDITION).varint(maxProfileSize));
        out.strings(weakTypes);
        out.bool(autoRepair).optionalString(phoneRegion).varint(partitions);
        out.bool(confirmEmails).bool(hashedEmails).constant(edition).zigzag(upgradedAt);
        writeByType(expireAfterDays, out);
        out.varint(purgeAfterHours);
    }

    private static void writeByType(Map<String, Integer> numbers, ByteWriter out) {
        out.varint(numbers.size());
        numbers.forEach((type, number) -> out.string(type).varint(number));
    }

    private static Map<String, Integer> readByType(ByteReader in) {
        Map<String, Integer> numbers = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            numbers.put(in.string(), in.smallVarint());
        }
        return numbers;
    }
}
