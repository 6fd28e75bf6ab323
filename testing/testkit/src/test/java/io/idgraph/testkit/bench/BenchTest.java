package io.idgraph.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.load.Driver;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The benchmark's own checks, against a server that is right and against ones that are not. */
class BenchTest {
    private static Bench.Report bench(Bench.Check check, UnaryOperator<Event> tampering) throws IOException {
        var plan = Plan.generated(
                new Population(1, "t", 1, 1000),
                1000,
                new Plan.Share(0, 1),
                new Plan.Rates(0, 0),
                Backfill.Order.SCATTERED,
                new Plan.Live(12_000, null, 0, 0));
        try (var server = new ModelServer(tampering);
                var api = new Api(List.of(server.url()), "key", null)) {
            return new Bench(api, plan, List.of(), _ -> {})
                    .run(new Driver.Settings(4, false, false), new Bench.Partitions(1, Integer.MAX_VALUE), check);
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"EXACT", "SAMPLE"})
    void aCorrectServerPasses(Bench.Check check) throws IOException {
        Bench.Report report = bench(check, event -> event);
        assertThat(report.figures())
                .as(report.violations().toString())
                .containsEntry("correct", true)
                .containsEntry("events", 12_000L);
    }

    @Test
    void theExactCheckNoticesIgnoredUnlinks() throws IOException {
        Bench.Report report = bench(
                Bench.Check.EXACT,
                event -> event.op() == Op.UNLINK ? Event.of(Op.UNBLOCK, event.id(), "cookie:c") : event);
        assertThat(report.figures()).containsEntry("correct", false);
    }

    @Test
    void theSampleNoticesLostLinks() throws IOException {
        Bench.Report report = bench(
                Bench.Check.SAMPLE,
                event -> Event.link(event.ts(), event.identifiers().getFirst()));
        assertThat(report.violations().broken()).contains(Promise.SAVED);
    }
}
