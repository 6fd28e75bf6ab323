package io.idgraph.node;

import static io.idgraph.cluster.api.RestoreRequest.END;
import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.add;
import static io.idgraph.node.ArchiveScenes.backups;
import static io.idgraph.node.ArchiveScenes.createKey;
import static io.idgraph.node.ArchiveScenes.delete;
import static io.idgraph.node.ArchiveScenes.objects;
import static io.idgraph.node.ArchiveScenes.shopAt;
import static io.idgraph.node.ArchiveScenes.verify;
import static io.idgraph.node.ArchiveScenes.works;
import static io.idgraph.node.RestoreFixture.URL;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.backup.archive.Archive;
import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.archive.Eras;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.TimeLimit;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Readers beside a cluster that goes on writing and pruning, and clients beside a restore. */
class RunningArchiveTest {
    private final RestoreFixture source = new RestoreFixture();

    @Test
    void pruningNeverPassesForDamage() {
        source.tenant("idle", 1);
        TenantEntry busy = source.tenant("busy", 1);
        keep(10_000);
        source.store().setDelayMillisMax(200);

        for (int i = 0; i < 200; i++) {
            source.cluster.write("n0", busy, TestCluster.link(1, "login:" + i));
            assertThat(verify(source, null)).isEmpty();
        }
    }

    @Test
    void theFirstObjectThatPruningLeavesIsMissedLikeAnyOther() {
        TenantEntry shop = source.tenant("shop", 1);
        source.cluster.moveHome(source.tenant("neighbour", 1), shop.home(), List.of(shop.home()));
        keep(60_000);
        add(source, "shop", "ada");
        List<String> old = objects(source, ArchivePaths.number(shop.home()) + "/");
        source.snapshotAll();
        source.cluster.world.runFor(100_000);
        source.snapshotAll();
        long position = add(source, "shop", "bob");
        String withBob = objects(source, ArchivePaths.number(shop.home()) + "/").getLast();
        add(source, "neighbour", "cyd");
        assertThat(source.cluster.world.runUntil(
                        () -> Collections.disjoint(source.store().names(), old), 200_000))
                .isTrue();

        RestoreFixture target = source.elsewhere();
        target.store().lose(withBob);
        objects(target, shop.lineage().text()).stream()
                .filter(name -> name.endsWith("." + ArchivePaths.number(position)))
                .forEach(target.store()::lose);
        assertThat(target.failureOf(shopAt(END))).contains("lacks the object before");
    }

    @Test
    void aClaimPassesEveryLeapOfARunningCluster() {
        source.tenant("shop", 1);
        source.archive();
        delete(source, "shop");
        source.tenant("shop", 1);
        long era = CounterJump.eraOf(add(source, "shop", "ada"));

        Archive archive =
                new Archives(source.cluster.world.addMachine("other").start(), () -> BackupSetting.NONE).open(URL);
        assertThat(source.cluster.world.await(Eras.claim(archive, 1, 0, source.cluster.world.random()), 10_000))
                .isGreaterThanOrEqualTo(era + Eras.MARGIN);
    }

    @Test
    void aKeyForEveryTenantWorksOnlyOnceNoTenantWaitsForItsTurn() {
        List<String> names = IntStream.range(0, 140).mapToObj(i -> "t" + i).toList();
        names.forEach(name -> source.tenant(name, 1));
        createKey(source, "platform");
        source.archive();

        RestoreFixture target = source.elsewhere();
        target.begin("n2", ALL);
        assertThat(target.cluster.world.runUntil(() -> works(target, "platform"), 50_000))
                .isTrue();
        assertThat(names.stream().sorted(Comparator.reverseOrder())).allMatch(target::exists);
    }

    private void keep(long millis) {
        backups(source, service -> service.set(URL, OptionalLong.of(millis), TimeLimit.NONE));
        source.snapshotAll();
    }
}
