package io.idgraph.graph.event;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Identifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OriginTest {
    private static final Event LINK = new Event(Op.LINK, null, 1, List.of(Identifier.of("cookie:a")));

    @Test
    void eachEventKeepsItsOriginHoweverBatchesAreJoinedAndCut() {
        var random = new SplittableRandom(1);
        EventBatch batch = EventBatch.of(List.of());
        List<Origin> origins = new ArrayList<>();
        for (int round = 0; round < 2_000; round++) {
            Origin origin = random.nextInt(3) == 0 ? null : new Origin(random.nextLong(), random.nextLong(1L << 48));
            int count = random.nextInt(1, 9);
            batch = EventBatch.concat(List.of(
                    batch, EventBatch.of(List.of(), origin), EventBatch.of(Collections.nCopies(count, LINK), origin)));
            origins.addAll(Collections.nCopies(count, origin));
            int from = random.nextInt(1 + origins.size() / 4);
            int to = origins.size() - random.nextInt(1 + origins.size() / 4);
            batch = batch.slice(from, to);
            origins = new ArrayList<>(origins.subList(from, to));

            batch.check();
            for (int event = 0; event < origins.size(); event++) {
                EventCursor cursor = batch.cursor(event);
                cursor.next();
                assertThat(cursor.origin()).isEqualTo(origins.get(event));
                assertThat(cursor.event()).isEqualTo(LINK);
            }
        }
    }
}
