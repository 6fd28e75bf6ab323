package io.idgraph.graph.rules;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A tenant that replays a log has its giant line elsewhere than its source had, and so stores profiles in other ways. */
class PieceIdsTest {
    private static final int IDENTIFIERS = 24;

    @Test
    void theyDoNotDependOnHowTheProfileWasStored() {
        for (int seed = 0; seed < 50; seed++) {
            var random = new Random(seed);
            var source = new LocalTenant();
            var copy = new LocalTenant();
            source.home.giantLine().moveTo(1);
            for (int i = 1; i <= 300; i++) {
                Event event = anyEvent(random, i);
                source.apply(event);
                copy.apply(event);
                assertThat(idsOf(copy)).as("seed %d, event %d", seed, i).isEqualTo(idsOf(source));
            }
            source.close();
            copy.close();
        }
    }

    private static Event anyEvent(Random random, int number) {
        String[] names = random.ints(0, IDENTIFIERS)
                .distinct()
                .limit(3)
                .mapToObj(i -> (i % 4 == 0 ? "crm:" : "cookie:") + i)
                .toArray(String[]::new);
        int dice = random.nextInt(11);
        if (dice == 10) {
            return LocalTenant.event(Op.EXPIRE, random.nextBoolean() ? "crm" : "cookie", number, names);
        }
        return dice < 4
                ? LocalTenant.link(number, names[0], names[1])
                : LocalTenant.event(
                        dice < 7 ? Op.UNLINK : dice < 8 ? Op.BLOCK : Op.UNBLOCK, "e" + number, number, names);
    }

    private static Map<String, String> idsOf(LocalTenant tenant) {
        Map<String, String> ids = new TreeMap<>();
        tenant.export()
                .forEach(profile -> profile.members().forEach(member -> ids.put(member.toString(), profile.id())));
        return ids;
    }
}
