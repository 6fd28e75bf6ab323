package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.ReadBarrier;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.graph.result.Outcomes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated link changes no profile's version, but a lookup with a limit must show it as soon as it is acknowledged. */
class SeenTimesTest {
    private static final MemberFilter LATEST_DEVICE = new MemberFilter(List.of("device"), 1);
    private static final int PEOPLE = 8;

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void byEveryWayOfAnswering(int partitions) {
        TenantEntry shop = cluster.put("shop", partitions);
        cluster.write("n0", shop, link(1, "login:first"));
        String spelling = "";
        for (String node : List.of("n0", "n1", "n2")) {
            spelling = cluster.call(node, service -> service.spelling(shop));
        }
        int fromTables = 0;

        for (int round = 0; round < 400; round++) {
            String login = "login:p" + round % PEOPLE;
            String device = "device:p" + round % PEOPLE + "-" + round / PEOPLE % 2;
            String node = "n" + round % 3;
            IdentityService service = cluster.service(node);
            var batch = new LookupBatch().fill(identifiers(login)).listing(LATEST_DEVICE);
            Outcomes saved = cluster.write(node, shop, link(3_600_000L * (1 + round), login, device));
            cluster.world.runFor(round % 11 * 2L);
            long atLeast = round % 5 < 2 ? saved.position(0) : IdentityService.LATEST;
            LocalReader reader = round % 7 == 0 ? null : service.localReader(shop, spelling);
            if (reader != null && atLeast == IdentityService.LATEST) {
                reader = afterBarrier(reader, batch);
            }

            List<Identifier> listed;
            if (reader != null && reader.lookUp(batch, Math.max(0, atLeast)) == LocalOutcome.ANSWERED) {
                fromTables++;
                listed = batch.members(0);
            } else {
                listed = cluster.call(node, same -> same.resolve(shop, identifiers(login), LATEST_DEVICE, atLeast))
                        .profiles()
                        .getFirst()
                        .members();
            }

            assertThat(listed).as("round " + round).isEqualTo(identifiers(device));
        }
        assertThat(fromTables).isGreaterThan(50);
    }

    private LocalReader afterBarrier(LocalReader reader, LookupBatch batch) {
        var barrier = new ReadBarrier();
        ReadBarrier.Ticket ticket = reader.join(barrier, batch);
        if (ticket == null) {
            return null;
        }
        var passed = new CompletableFuture<Boolean>();
        barrier.begin(() -> passed.complete(true));
        cluster.world.await(passed, TestCluster.CALL_MILLIS);
        return ticket.proven();
    }
}
