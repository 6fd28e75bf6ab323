package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.Event;
import io.idgraph.simulated.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A home that is asked for its position while an epoch runs must give the one from before that epoch. */
class PublicationTest {
    private static final int ROUNDS = 25;
    private static final int EVENTS_PER_EPOCH = 12;
    private static final int SLOW_TASK_MICROS = 5_000;

    private final TestCluster cluster = new TestCluster(TestCluster.TINY);

    private record Lookup(long linkedAt, CompletableFuture<Resolution> answer) {}

    @Test
    void noLookupPassesAnEventThatItsSliceLacks() {
        TenantEntry tenant = cluster.put("shop", 4);
        cluster.world.runFor(10_000);
        int home = cluster.call("n0", service -> service.describe(tenant)).home();
        lookUpEverywhere(tenant, "login:anybody", 0);
        List<Lookup> lookups = new ArrayList<>();

        for (int round = 0; round < ROUNDS; round++) {
            // Publications come once a second, so each round meets them at another moment.
            cluster.world.runFor(3_000 + 1_000L * round / ROUNDS);
            cluster.starve(_ -> true, group -> group != home);
            String prefix = "login:" + round + "-";
            long first = linkSlowly(tenant, prefix);
            for (int step = 0; step < 6; step++) {
                cluster.world.runFor(500);
                for (int event = 0; event < EVENTS_PER_EPOCH; event++) {
                    lookups.addAll(lookUpEverywhere(tenant, prefix + event, first + event));
                }
            }
            cluster.world.network().setFilter(_ -> true);
        }

        assertThat(lookups).allSatisfy(lookup -> {
            Resolution found = cluster.world.await(lookup.answer(), TestCluster.CALL_MILLIS);
            assertThat(found.profiles().getFirst() != null).isEqualTo(found.asOf() >= lookup.linkedAt());
        });
    }

    private long linkSlowly(TenantEntry tenant, String prefix) {
        Event[] links = IntStream.range(0, EVENTS_PER_EPOCH)
                .mapToObj(event -> link(1, prefix + event))
                .toArray(Event[]::new);
        cluster.nodeMachines().forEach(machine -> machine.setTaskMicros(SLOW_TASK_MICROS));
        long first = cluster.write("n0", tenant, links).position(0);
        cluster.nodeMachines().forEach(machine -> machine.setTaskMicros(Machine.USUAL_TASK_MICROS));
        return first;
    }

    private List<Lookup> lookUpEverywhere(TenantEntry tenant, String identifier, long linkedAt) {
        return cluster.nodeMachines().stream()
                .map(machine -> cluster.service(machine.name()).resolve(tenant, identifiers(identifier), false, 0))
                .map(answer -> new Lookup(linkedAt, answer))
                .toList();
    }
}
