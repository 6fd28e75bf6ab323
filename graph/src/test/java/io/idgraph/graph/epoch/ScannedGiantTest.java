package io.idgraph.graph.epoch;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.table.Keys;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only some replicas have a scan open, so an epoch that pauses to copy a giant must come out as any other. */
class ScannedGiantTest extends EpochFixture {
    private static final int LINKS = 3_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void anOpenScanChangesNoResult(int seed) {
        start(seed, new Keys(seed));
        setPolicy(10_000, Map.of());
        spread.spreadOver(List.of(1, 2, 3));
        submit(IntStream.range(0, LINKS)
                .mapToObj(place -> chainEvent(Op.LINK, 1, place))
                .toList());

        for (int ts = 10; ts < 200; ts += 10) {
            int cut = random.nextInt(LINKS);
            try (Scan _ = spread.home.scan()) {
                submit(List.of(
                        chainEvent(Op.LINK, ts, random.nextInt(LINKS)),
                        chainEvent(Op.UNLINK, ts + 1, cut),
                        chainEvent(Op.LINK, ts + 2, cut)));
            }
            assertSameAsOneSlice("at " + ts);
        }
    }
}
