package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static io.idgraph.graph.rules.LocalTenant.link;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.slice.SliceContent;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.CRC32;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A log holds events, not effects. So a release must give an older log the very IDs, handles and order of members that
 * its writer gave it, though the model would accept others. The checksums were made by running this on release 0.1.0.
 */
class ReplayTest {
    private static final int GROUPS = 4;
    private static final int GROUP_SIZE = 1500;

    @ParameterizedTest
    @CsvSource({"1, 4059969524", "2, 1221046852", "3, 1382768178"})
    void giantsAreCutAndJoinedAsInTheFirstRelease(int seed, long expected) {
        assertThat(checksum(seed, false)).isEqualTo(expected);
        assertThat(checksum(seed, true)).isEqualTo(expected);
    }

    private static long checksum(int seed, boolean restores) {
        Random random = new Random(seed);
        LocalTenant tenant = new LocalTenant();
        tenant.home.changePolicy(new PolicyChange(100_000, Map.of(), List.of(), false, null, null).underFirstEdition());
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
