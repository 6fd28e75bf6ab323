package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.slice.SliceContent;
import io.idgraph.testkit.model.Identifiers;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A log holds events, not effects. So a release must give an older log the very IDs, handles and order of members that
 * its writer gave it, though the model would accept others. Each edition's checksums were made by the first release that had it.
 */
class ReplayTest {
    private static final int GROUPS = 4;
    private static final int GROUP_SIZE = 1500;
    private static final PolicyChange POLICY = new PolicyChange(100_000, Map.of(), List.of(), false, null, null);

    @ParameterizedTest
    @CsvSource({"1, 4059969524", "2, 1221046852", "3, 1382768178"})
    void giantsAreCutAndJoinedAsInTheFirstRelease(int seed, long expected) {
        assertThat(checksum(seed, false, POLICY.underFirstEdition())).isEqualTo(expected);
        assertThat(checksum(seed, true, POLICY.underFirstEdition())).isEqualTo(expected);
    }

    @Test
    void giantsAreCutAndJoinedAsInTheThirdRelease() {
        assertThat(checksum(2, false, POLICY.underSecondEdition()))
                .isEqualTo(2011733747L)
                .isEqualTo(checksum(2, true, POLICY.underSecondEdition()));
    }

    @Test
    void emailsHoldsAndSeenTimesAreStoredAsInTheThirdRelease() {
        Random random = new Random(1);
        LocalTenant tenant = new LocalTenant();
        tenant.home.changePolicy(PolicyChange.NONE.underSecondEdition());
        tenant.home.skipTo(0, 0);
        CRC32 sum = new CRC32();
        for (int step = 0; step < 5000; step++) {
            Op op = random.nextInt(4) > 0 ? Op.LINK : Op.values()[random.nextInt(6)];
            String[] identifiers = random.ints(step / 10, step / 10 + 30)
                    .distinct()
                    .limit(2 + random.nextInt(2))
                    .mapToObj(number -> anyType(number, random))
                    .toArray(String[]::new);
            long ts = (step - random.nextInt(50)) * 1_000_000L;
            sum.update(tenant.apply(event(op, "e" + step, ts, identifiers)).changes());
        }
        sum.update(SliceContent.of(tenant.slice).toString().getBytes(UTF_8));

        assertThat(sum.getValue()).isEqualTo(2188892004L);
    }

