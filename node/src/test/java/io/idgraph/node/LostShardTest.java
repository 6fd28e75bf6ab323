package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.Verdict;
import io.idgraph.control.catalog.Change;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Drive;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One shard, on n3 to n5, loses two disks while the control group serves. Its survivor is n3. */
class LostShardTest extends GrownClusterFixture {
    private static final List<String> LOST = List.of("n4", "n5");
    private static final int MANY = 20;

    private final TenantEntry tenant = tenantWithHistory(1);
    private final int shard = grow();
    private final int sound = onFounders(tenant.home());

    @Test
    void aWholeTenantGoesOnFromWhatTheSurvivorHasWhileOthersServe() {
        TenantEntry neighbour = cluster.put("neighbour", 1);
        cluster.moveHome(neighbour, sound, List.of(sound));
        place(shard, shard);
        long kept = write(tenant, "cookie:last");
        String keptId = idOf(tenant, "cookie:last");
        leaveSurvivorBehind();
        long lost = write(tenant, "cookie:lost");
        loseTwoDisks();

        acceptLoss(List.of());
        do {
            write(neighbour, "cookie:" + cluster.world.millis());
            cluster.world.runFor(100);
        } while (census().lastEnded() == 0 && cluster.world.millis() < 300_000);

        assertThat(verdict().position()).isEqualTo(kept);
        assertThat(idOf(tenant, "cookie:last")).isEqualTo(keptId);
        assertThat(idOf(tenant, "cookie:lost")).isNull();
        assertThat(write(tenant, "cookie:new")).isGreaterThan(lost);
        assertFeedsAreGone(tenant, lost);
        assertThat(census().areKeysSuspended()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(longs = {-86_400_000, 86_400_000})
    void theLostDisksNeverCountAgainWhateverTheClocksSay(long jumpMillis) {
        place(shard, shard);
        leaveSurvivorBehind();
        write(tenant, "cookie:lost");
        List<Drive.Image> lostDisks = LOST.stream()
                .map(node -> cluster.world.machine(node).drive().copy())
                .toList();
        cluster.world.machines().forEach(machine -> machine.jumpWallClock(jumpMillis));
        loseTwoDisksAndAwaitCensus();
        write(tenant, "cookie:new");

        cluster.world.machine("n3").kill();
        for (int i = 0; i < LOST.size(); i++) {
            cluster.world.machine(LOST.get(i)).losePower();
            cluster.world.machine(LOST.get(i)).drive().restore(lostDisks.get(i), true);
            cluster.start(LOST.get(i));
        }
        cluster.world.runFor(20_000);

        assertThat(failureOfDescribing()).isEqualTo(Failure.UNAVAILABLE);
        assertThat(acceptLoss(List.of()).stalls()).noneMatch(stall -> stall.group() == shard && stall.isReopening());
        cluster.start("n3");
        cluster.world.runFor(10_000);
        acceptLoss(List.of());
        cluster.world.runFor(10_000);
        assertThat(idOf(tenant, "cookie:new")).isNotNull();
        assertThat(idOf(tenant, "cookie:lost")).isNull();
    }

    @Test
    @ExpectedToFail(
            value = "the directory may not yet show that the tenant has moved there",
            withExceptions = AssertionError.class)
    void aCensusDoesNotWaitForAStalledShardOfOtherTenants() {
        place(sound, sound);
        loseTwoDisks();
        cluster.wish(new Change.CensusAsked(sound));
        cluster.world.runFor(60_000);

        assertThat(census().isOpen()).isFalse();
    }

    @Test
    void nothingReopensWithoutTheControlGroup() {
        place(shard, shard);
        loseTwoDisks();
        List.of("n0", "n2").forEach(node -> cluster.world.machine(node).kill());

        acceptLoss(List.of());
        cluster.world.runFor(40_000);

        assertThat(cluster.node("n3").replicas().stalls())
                .anyMatch(stall -> stall.group() == shard && !stall.isReopening());
        List.of("n0", "n2").forEach(cluster::start);
        cluster.world.runFor(10_000);
        acceptLossAndAwaitCensus();
        assertThat(idOf(tenant, "cookie:kept")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSpreadTenantThatLostNothingGoesOn(boolean isHomeThere) {
        place(isHomeThere ? shard : sound, shard, sound);
        List<String> ids = writeMany("a");
        leaveSurvivorBehind();

        loseTwoDisksAndAwaitCensus();

        assertThat(verdict().isSound()).isTrue();
        assertThat(idsOfMany("a")).isEqualTo(ids);
        assertThat(writeMany("b")).doesNotContainNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneWhoseShardsDisagreeNeverAnswersAndKeepsItsRecords(boolean isHomeThere) {
        place(isHomeThere ? shard : sound, shard, sound);
        long kept = write(tenant, "cookie:last");
        leaveSurvivorBehind();
        writeMany("a");
        long last = write(tenant, "cookie:lost");
        loseTwoDisks();

        acceptLoss(List.of());
        for (int i = 0; i < 5; i++) {
            assertThat(cluster.failureOf(
                            "n1",
                            service -> service.write(
                                    tenant,
                                    "",
                                    EventBatch.of(List.of(
                                            TestCluster.link(1, "cookie:a0", "cookie:a1", "cookie:a2", "cookie:a3"))))))
                    .isIn(Failure.UNAVAILABLE, Failure.SET_ASIDE);
        }
        cluster.world.runFor(20_000);

        assertThat(failureOfDescribing()).isEqualTo(Failure.SET_ASIDE);
        assertThat(verdict().cause()).contains("different moments");
        assertThat(verdict().position()).isGreaterThanOrEqualTo(isHomeThere ? kept : last);
        assertThat(verdict().furthest()).isGreaterThan(kept);
        assertThat(bytesOn("n0", sound)).isPositive();
        assertThat(bytesOn("n3", shard)).isPositive();
    }

    @Test
    void aTenantThatHadMovedAwayLosesNothingAndCanMoveBack() {
        place(shard, shard);
        List<String> ids = writeMany("a");
        leaveSurvivorBehind();
        long unkept = write(tenant, "cookie:before");
        write(tenant, "cookie:moving");
        place(sound, sound);
        write(tenant, "cookie:after");

        loseTwoDisksAndAwaitCensus();

        assertThat(verdict().isSound()).isTrue();
        assertFeedsAreGone(tenant, unkept);
        place(shard, shard);
        assertThat(idsOfMany("a")).isEqualTo(ids);
        assertThat(List.of("cookie:before", "cookie:after")).allMatch(identifier -> idOf(tenant, identifier) != null);
    }

    @Test
    void aSliceThatAnEarlierHomeHasLeaptDoesNotPassForTheLaterOnes() {
        int other = view().shards().stream()
                .filter(listed -> listed.id() != shard && listed.replicas().containsAll(LOST))
                .findFirst()
                .orElseThrow()
                .id();
        place(shard, shard, other);
        leaveSurvivorBehind();
        place(other, shard, other);
        writeMany("a");

        loseTwoDisksAndAwaitCensus();

        assertThat(verdict().cause()).contains("different moments");
        cluster.recover(tenant, RecoveryRequest.WITH_LOSS);
        TenantEntry recovered = cluster.call("n1", service -> service.tenant("t"));
        assertThat(IntStream.range(0, MANY)
                        .mapToObj(i -> idOf(recovered, "cookie:a" + i) != null)
                        .distinct())
                .hasSize(1);
    }

    @Test
    void oneThatHadMovedInIsSetAsideAndNoPutMakesItAnew() {
        leaveSurvivorBehind();
        place(shard, shard);

        loseTwoDisksAndAwaitCensus();

        assertThat(verdict().cause()).contains("home was lost");
        assertThat(cluster.failureOf("n1", service -> service.putTenant("t", PolicyChange.NONE)))
                .isEqualTo(Failure.SET_ASIDE);
    }

    @Test
    void laterRecordsOnAnotherShardSetItAside() {
        place(shard, shard);
        leaveSurvivorBehind();
        place(shard, shard, sound);
        writeMany("a");

        loseTwoDisksAndAwaitCensus();

        assertThat(verdict().cause()).contains("shard " + sound + " has later records");
    }

    @Test
    void soDoesAnArchiveThatHasMore() {
        place(shard, shard);
        setArchive();
        cluster.world.runFor(10_000);
        leaveSurvivorBehind();
        long archived = write(tenant, "cookie:lost");
        cluster.world.runFor(10_000);
        cluster.world.store(ARCHIVE).setUnreachable(true);
        loseTwoDisks();
        acceptLoss(List.of());
        cluster.world.runFor(80_000);

        assertThat(failureOfDescribing()).isEqualTo(Failure.UNAVAILABLE);
        assertThat(view().problems().toString()).contains("census_waiting");
        cluster.world.store(ARCHIVE).setUnreachable(false);
        awaitCensus();

        assertThat(verdict().cause()).contains("the archive has");
        assertThat(verdict().furthest()).isEqualTo(archived);
    }

    @ParameterizedTest
    @ValueSource(strings = {ARCHIVE, "/new"})
    void evenIfTheClusterHasBegunAnotherFolderDuringTheStall(String url) {
        loseAnArchivedWrite();
        cluster.call("n0", _ -> cluster.node("n0").backups().turnOff(TimeLimit.NONE));
        moveArchive(url);
        acceptLossAndAwaitCensus();

        assertThat(verdict().isSound()).isFalse();
        moveArchive(ARCHIVE);
        cluster.recover(tenant, RecoveryRequest.WITH_LOSS);
        assertThat(idOf(cluster.call("n1", service -> service.tenant("t")), "cookie:lost"))
                .isNotNull();
    }

    @Test
    void aRecoveryNamesTheFormerArchiveThatHasTheRest() {
        loseAnArchivedWrite();
        acceptLossAndAwaitCensus();
        moveArchive("/new");

        assertThatThrownBy(() -> cluster.recover(tenant, RecoveryRequest.EXACT))
                .hasMessageContainingAll("erased people may come back", ARCHIVE);
    }

    @ParameterizedTest
    @EnumSource(names = {"REPORT_FOR_CENSUS", "OBEY_CENSUS", "OPEN_SHARD"})
    void theCensusOutlivesItsTaker(Method step) {
        place(shard, shard);
        leaveSurvivorBehind();
        place(sound, sound);
        write(tenant, "cookie:after");
        loseTwoDisks();
        List<String> takers = new ArrayList<>();
        cluster.world
                .network()
                .setFilter(sent ->
                        !(takers.isEmpty() && new SentCall(sent).isRequestFor(step) && takers.add(sent.from())));

        acceptLoss(List.of());
        assertThat(cluster.world.runUntil(() -> !takers.isEmpty(), 30_000)).isTrue();
        cluster.world.machine(takers.getFirst()).kill();
        cluster.start(takers.getFirst());
        cluster.world.runFor(10_000);
        acceptLoss(List.of()); // For the shards of which it was the heir, if it had yet to reopen them.
        cluster.world.runFor(20_000);

        place(shard, shard);
        assertThat(idOf(tenant, "cookie:after")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatOutlivesALossDropsTheLostSpelling(boolean writes) {
        TenantEntry empty = cluster.put("empty", 1);
        cluster.moveHome(empty, shard, List.of(shard));
        leaveSurvivorBehind();
        cluster.call("n1", service -> service.putTenant("empty", new PolicyChange(null, null, null, null, "US", null)));
        String lost = cluster.call("n1", service -> service.spelling(empty));
        var batch = EventBatch.of(List.of(TestCluster.link(1, "cookie:a")));
        cluster.call("n1", service -> service.write(empty, lost, batch));
        cluster.call("n0", service -> service.describe(empty));
        loseTwoDisksAndAwaitCensus();
        write(empty, "cookie:new");
        cluster.world.runFor(1_000);
        assertThat(cluster.service("n0").fixedSpelling(empty)).isEqualTo(lost);

        Failure failure = cluster.failureOf(
                "n0",
                service -> writes
                        ? service.write(empty, lost, batch)
                        : service.resolve(empty, TestCluster.identifiers("cookie:new"), false, 0));

        assertThat(failure).isEqualTo(Failure.UNAVAILABLE);
        String spelling = cluster.call("n0", service -> service.spelling(empty));
        assertThat(spelling).isEmpty();
    }

    private int onFounders(int id) {
        cluster.wish(new Change.ReplicasWanted(id, List.of("n0", "n1", "n2")));
        cluster.world.runFor(20_000);
        return id;
    }

    private void place(int home, Integer... slices) {
        cluster.moveHome(tenant, home, List.of(slices));
        cluster.world.runFor(5_000);
        assertThat(cluster.call("n0", service -> service.describe(tenant)).shards())
                .containsExactlyInAnyOrder(slices);
    }

    private void loseAnArchivedWrite() {
        place(shard, shard);
        moveArchive(ARCHIVE);
        leaveSurvivorBehind();
        write(tenant, "cookie:lost");
        cluster.world.runFor(10_000);
        loseTwoDisks();
    }

    private void moveArchive(String url) {
        cluster.call("n0", _ -> cluster.node("n0").backups().set(url, OptionalLong.empty(), TimeLimit.NONE));
        cluster.world.runFor(10_000);
    }

    private void leaveSurvivorBehind() {
        cluster.world.runFor(2_000);
        cluster.starve("n3", group -> group == shard);
        cluster.world.runFor(4_000);
    }

    private void loseTwoDisks() {
        for (String node : LOST) {
            cluster.world.machine(node).kill();
            cluster.world.machine(node).drive().wipe();
        }
        cluster.world.runFor(100);
        cluster.starve("n3", _ -> false);
        LOST.forEach(cluster::start);
        cluster.world.runFor(10_000);
    }

    private void loseTwoDisksAndAwaitCensus() {
        loseTwoDisks();
        acceptLossAndAwaitCensus();
    }

    private void acceptLossAndAwaitCensus() {
        assertThat(acceptLoss(List.of()).stalls()).isNotEmpty().allMatch(Stall::isReopening);
        cluster.world.runFor(5_000);
        awaitCensus();
    }

    private Verdict verdict() {
        return census().verdicts().get("t");
    }

    private Failure failureOfDescribing() {
        return cluster.failureOf("n1", service -> service.describe(tenant));
    }

    private long bytesOn(String node, int id) {
        return cluster.node(node).loads().stream()
                .filter(load -> load.shard() == id)
                .flatMap(load -> load.tenants().stream())
                .filter(part -> part.tenant() == tenant.id())
                .mapToLong(part -> part.size().bytes())
                .sum();
    }

    private List<String> writeMany(String name) {
        IntStream.range(0, MANY).forEach(i -> write(tenant, "cookie:" + name + i));
        return idsOfMany(name);
    }

    private List<String> idsOfMany(String name) {
        return IntStream.range(0, MANY)
                .mapToObj(i -> idOf(tenant, "cookie:" + name + i))
                .toList();
    }
}
