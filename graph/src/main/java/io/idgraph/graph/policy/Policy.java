package io.idgraph.graph.policy;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.identifier.Normalisation;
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
 * @param upgradedAt when the tenant left the first edition of the rules, or 0 if it was never under it
 * @param editionSince when the tenant came under its present edition, or 0 if it was made under it
 * @param fifthEditionUntil when it came under the sixth edition or a later one, or 0
 * @param fourthEditionUntil when it came under the fifth edition or a later one, or 0
 * @param thirdEditionUntil when it came under the fourth edition or a later one, or 0
 * @param timesKeptSince when it came under the third edition or a later one, which date blocks and retractions, or 0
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
        long editionSince,
        long fifthEditionUntil,
        long fourthEditionUntil,
        long thirdEditionUntil,
        long timesKeptSince,
        WeakJoins weakJoins,
        Map<String, Integer> expireAfterDays,
        int purgeAfterHours,
        List<String> aliasTypes) {
    private static final int PURGE_AFTER_HOURS = 168;

    public static final Policy DEFAULT = defaultOf(Edition.CURRENT);

    /** Comes first, where the first edition has a size, which is never 0. */
    private static final int HAS_EDITION = 0;

    public Policy {
        limits = Collections.unmodifiableMap(new TreeMap<>(limits));
        weakTypes = List.copyOf(weakTypes);
        aliasTypes = List.copyOf(aliasTypes);
        expireAfterDays = Collections.unmodifiableMap(new TreeMap<>(expireAfterDays));
    }

    public static Policy defaultOf(Edition edition) {
        boolean emailRules = edition != Edition.FIRST;
        Map<String, Integer> limits = Map.of("login", 1, "email", 5, "phone", 5);
        return new Policy(
                1000,
                limits,
                List.of("phone", "device", "cookie"),
                true,
                null,
                1,
                emailRules,
                emailRules,
                edition,
                0,
                0,
                0,
                0,
                0,
                0,
                edition.isAtLeast(Edition.SIXTH) ? WeakJoins.NONE : WeakJoins.FIRST,
                Map.of(),
                PURGE_AFTER_HOURS,
                List.of());
    }

    /**
     * What an event takes for the time of a block or retraction from before the third edition. Two releases never run
     * together, so an event that was stamped on receipt is newer than all of them, even if it had to wait for the upgrade.
     */
    public long timeOfUndatedState(long eventTs, boolean stampedOnReceipt) {
        return stampedOnReceipt ? Math.min(timesKeptSince, eventTs) : timesKeptSince;
    }

    /** When the members of a profile that has no seen times count as last seen. No redelivery can be later. */
    public long seenBeforeUpgrade() {
        return upgradedAt + Event.AHEAD_MILLIS_MAX;
    }

    public Normalisation spelling() {
        return new Normalisation(phoneRegion, hashedEmails);
    }

    public static Policy read(ByteReader in) {
        boolean hasEdition = in.skipIf(HAS_EDITION);
        int maxProfileSize = in.smallVarint();
        Map<String, Integer> limits = readByType(in);
        List<String> weakTypes = in.list(ByteReader::string);
        boolean autoRepair = in.bool();
        String region = in.optional(ByteReader::string);
        int partitions = in.smallVarint();
        boolean confirm = hasEdition && in.bool();
        boolean hashed = hasEdition && in.bool();
        Edition edition = hasEdition ? in.constant(Edition.values()) : Edition.FIRST;
        long upgradedAt = hasEdition ? in.zigzag() : 0;
        long since = edition.isAtLeast(Edition.THIRD) ? in.zigzag() : upgradedAt;
        long fifthUntil = edition.isAtLeast(Edition.SEVENTH) ? in.zigzag() : edition == Edition.SIXTH ? since : 0;
        long fourthUntil = edition.isAtLeast(Edition.SIXTH) ? in.zigzag() : edition == Edition.FIFTH ? since : 0;
        long thirdUntil = edition.isAtLeast(Edition.FIFTH) ? in.zigzag() : edition == Edition.FOURTH ? since : 0;
        long timesKeptSince = edition.isAtLeast(Edition.FOURTH) ? in.zigzag() : edition == Edition.THIRD ? since : 0;
        WeakJoins weakJoins = edition.isAtLeast(Edition.FOURTH) ? in.constant(WeakJoins.values()) : WeakJoins.FIRST;
        return new Policy(
                maxProfileSize,
                limits,
                weakTypes,
                autoRepair,
                region,
                partitions,
                confirm,
                hashed,
                edition,
                upgradedAt,
                since,
                fifthUntil,
                fourthUntil,
                thirdUntil,
                timesKeptSince,
                weakJoins,
                edition.isAtLeast(Edition.FOURTH) ? readByType(in) : Map.of(),
                edition.isAtLeast(Edition.FOURTH) ? in.smallVarint() : PURGE_AFTER_HOURS,
                edition.isAtLeast(Edition.SIXTH) ? in.list(ByteReader::string) : List.of());
    }

    public void writeTo(ByteWriter out) {
        out.u8(HAS_EDITION).varint(maxProfileSize);
        writeByType(limits, out);
        out.strings(weakTypes);
        out.bool(autoRepair).optionalString(phoneRegion).varint(partitions);
        out.bool(confirmEmails).bool(hashedEmails).constant(edition).zigzag(upgradedAt);
        if (edition.isAtLeast(Edition.THIRD)) {
            out.zigzag(editionSince);
        }
        if (edition.isAtLeast(Edition.SEVENTH)) {
            out.zigzag(fifthEditionUntil);
        }
        if (edition.isAtLeast(Edition.SIXTH)) {
            out.zigzag(fourthEditionUntil);
        }
        if (edition.isAtLeast(Edition.FIFTH)) {
            out.zigzag(thirdEditionUntil);
        }
        if (edition.isAtLeast(Edition.FOURTH)) {
            out.zigzag(timesKeptSince).constant(weakJoins);
            writeByType(expireAfterDays, out);
            out.varint(purgeAfterHours);
        }
        if (edition.isAtLeast(Edition.SIXTH)) {
            out.strings(aliasTypes);
        }
    }

    private static void writeByType(Map<String, Integer> numbers, ByteWriter out) {
        out.varint(numbers.size());
        numbers.forEach((type, number) -> out.string(type).varint(number));
    }

    private static Map<String, Integer> readByType(ByteReader in) {
        Map<String, Integer> limits = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            limits.put(in.string(), in.smallVarint());
        }
        return limits;
    }
}
