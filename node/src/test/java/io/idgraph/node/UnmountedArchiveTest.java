package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Eras;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.simulated.Machine;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A directory that is not mounted looks empty and takes writes. No call may take it for the archive. */
class UnmountedArchiveTest extends BackupFixture {
    private final TenantEntry tenant = cluster.put("t", 1);
    private final long id = set(Duration.ofSeconds(40));

    @Test
    void everyCallWaitsForTheMount() {
        now(null, null);
        String manifest = ArchivePaths.manifest(snapshots(id, tenant).getLast());
        await(archive.clusters());
        store.setMounted(false);

        for (CompletableFuture<?> call : List.of(
                archive.clusters(),
                archive.snapshots(id, tenant.lineage().id()),
                archive.get(manifest),
                archive.has(manifest),
                archive.delete(manifest),
                Eras.claim(outsider.open(URL), 1, 0, cluster.world.random()))) {
            Throwable thrown = await(call.handle((_, failure) -> failure));
            assertThat(thrown).isNotNull();
            assertThat(ServiceException.of(thrown).failure()).isEqualTo(Failure.UNAVAILABLE);
        }
    }

    @Test
    void anOutageThatBeginsOrEndsDuringAReadNeverHidesAnything() {
        backups(service -> service.set(URL, OptionalLong.of(Duration.ofDays(7).toMillis()), TimeLimit.NONE));
        now(null, null);
        String manifest = ArchivePaths.manifest(snapshots(id, tenant).getLast());
        for (int i = 0; i < 300; i++) {
            long from = cluster.world.random().nextInt(40);
            cluster.world.schedule(from, () -> store.setMounted(false));
            cluster.world.schedule(from + 1 + cluster.world.random().nextInt(80), () -> store.setMounted(true));
            CompletableFuture<Boolean> isFound = i % 2 == 0
                    ? archive.has(manifest)
                    : archive.list(ArchivePaths.tenants(id)).thenApply(children -> !children.isEmpty());
            assertThat(await(isFound.exceptionally(
                            thrown -> ServiceException.of(thrown).failure() == Failure.UNAVAILABLE)))
                    .isTrue();
            cluster.world.runFor(200);
        }
    }

    @Test
    void aWriteThatAnUnmountOvertakesIsNotConfirmed() {
        for (int i = 0; i < 100; i++) {
            String name = ArchivePaths.logs(id) + "object" + i;
            cluster.world.schedule(i, () -> store.setMounted(false));
            boolean isConfirmed = await(archive.put(name, new ByteWriter()).handle((_, thrown) -> thrown == null));
            cluster.world.runFor(200);
            store.setMounted(true);
            assertThat(!isConfirmed || store.names().contains(name)).isTrue();
        }
    }

    @Test
    void backupSetTakesItForLostOnlyOnRequest() {
        store.setMounted(false);

        assertThatThrownBy(() -> set(Duration.ofDays(14))).hasMessageContaining("--abandon");
        assertThat(store.names()).isEmpty();
        assertThat(backups(service -> service.set(URL, OptionalLong.empty(), true, TimeLimit.NONE))
                        .cluster())
                .isNotEqualTo(id);
    }

    @Test
    void nodesThatRebootWithoutTheMountDoNotSayThatBackupsGoOn() {
        now(null, null);
        cluster.nodeMachines().forEach(Machine::losePower);
        store.setMounted(false);

        cluster.startStopped();
        cluster.world.runFor(30_000);

        assertThat(problems()).extracting(Problem::kind).doesNotContain("archive_unpruned");
    }

    @Test
    void aFolderThatHasLostOnlyItsClaimDoesNotHideTheOthers() {
        now(null, null);
        store.lose(ArchivePaths.claim(id));
        assertThatThrownBy(() -> await(archive.list(ArchivePaths.removals(id))))
                .hasMessageContaining(ArchivePaths.claim(id));

        set(Duration.ofDays(7));
        now(null, null);
        assertThat(registers().find("t", 0)).hasSize(2);
    }
}