    @ParameterizedTest
    @CsvSource({
        "SECOND, true, 1491345170",
        "SECOND, false, 3712126851",
        "THIRD, true, 2384335886",
        "THIRD, false, 264878999"
    })
    void confirmationsBlocksAndHubsGiveWhatTheirEditionFirstGave(Edition edition, boolean hashed, long expected) {
        Random random = new Random(1);
        LocalTenant tenant = new LocalTenant();
        PolicyChange policy =
                new PolicyChange(30, Map.of("email_sha256", 2), null, null, null, null).withEmails(true, hashed);
        tenant.home.changePolicy(edition == Edition.SECOND ? policy.underSecondEdition() : policy.underThirdEdition());
        CRC32 sum = new CRC32();
        for (int step = 0; step < 8000; step++) {
            Op op = random.nextInt(6) > 0 ? Op.LINK : Op.values()[random.nextInt(6)];
            List<Identifier> identifiers = random.ints(step / 20, step / 20 + 50)
                    .distinct()
                    .limit(2 + random.nextInt(2))
                    .mapToObj(number -> anyType(number, random))
                    .map(hashed ? LocalTenant::identifier : Identifier::of)
                    .toList();
            long ts = random.nextInt(40) == 0 ? step : 1_700_000_000_000L + (step - random.nextInt(500)) * 500_000L;
            int flags = op == Op.LINK && random.nextInt(8) == 0 ? Flags.CONFIRMED : Flags.NONE;
            Decided decided = tenant.apply(new Event(op, "e" + step, ts, identifiers, flags));
            sum.update(decided.changes());
            sum.update(decided.outcomes().status(0).ordinal());
        }
        sum.update(tenant.state().toString().getBytes(UTF_8));
        assertThat(sum.getValue()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"1, true, 3702920943", "2, true, 3911983392", "3, false, 1155084839"})
    void waitsAndReservationsGiveWhatTheFourthReleaseGave(int seed, boolean hashed, long expected) {
        LocalTenant tenant = new LocalTenant();
        tenant.home.changePolicy(PolicyChange.NONE.withEmails(true, hashed).underThirdEdition());
        OldLogs log = new OldLogs(seed, hashed);
        CRC32 sum = new CRC32();
        for (int step = 0; step < 20_000; step++) {
            Decided decided = tenant.apply(log.next());
            sum.update(decided.changes());
            sum.update((decided.outcomes().status(0) + " " + decided.outcomes().held(0)).getBytes(UTF_8));
        }
        sum.update(tenant.state().toString().getBytes(UTF_8));

        assertThat(sum.getValue()).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "1, FOURTH, 2857627373",
        "2, FOURTH, 2797607214",
        "3, THIRD, 2559124938",
        "4, SECOND, 3202644864",
        "5, FIRST, 2632668260"
    })
    void erasuresRepairsAndUpgradesGiveWhatTheFifthReleaseGave(int seed, Edition atFirst, long expected) {
        assertThat(ReleasedLog.checksum(seed, atFirst, Edition.FOURTH)).isEqualTo(expected);
    }

    /** Release 0.5.1 gave these. */
    @ParameterizedTest
    @CsvSource({
        "1, FIFTH, 4236981071",
        "2, FIFTH, 1137820460",
        "3, FIFTH, 1894903186",
        "4, FOURTH, 32371362",
        "5, THIRD, 2763056409",
        "6, FIRST, 2962851378"
    })
    void theFifthEditionGivesWhatItGave(int seed, Edition atFirst, long expected) {
        assertThat(ReleasedLog.checksum(seed, atFirst, Edition.FIFTH)).isEqualTo(expected);
    }

    /** Release 0.6.0 gave these. */
    @ParameterizedTest
    @CsvSource({
        "1, SIXTH, 1557435789",
        "2, SIXTH, 4144787130",
        "3, SIXTH, 2104565982",
        "4, FIFTH, 1103634901",
        "5, FOURTH, 2557349984",
        "6, SECOND, 1816506355"
    })
    void theSixthEditionGivesWhatItGave(int seed, Edition atFirst, long expected) {
        assertThat(ReleasedLog.checksum(seed, atFirst, Edition.SIXTH)).isEqualTo(expected);
    }

    private static String anyType(int number, Random random) {
        String address = "email:e" + number + "@example.com";
        return switch (number % 6) {
            case 0 -> "login:" + number;
            case 1, 2 -> random.nextBoolean() ? address : Identifiers.hashed(address);
            case 3 -> Identifiers.hashed("phone:" + number);
            case 4 -> "ga_client_id:" + number;
            default -> "cookie:" + number;
        };
    }

    private static long checksum(int seed, boolean restores, PolicyChange policy) {
        Random random = new Random(seed);
        LocalTenant tenant = new LocalTenant();
        tenant.home.changePolicy(policy);
        for (int i = 1; i < GROUP_SIZE; i++) {
            for (int group = 0; group < GROUPS; group++) {
                for (int links = 1 + random.nextInt(seed); links > 0; links--) {
                    tenant.apply(link(1, member(group, i), member(group, random.nextInt(i))));
                }
            }
        }
        CRC32 sum = new CRC32();
        for (int step = 2; step < 600; step++) {
            sum.update(tenant.apply(anyEvent(step, random)).changes());
            if (restores && step % 50 == 0) {
                LocalTenant copy = tenant.restoredCopy();
                tenant.close();
                tenant = copy;
            }
        }
        sum.update(SliceContent.of(tenant.slice).toString().getBytes(UTF_8));
        sum.update(SliceContent.of(tenant.home.giants()).toString().getBytes(UTF_8));
        tenant.close();
        return sum.getValue();
    }

    private static Event anyEvent(int step, Random random) {
        int group = random.nextInt(GROUPS);
        String[] bridge = {member(group, 0), member((group + 1) % GROUPS, 0)};
        String some = member(group, 1 + random.nextInt(GROUP_SIZE / 10));
        return switch (random.nextInt(8)) {
            case 0, 1 -> link(step, bridge);
            case 2, 3, 4 -> event(Op.UNLINK, "e" + step, 1, bridge);
            case 5 -> event(Op.BLOCK, "e" + step, 1, some);
            case 6 -> link(step, some, member(group, GROUP_SIZE + step));
            default -> link(step, some, member(group, GROUP_SIZE / 2 + random.nextInt(GROUP_SIZE / 2)));
        };
    }

    private static String member(int group, int number) {
        return "cookie:" + group + "-" + number;
    }
}
