package io.idgraph.node;

import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.cluster.api.ReadBarrier;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.graph.query.LookupBatch;
import io.idgraph.graph.result.Outcomes;
import java.util.List;
import java.util.TreeMap;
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

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aRankingIsThatOfItsPosition(int partitions) {
        TenantEntry shop = cluster.put("shop", partitions);
        List<Identifier> login = identifiers("login:ada");
        var deviceAt = new TreeMap<Long, List<Identifier>>();

        for (int round = 0; round < 120; round++) {
            String device = "device:" + round % 3;
            String node = "n" + round % 3;
            long saved = cluster.write("n0", shop, link(3_600_000L * (1 + round), "login:ada", device))
                    .position(0);
            deviceAt.put(saved, identifiers(device));
            cluster.world.runFor(round % 11 * 20L);
            long atLeast = deviceAt.firstKey();

            Resolution found = cluster.call(node, service -> service.resolve(shop, login, LATEST_DEVICE, atLeast));
            assertThat(found.profiles().getFirst().members())
                    .isEqualTo(deviceAt.floorEntry(found.asOf()).getValue());

            LocalReader reader =
                    cluster.service(node).localReader(shop, cluster.call(node, service -> service.spelling(shop)));
            var batch = new LookupBatch().fill(login).listing(LATEST_DEVICE);
            if (reader != null && reader.lookUp(batch, atLeast) == LocalOutcome.ANSWERED) {
                assertThat(batch.members(0))
                        .isEqualTo(deviceAt.floorEntry(batch.asOf()).getValue());
            }
        }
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
