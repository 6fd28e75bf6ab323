package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.replication.Group;
import io.idgraph.server.api.MeteredCluster.Gateway;
import io.idgraph.server.api.MeteredCluster.Part;
import io.idgraph.simulated.Machine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Collectors that send at their own rate, and try again as the clients do. */
@Tag("long")
class OverloadTest {
    private static final int TENANTS = 2_400;
    private static final int SPREAD_TENANTS = 12;
    private static final int EVENTS_PER_REQUEST = 1_000;

    /** What the buffers of two of the Java client's writers hold. A collector whose buffer is full makes no requests. */
    private static final int BUFFERED_EVENTS_PER_NODE = 80_000;

    private static final String PADDING = "~".repeat(20);

    private final Random random = new Random(1);
    private final List<TenantEntry> tenants = new ArrayList<>();
    private MeteredCluster cluster;
    private int lookupsPerRequest;
    private long bufferedMax;
    private long giveUpMillis = Long.MAX_VALUE;
    private long buffered;
    private long saved;
    private long unsaved;
    private long refused;
    private long longestWrite;
    private long longestLookup;
    private long failedLookups;

    @ParameterizedTest
    @CsvSource({"3, 20", "6, 0"})
    void twiceThePeakIsSavedNearlyAtThePeakAndLeavesNoWaitBehind(int nodes, int lookups) throws IOException {
        start(nodes);
        lookupsPerRequest = lookups;
        int peak = findPeak(15 * nodes);

        cluster.world.schedule(12_000, this::forceElections);
        offer(2 * peak, 30);
        assertThat(saved).isGreaterThan(30L * peak * EVENTS_PER_REQUEST * 4 / 5);

        assertCalmAfterTenSecondsAt(peak / 3);
    }

    @Test
    @ExpectedToFail(value = "throughput can fall while collectors retry", withExceptions = AssertionError.class)
    void soIsAFloodFromSoManyCollectorsThatNoBufferFills() throws IOException {
        int peak = floodFromManyCollectors();

        assertThat(saved).isGreaterThan(24L * peak * EVENTS_PER_REQUEST * 4 / 5);
    }

    @Test
    void suchAFloodLeavesNoWaitBehindEither() throws IOException {
        int peak = floodFromManyCollectors();

        offer(peak / 2, 10);
        assertThat(saved)
                .as("while the flood is still being sent again")
                .isGreaterThan(10L * peak * EVENTS_PER_REQUEST * 4 / 5);
        assertCalmAfterTenSecondsAt(peak / 2);
    }

    @Test
    void leadersStayPutOnceAFloodHasEnded() throws IOException {
        start(6);
        offer(200, 20);
        offer(0, 5);

        int changes = 0;
        for (int second = 0; second < 120; second++) {
            List<Group> before = leaders().toList();
            offer(0, 1);
            changes +=
                    (int) leaders().filter(leader -> !before.contains(leader)).count();
        }

        assertThat(changes).isLessThan(cluster.gateways.size() / 2);
    }

    @Test
    @ExpectedToFail(value = "the windows let the busiest home's loop queue up", withExceptions = AssertionError.class)
    void defaultLookupsStayQuickInAFlood() throws IOException {
        start(6);
        lookupsPerRequest = 20;
        offer(200, 6);

        assertThat(longestLookup).isLessThan(500);
    }

    @Test
    @ExpectedToFail(value = "a request ends with its slowest part", withExceptions = AssertionError.class)
    void oneStarvedMachineDelaysNoRequestBySeconds() throws IOException {
        start(6);
        cluster.gateways.get(1).machine.setTaskMicros(2_000);
        offer(40, 8);

        assertThat(longestWrite).isLessThan(1_000);
    }

    /** Gives the peak. */
    private int floodFromManyCollectors() throws IOException {
        start(3);
        int peak = findPeak(45);
        bufferedMax = Long.MAX_VALUE;
        giveUpMillis = 10_000;

        cluster.world.schedule(12_000, this::forceElections);
        offer(2 * peak, 24);
        return peak;
    }

    private void assertCalmAfterTenSecondsAt(int rate) {
        offer(rate, 10);
        offer(rate, 5);
        assertThat(longestWrite).isLessThan(1_000);
        assertThat(longestLookup).isLessThan(1_000);
        assertThat(refused + unsaved + failedLookups).isZero();
    }

