package io.idgraph.node;

import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.add;
import static io.idgraph.node.ArchiveScenes.backups;
import static io.idgraph.node.ArchiveScenes.served;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.rpc.TimeLimit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The cluster is lost just after an erasure. Either its answer said that it was archived, or the restore asks for it again. */
class ArchivedErasureTest {
    private final RestoreFixture source = new RestoreFixture();
    private final TenantEntry shop = source.tenant("shop", 1);

    @BeforeEach
    void archivePeople() {
        add(source, "shop", "ada", "bob");
        source.archive();
        source.store().refuse(name -> name.contains("/log/"));
    }

    @Test
    void oneThatWasAnsweredAsArchivedStays() {
        assertThat(isArchived(erase("bob"))).contains(true);

        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);
        assertThat(served(heir, "shop", "ada", "bob")).containsExactly("ada");
    }

    @Test
    void andIfItsObjectIsLostTheRestoreNeedsConsent() {
        assertThat(isArchived(erase("bob"))).contains(true);

        RestoreFixture heir = source.elsewhere();
        ArchiveScenes.objects(heir, "/removals/").forEach(heir.store()::lose);
        assertThat(heir.failureOf(ArchiveScenes.withYes(ALL))).contains("--accept-lost-erasures");
    }

    @Test
    void soItDoesNotCountAsArchivedBeforeTheExtentHasIt() {
        source.store().refuse(name -> name.contains("/extents/"));

        assertThat(isArchived(erase("bob"))).contains(false);
    }

    @Test
    void manyAtOnceShareTheirObjects() {
        List<Long> positions =
                IntStream.range(0, 20).mapToObj(i -> erase("person" + i)).toList();
        int before = ArchiveScenes.objects(source, "/removals/").size();

        var answers = positions.stream()
                .map(position ->
                        source.cluster.node("n1").backups().areErasuresArchived(shop, position, TimeLimit.NONE))
                .toList();
        source.cluster.world.runFor(2_000);

        assertThat(answers).extracting(CompletableFuture::resultNow).containsOnly(Optional.of(true));
        assertThat(ArchiveScenes.objects(source, "/removals/")).hasSizeLessThanOrEqualTo(before + 3);
    }

    @Test
    void oneThatTheArchiveRefusesIsAnsweredSoonAndAskedForAgain() {
        source.store().refuse(name -> true);
        long sentAt = now();
        assertThat(isArchived(erase("bob"))).contains(false);
        assertThat(now() - sentAt).isLessThan(1_500);

        assertThat(resendFrom()).isBetween(sentAt - 90_000, sentAt);
    }

    @Test
    void theTimeFollowsTheLastEventAndNotItsObject() {
        source.cluster.world.runFor(120_000);
        long receivedAt = now();
        var batch =
                EventBatch.of(List.of(TestCluster.link(1, "login:eve")), new Origin(Origin.CLUSTER_ADMIN, receivedAt));
        source.cluster.call("n0", service -> service.write(shop, "", batch));
        source.cluster.world.runFor(120_000);
        source.store().refuse(name -> false);
        source.cluster.world.runFor(10_000);

        assertThat(resendFrom()).isEqualTo(receivedAt - 60_000);
    }

    @Test
    void aCopyOfALivingTenantLacksNone() {
        assertThat(source.run(RestoreFixture.one("shop", "copy", 0))
                        .results()
                        .getFirst()
                        .resendErasuresFromMillis())
                .isNull();
    }

    @Test
    void aSecondRunAsksForAllOfThem() {
        RestoreFixture heir = source.elsewhere();
        heir.restore(ALL);

        assertThat(heir.run(ALL).results().getFirst().resendErasuresFromMillis())
                .isZero();
    }

    @Test
    void withoutAnArchiveThereIsNoAnswer() {
        backups(source, service -> service.turnOff(TimeLimit.NONE));

        assertThat(isArchived(erase("bob"))).isEmpty();
    }

    private long erase(String person) {
        return source.cluster
                .write("n0", shop, operator(Op.ERASE, person, 2, "login:" + person))
                .position(0);
    }

    private Optional<Boolean> isArchived(long position) {
        return backups(source, service -> service.areErasuresArchived(shop, position, TimeLimit.NONE));
    }

    private Long resendFrom() {
        return source.elsewhere().run(ALL).results().getFirst().resendErasuresFromMillis();
    }

    private long now() {
        return source.cluster.world.machine("n0").wallMillis();
    }
}
