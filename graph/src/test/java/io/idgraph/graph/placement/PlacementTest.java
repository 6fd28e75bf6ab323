package io.idgraph.graph.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private Placement placement = Placement.single(1);

    @Test
    void addingOneShardAtATimeMovesOnlyItsShareAndKeepsThePlacementSmall() {
        for (int shards = 2; shards <= 64; shards++) {
            long moved = moveTo(IntStream.rangeClosed(1, shards).boxed().toList());
            assertThat(moved).isLessThanOrEqualTo(Keys.POINTS / shards * 105 / 100);
        }
        ByteWriter out = new ByteWriter();
        placement.writeTo(out);
        assertThat(out.size()).isLessThan(16 << 10);
        assertThat(Placement.read(new ByteReader(out.toBytes()))).isEqualTo(placement);
    }

    @Test
    void reachesAnySetOfShardsFromAnyOther() {
        Random random = new Random(1);
        for (int round = 0; round < 100; round++) {
            moveTo(random.ints(1 + random.nextInt(8), 1, 12).distinct().boxed().toList());
        }
    }

    @Test
    void aMoveDoneInPartsCarriesOnWhereItStopped() {
        List<Integer> wanted = List.of(1, 2, 3);
        RangeMove whole = placement.nextMove(wanted);
        long middle = whole.firstPoint() + 1000;
        placement = placement.after(new RangeMove(whole.firstPoint(), middle, whole.from(), whole.to()));
        assertThat(placement.nextMove(wanted))
                .isEqualTo(new RangeMove(middle, whole.endPoint(), whole.from(), whole.to()));
    }

    @Test
    void refusesToMoveARangeFromAShardThatDoesNotHoldIt() {
        assertThatIllegalArgumentException().isThrownBy(() -> placement.after(new RangeMove(0, 10, 2, 3)));
    }

    /** Returns the number of points moved. */
    private long moveTo(List<Integer> wanted) {
        long moved = 0;
        for (RangeMove move = placement.nextMove(wanted); move != null; move = placement.nextMove(wanted)) {
            assertThat(placement.shardOf(move.endPoint() - 1)).isEqualTo(move.from());
            placement = placement.after(move);
            assertThat(placement.shardOf(move.firstPoint())).isEqualTo(move.to());
            moved += move.endPoint() - move.firstPoint();
        }
        Map<Integer, Long> shares = new TreeMap<>();
        for (long point = 0; point < Keys.POINTS; point = placement.rangeEnd(point)) {
            shares.merge(placement.shardOf(point), placement.rangeEnd(point) - point, Long::sum);
        }
        long due = Keys.POINTS / wanted.size();
        assertThat(placement.shards()).containsExactlyInAnyOrderElementsOf(wanted);
        assertThat(shares.values()).allMatch(share -> Math.abs(share - due) <= due / 50);
        return moved;
    }
}
