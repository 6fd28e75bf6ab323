package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("long")
class BusyExportTest {
    private static final int PEOPLE = 4_000;
    private static final int PEOPLE_PER_WRITE = 1_000;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());
    private final TenantEntry shop = cluster.put("shop", 1);

    @Test
    @ExpectedToFail(value = "an export may put aside only 64 MiB", withExceptions = CompletionException.class)
    void itEndsThoughEveryProfileChangesMeanwhile() {
        IntStream.range(0, 45).forEach(this::giveEverybodyACookie);
        IdentityService.Export export = cluster.call("n0", service -> service.export(shop));

        giveEverybodyACookie(45);

        assertThat(Stream.generate(() -> cluster.call("n0", _ -> export.next()))
                        .takeWhile(Objects::nonNull)
                        .mapToInt(List::size)
                        .sum())
                .isEqualTo(PEOPLE);
    }

    private void giveEverybodyACookie(int number) {
        for (int first = 0; first < PEOPLE; first += PEOPLE_PER_WRITE) {
            cluster.write(
                    "n0",
                    shop,
                    IntStream.range(first, first + PEOPLE_PER_WRITE)
                            .mapToObj(person ->
                                    link(1, "login:u" + person, "cookie:" + person + "-" + number + "~".repeat(480)))
                            .toArray(Event[]::new));
            cluster.world.runFor(100);
        }
    }
}