    private void start(int nodes) throws IOException {
        bufferedMax = (long) BUFFERED_EVENTS_PER_NODE * nodes;
        cluster = new MeteredCluster(1, nodes);
        for (int i = 0; i < TENANTS; i++) {
            tenants.add(cluster.put("t" + i, i < SPREAD_TENANTS ? 2 : 1));
        }
        cluster.world.runFor(30_000);
        cluster.beginMetering();
    }

    /** The most requests a second that are saved while their rate rises, until one waits for a second. */
    private int findPeak(int firstRate) {
        long most = 0;
        for (int rate = firstRate; longestWrite < 1_000; rate += rate / 10) {
            offer(rate, 3);
            most = Math.max(most, saved);
        }
        return (int) (most / 3 / EVENTS_PER_REQUEST);
    }

    private Stream<Group> leaders() {
        return cluster.gateways.stream()
                .flatMap(gateway -> gateway.node.replicas().groups().stream())
                .filter(Group::isLeader);
    }

    private void forceElections() {
        Machine machine = cluster.gateways.get(1).machine;
        machine.pause();
        cluster.world.schedule(1_500, machine::resume);
    }

    /** Begins the counts afresh. */
    private void offer(int requestsPerSecond, int seconds) {
        saved = 0;
        unsaved = 0;
        refused = 0;
        longestWrite = 0;
        longestLookup = 0;
        failedLookups = 0;
        for (int i = 0; i < requestsPerSecond * seconds; i++) {
            cluster.world.schedule(1_000L * i / requestsPerSecond, () -> {
                if (buffered < bufferedMax) {
                    buffered += EVENTS_PER_REQUEST;
                    send(newRequest(), cluster.world.millis(), 0);
                }
                for (int left = lookupsPerRequest; left > 0; left--) {
                    lookUp();
                }
            });
        }
        cluster.world.runFor(1_000L * seconds);
    }

    private List<Part> newRequest() {
        Map<Integer, EventBatch.Builder> byTenant = new TreeMap<>();
        for (int i = 0; i < EVENTS_PER_REQUEST; i++) {
            int person = random.nextInt(50);
            byTenant.computeIfAbsent(anyTenant(), _ -> new EventBatch.Builder())
                    .add(Op.LINK, null, 1, List.of(identifier("cookie", person), identifier("login", person)));
        }
        return byTenant.entrySet().stream()
                .map(part ->
                        new Part(tenants.get(part.getKey()), part.getValue().build()))
                .toList();
    }

    private void send(List<Part> parts, long madeAt, int attempt) {
        var _ = anyGateway().post(parts).whenComplete((failed, refusal) -> {
            List<Part> left = refusal == null ? failed : parts;
            long age = cluster.world.millis() - madeAt;
            buffered -= eventsOf(parts) - eventsOf(left);
            saved += eventsOf(parts) - eventsOf(left);
            unsaved += refusal == null ? eventsOf(left) : 0;
            refused += refusal == null ? 0 : 1;
            longestWrite = Math.max(longestWrite, age);
            long pause = (refusal == null ? 0 : 1_000) + random.nextLong(Math.min(1_000, 50L << Math.min(attempt, 5)));
            if (!left.isEmpty() && age + pause < giveUpMillis) {
                cluster.world.schedule(pause, () -> send(left, madeAt, attempt + 1));
            }
        });
    }

    private void lookUp() {
        Gateway gateway = anyGateway();
        TenantEntry tenant = tenants.get(anyTenant());
        List<Identifier> asked = List.of(identifier("cookie", random.nextInt(500)));
        long madeAt = cluster.world.millis();
        gateway.loop.executeFirst(() -> {
            var _ = gateway.node
                    .service()
                    .resolve(tenant, asked, false, IdentityService.LATEST)
                    .whenComplete((_, failure) -> {
                        longestLookup = Math.max(longestLookup, cluster.world.millis() - madeAt);
                        failedLookups += failure == null ? 0 : 1;
                    });
        });
    }

    /** A few tenants have most of the traffic. */
    private int anyTenant() {
        return (int) Math.pow(TENANTS + 1, random.nextDouble()) - 1;
    }

    private Gateway anyGateway() {
        return cluster.gateways.get(random.nextInt(cluster.gateways.size()));
    }

    private static Identifier identifier(String type, int person) {
        return Identifier.of(type + ":" + person + PADDING);
    }

    private static int eventsOf(List<Part> parts) {
        return parts.stream().mapToInt(part -> part.events().count()).sum();
    }
}
