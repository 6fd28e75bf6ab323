package io.idgraph.checks.storms;

import static io.idgraph.testkit.load.Measurement.millisAt;

import io.idgraph.testkit.http.Json;
import io.idgraph.testkit.load.BatchOrder;
import io.idgraph.testkit.load.Load;
import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.load.Pace;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.traffic.Batch;
import io.idgraph.testkit.traffic.Giant;
import io.idgraph.testkit.traffic.Traffic;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Split storms: one very large profile, cut and joined again and again while new links land on it. */
final class Cuts {
    private static final double CUTS_PER_SECOND = 10;
    private static final double ARRIVALS_PER_SECOND = 500;
    private static final double LOOKUPS_PER_SECOND = 50;
    private static final int ARRIVAL_SENDERS = 16;
    private static final double MILLIS_ALLOWED_ON_ONE_SHARD = 50;
    private static final double MILLIS_ALLOWED_WHEN_SPREAD = 250;
    /** Untimed cuts come first, so that the nodes have compiled the code. */
    private static final int TIMED_PER_REHEARSED = 10;

    private final Scene scene;
    private final Giant giant;
    private final Histogram visible = new Histogram(3);
    private int round;
    private int uncut;

    Cuts(Scene scene, Giant.Shape shape) {
        this.scene = scene;
        this.giant = new Giant(scene.tenant(), shape, scene.strength().members());
    }

    void inHalf() throws IOException {
        int cuts = scene.strength().cuts();
        scene.send(giant);
        cutAndJoin(Math.ceilDiv(cuts, TIMED_PER_REHEARSED), 0);
        visible.reset();
        scene.rage(() -> {
            Traffic arrivals = giant.arrivals();
            var order = BatchOrder.counting(0, arrivals.size(), 1);
            var load = new Load(arrivals, order, ARRIVALS_PER_SECOND, LOOKUPS_PER_SECOND, Load.NO_LIMIT);
            Measurement landed = scene.driver(ARRIVAL_SENDERS).runDuring(load, () -> cutAndJoin(cuts, CUTS_PER_SECOND));
            scene.report(Figure.of("landing_links_p99_ms", millisAt(landed.acknowledgments, 99)));
        });
        double allowed = scene.isSpread() ? MILLIS_ALLOWED_WHEN_SPREAD : MILLIS_ALLOWED_ON_ONE_SHARD;
        scene.report(Figure.of("cut_visible_p50_ms", millisAt(visible, 50)));
        scene.report(Figure.atMost("cut_visible_p99_ms", millisAt(visible, 99), allowed));
        scene.report(Figure.atMost("cuts_not_seen", uncut, 0));
        scene.record().verify();
    }

    /** Blocks both centres of the stars in one event, which leaves every member alone. */
    void toPieces() throws IOException {
        scene.rage(() -> {
            scene.send(giant);
            scene.send(giant.join(round));
            long start = System.nanoTime();
            byte[] block = Json.events(List.of(new Event(Op.BLOCK, "shatter", Event.NO_TS, giant.sides())));
            scene.send(new Batch(scene.tenant().name(), block, 1, List.of()));
            scene.report(Figure.of("block_ms", (System.nanoTime() - start) / 1e6));
            scene.send(giant.arrivals().batch(0));
            scene.linger();
        });
        scene.report(Figure.atLeast(
                "pieces",
                scene.record().verify().profiles().size(),
                scene.strength().members()));
    }

    /** A cut is timed from when it was due until a lookup, through any node, shows two profiles. */
    private void cutAndJoin(int times, double perSecond) throws IOException {
        scene.send(giant.join(++round));
        var pace = new Pace(perSecond);
        for (int i = 0; i < times; i++) {
            long due = pace.awaitTurn(1);
            scene.send(giant.cut(++round));
            if (new HashSet<>(scene.resolve(giant.sides()).profiles()).size() != 2) {
                uncut++;
            }
            visible.recordValue(System.nanoTime() - due);
            scene.send(giant.join(round));
        }
    }
}
