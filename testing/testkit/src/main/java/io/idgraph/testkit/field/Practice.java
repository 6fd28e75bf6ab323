package io.idgraph.testkit.field;

import io.idgraph.testkit.field.FieldLoad.Lookups;
import io.idgraph.testkit.field.FieldLoad.Shape;
import io.idgraph.testkit.field.FieldLoad.Way;
import io.idgraph.testkit.field.FieldLoad.Writes;
import io.idgraph.testkit.history.Violations;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.traffic.FieldTraffic;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * The traffic from which a JVM learns a node's code, for the AOT cache and for a warm-up. Code is compiled for the branches
 * that this takes, and again when a node first takes another.
 */
public final class Practice {
    private static final int SPREAD_TENANTS = 8;
    private static final double LOOKUPS_PER_EVENT = 0.15;

    /** @param shareOfRate small requests cost far more for each event */
    private record Kind(Shape shape, double shareOfRate, boolean atLeast, Way way, boolean pipelined) {}

    private static final List<Kind> KINDS = List.of(
            new Kind(Shape.MIXED, 1, true, Way.ROUTED, false),
            new Kind(Shape.MIXED, 1, false, Way.ROUTED, false),
            new Kind(Shape.MIXED, 1, true, Way.ROUTED, true),
            new Kind(Shape.TENANT, 0.04, false, Way.ANY_NODE, false),
            new Kind(Shape.MIXED, 1, true, Way.JAVA_CLIENT, false));

    /** So many rounds have each kind of traffic once. */
    public static final int ROUNDS = KINDS.size();

    private final FieldBench bench;
    private final int eventsPerSecond;
    private final Violations violations = new Violations();
    private int round;

    /** Makes the tenants, and sends their backfill. */
    public Practice(Api api, Population population, int eventsPerSecond, Consumer<String> progress) throws IOException {
        this.eventsPerSecond = eventsPerSecond;
        bench = new FieldBench(api, population, FieldTraffic.Mix.VARIED, progress);
        bench.backfill(SPREAD_TENANTS);
    }

    /** Sends the next kind of traffic. Throws if an answer was wrong. */
    public void runRound(Duration length) throws IOException {
        Kind kind = KINDS.get(round % ROUNDS);
        double rate = kind.shareOfRate * eventsPerSecond;
        Duration half = length.dividedBy(2);
        var load = new FieldLoad(
                new Writes(rate, kind.shape),
                new Lookups(rate * LOOKUPS_PER_EVENT, kind.atLeast, kind.way, kind.pipelined),
                new FieldLoad.Schedule(0, 1, null, half, half));
        bench.run(load, round++, violations);
        if (!violations.isEmpty()) {
            throw new IOException(violations.toString());
        }
    }
}
