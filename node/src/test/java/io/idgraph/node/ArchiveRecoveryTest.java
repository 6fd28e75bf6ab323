package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryProgress;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.RemainsPage;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.state.Horizons;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A spread tenant whose log has expired, and whose shards have gone back to different moments. */
class ArchiveRecoveryTest extends LossFixture {
    private final RestoreFixture archive = new RestoreFixture(cluster);
    private final TenantEntry tenant = archive.tenant("t", 4);
    private int events;

    ArchiveRecoveryTest() {
        super(NodeSettings.defaults().withEventsKept(100));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, true"})
    void theArchiveAndTheHomesTailLoseNothing(boolean homeGoesBack, boolean isAllArchived) {
        archive.archive();
        outgrowTheLog();
        starve(homeGoesBack);
        write(6);
        cluster.world.runFor(6_000);
        archive.store().setUnreachable(!isAllArchived);
        write(6);
        cluster.world.runFor(6_000);
        Set<ProfileView> before = archive.export(tenant);
        long end = archive.describe(tenant).position();
        long digest = changesDigestAt(tenant, end);
        cluster.nodeMachines().forEach(Machine::kill);
        archive.store().setUnreachable(false);
        goBack();

        RecoveryProgress done = cluster.recover(tenant, RecoveryRequest.EXACT);

        TenantEntry recovered = archive.find("t");
        assertThat(done.logEnd()).isEqualTo(end);
        assertThat(done.keptAs()).isNull();
        assertThat(archive.export(recovered)).isEqualTo(before);
        assertThat(archive.describe(recovered).shards()).hasSize(4);
        assertThat(changesDigestAt(recovered, end)).as("a mirror goes on").isEqualTo(digest);
        assertThat(write(recovered, "cookie:later")).isGreaterThan(end + 1);
        cluster.awaitSetAside(false);
    }

    @Test
    void aRecoveryWithALossAppliesTheArchivesLaterHorizons() {
        archive.archive();
        outgrowTheLog();
        starve(true);
        write(3);
        cluster.world.runFor(6_000);
        archive.store().setUnreachable(true);
        write(3);
        cluster.world.runFor(1_000);
        cluster.nodeMachines().forEach(Machine::kill);
        archive.store().setUnreachable(false);
        goBack();

        Horizons later =
                Horizons.NONE.raised("cookie", cluster.world.machine("n0").wallMillis());
        archive.saveHorizons(tenant, later);

        cluster.recover(tenant, RecoveryRequest.WITH_LOSS);

        TenantEntry recovered = archive.find("t");
        assertThat(archive.describe(recovered).horizons()).isEqualTo(later);
        assertThat(archive.export(recovered))
                .flatMap(ProfileView::members)
                .noneMatch(member -> member.toString().startsWith("cookie:"));
    }

    @Test
    void whatNeitherHasIsLostOnlyWithConsent() {
        archive.archive();
        outgrowTheLog();
        starve(true);
        write(3);
        cluster.world.runFor(6_000);
        Set<ProfileView> archived = archive.export(tenant);
        long end = archive.describe(tenant).position();
        archive.store().setUnreachable(true);
        write(3);
        long lost = archive.describe(tenant).position();
        cluster.world.runFor(1_000);
        cluster.nodeMachines().forEach(Machine::kill);
        archive.store().setUnreachable(false);
        goBack();

        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.EXACT))
                .hasMessageContaining("up to position " + end + ", but had reached " + lost);
        assertThatThrownBy(() -> cluster.recover(tenant, new RecoveryRequest(false, true, true, null)))
                .hasMessageContaining("freed first only if");
        RecoveryProgress done = cluster.recover(tenant, RecoveryRequest.WITH_LOSS);

        TenantEntry recovered = archive.find("t");
        assertThat(archive.export(recovered)).isEqualTo(archived);
        assertFeedsAreGone(recovered, lost);
        cluster.world.runFor(15_000);
        TenantEntry old = archive.find(done.keptAs());
        Map<Integer, Long> kept = cluster.call("n0", service -> service.remains(old));
        assertThat(kept).containsValue(lost);
    }

    @Test
    void aLongerHistoryInTheArchiveNeverReplacesTheHomesOwnUnasked() {
        archive.archive();
        write(3);
        cluster.world.runFor(6_000);
        var backups = backUp();
        restore(backups);
        write(tenant, "cookie:only-here");
        cluster.world.runFor(2_000);
        var sibling = backUp();
        cluster.world.runFor(60_000);
        // The other history must leap past the era that the restore has claimed.
        cluster.nodeMachines()
                .forEach(machine -> machine.jumpWallClock(Duration.ofDays(2).toMillis()));
        rebootOn(backups);
        write(tenant, "cookie:only-there");
        archive.snapshotAll();
        write(1);
        cluster.world.runFor(6_000);
        restore(sibling);
        cluster.world.runFor(10_000);
        stop(tenant);

        assertThatThrownBy(() -> cluster.recover(tenant, new RecoveryRequest(false, false, true, null)))
                .hasMessageContaining("entries that the archived history lacks");
    }

    /** Snapshots of a tenant that is set aside fail, and are tried less and less often. */
    @ParameterizedTest
    @CsvSource({"200", "230"})
    void aRecoveredTenantIsArchivedAtOnce(int secondsSetAside) {
        write(3);
        stop(tenant);
        setArchive();
        cluster.world.runFor(secondsSetAside * 1_000L);
        cluster.recover(tenant, RecoveryRequest.EXACT);
        TenantEntry recovered = archive.find("t");
        write(recovered, "cookie:since");
        cluster.world.runFor(15_000);

        assertThat(archive.export(archive.restore(RestoreFixture.one("t", "copy", 0))))
                .isEqualTo(archive.export(recovered));
    }

    @Test
    void aDamagedSnapshotFreesNothing() {
        outgrowTheLog();
        archive.archive();
        Set<ProfileView> before = archive.export(tenant);
        stop(tenant);
        archive.store().names().stream()
                .filter(name -> name.matches(".*/tenants/[^/]+/[^/]+/.+"))
                .forEach(archive.store()::damage);

        assertThatThrownBy(() -> cluster.recover(tenant, new RecoveryRequest(false, false, true, null)))
                .hasMessageContaining("damaged");

        archive.store().setUnreachable(true);
        cluster.recover(tenant, RecoveryRequest.EXACT);
        assertThat(archive.export(archive.find("t"))).isEqualTo(before);
    }

    @Test
    void withoutAnArchiveOnlyTheRemainsAreLeft() {
        outgrowTheLog();
        starve(false);
        write(6);
        goBack();

        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.WITH_LOSS))
                .hasMessageContaining("--remains");
        Map<Integer, Long> shards = cluster.call("n0", service -> service.remains(tenant));
        assertThat(Set.copyOf(shards.values())).as("moments").hasSizeGreaterThan(1);
    }

    @Test
    @ExpectedToFail(
            value = "links that moved between the two moments are on no disk",
            withExceptions = CompletionException.class)
    void someExactPrefixComesBackEvenThen() {
        outgrowTheLog();
        starve(false);
        write(6);
        goBack();

        assertThat(cluster.recover(tenant, RecoveryRequest.WITH_LOSS).logEnd()).isPositive();
    }

    @Test
    void theRemainsOfShardsThatAgreeMakeTheSameProfilesAndKeepTheirRetractions() {
        var noCap = new PolicyChange(5_000, null, null, null, null, null);
        cluster.call("n0", service -> service.putTenant("t", noCap));
        cluster.write(
                "n0",
                tenant,
                IntStream.range(0, 4_500)
                        .mapToObj(i -> link(1, "login:giant", "cookie:g" + i))
                        .toArray(Event[]::new));
        cluster.write(
                "n0",
                tenant,
                link(1, "cookie:alone"),
                link(1, "login:b", "cookie:back"),
                link(1, "login:b", "login:held"),
                operator(Op.UNLINK, "w", 2, "login:b", "cookie:back"),
                link(3, "login:b", "cookie:back"),
                link(1, "login:a", "cookie:a", "device:sold"),
                operator(Op.UNLINK, "u", 5, "login:a", "device:sold"),
                operator(Op.UNLINK, "v", 5, "cookie:a", "device:sold"),
                operator(Op.BLOCK, "b", 5, "device:kiosk"),
                link(6, "login:a", "device:kiosk"));
        Set<Set<Identifier>> before = membersOf(tenant);
        assertThat(cluster.failureOf("n0", service -> service.remains(tenant))).isEqualTo(Failure.CONFLICT);
        stop(tenant);
        List<Event> remains = new ArrayList<>();
        Map<Integer, Long> shards = cluster.call("n0", service -> service.remains(tenant));
        for (int shard : shards.keySet()) {
            for (RemainsPage.Cursor next = RemainsPage.Cursor.START; next != null; ) {
                RemainsPage.Cursor from = next;
                RemainsPage page = cluster.call("n0", service -> service.remains(tenant, shard, from));
                remains.addAll(page.events());
                next = page.next();
            }
        }

        cluster.recover(tenant, true);
        TenantEntry reloaded = archive.find("t");
        cluster.write("n0", reloaded, remains.toArray(Event[]::new));

        assertThat(membersOf(reloaded)).isEqualTo(before);
        Outcomes again =
                cluster.write("n0", reloaded, link(4, "login:a", "device:sold"), link(9, "login:a", "device:kiosk"));
        assertThat(List.of(again.status(0), again.status(1))).containsExactly(Status.STALE, Status.HELD);
    }

    private Set<Set<Identifier>> membersOf(TenantEntry of) {
        Map<String, Set<Identifier>> byId = new HashMap<>();
        archive.export(of)
                .forEach(profile ->
                        byId.computeIfAbsent(profile.id(), _ -> new HashSet<>()).addAll(profile.members()));
        return Set.copyOf(byId.values());
    }

    private long changesDigestAt(TenantEntry of, long position) {
        return cluster.call("n0", service -> service.changes(of, position, 1)).digestAt(position);
    }

    private void outgrowTheLog() {
        for (int round = 0; round < 4; round++) {
            write(10);
            String filler = "cookie:" + "long-".repeat(90);
            cluster.write(
                    "n1",
                    tenant,
                    IntStream.range(0, 600)
                            .mapToObj(i -> link(1, filler + i % 20))
                            .toArray(Event[]::new));
            cluster.world.runFor(6_000);
        }
        assertThat(cluster.failureOf("n1", service -> service.log(tenant, 0, 1)))
                .isEqualTo(Failure.GONE);
    }

    private void write(int batches) {
        for (int batch = 0; batch < batches; batch++, events += 50) {
            cluster.write("n1", tenant, RestoreFixture.history(events, events + 50));
        }
    }

    private void starve(boolean home) {
        int victim = home ? tenant.home() : tenant.home() % 4 + 1;
        cluster.starve("n0", shard -> shard == victim);
        // Until it stops leading, it would keep what it proposes.
        cluster.world.runFor(5_000);
    }

    private void goBack() {
        goBackToStarvedNode();
        cluster.awaitSetAside(true);
    }

    private void stop(TenantEntry which) {
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(which.home(), which.id()).request().i64(which.seed()));
        cluster.awaitSetAside(true);
    }
}
