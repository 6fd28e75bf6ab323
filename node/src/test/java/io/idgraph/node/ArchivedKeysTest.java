package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.Eras;
import io.idgraph.backup.archive.Register;
import io.idgraph.backup.archive.Registers;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.TenantEntry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What the archive keeps so that nothing comes back or is given out twice. */
class ArchivedKeysTest extends BackupFixture {
    private final TenantEntry tenant = cluster.put("t", 1);
    private final KeyEntry kept = newKey("t");
    private final KeyEntry leaked = newKey("t");
    private final long id = set(Duration.ofDays(7));

    @Test
    void aRevocationThatIsSaidToBeArchivedIsThere() {
        store.setFailureRate(0.2);
        int confirmed = 0;
        for (int i = 0; i < 40; i++) {
            KeyEntry key = newKey(i % 2 == 0 ? "t" : KeyEntry.EVERY_TENANT);
            if (revoke(key).orElseThrow()) {
                confirmed++;
                var copy = cluster.world.store("/copy" + i);
                store.copyTo(copy);
                assertThat(await(Registers.read(outsider.open("/copy" + i))).revoked())
                        .contains(key.hash());
            }
        }
        assertThat(confirmed).isBetween(1, 39);
    }

    @Test
    void aRegisterThatUnmarkedClonesHaveLeftHidesNone() {
        leaveAClonesRegister();

        revoke(leaked);
        cluster.world.runFor(30_000);

        assertThat(registers().revoked()).contains(leaked.hash());
        assertThat(registers().find("t", 0).getFirst().keys()).containsExactly(kept);
    }

    @Test
    void aDamagedRegisterBelowItStopsTheReader() {
        leaveAClonesRegister();
        revoke(leaked);
        cluster.world.runFor(30_000);

        objects(ArchivePaths.registers(id)).stream().sorted().limit(2).forEach(store::cutShort);

        assertThatThrownBy(this::registers).hasMessageContaining("fails its checksum");
    }

    private void leaveAClonesRegister() {
        cluster.world.runFor(10_000);
        var archive = outsider.open(URL);
        long leapt = await(Register.newestVersion(archive, id)) + (1L << 32);
        await(await(Register.fetch(archive, id)).orElseThrow().save(archive, id, leapt, cluster.world.random()));
    }

    @Test
    void aRevocationActsAtOnceAndReachesTheArchiveWhenItCan() {
        store.setUnreachable(true);
        assertThat(revoke(leaked)).contains(false);
        assertThat(cluster.administration("n2").cachedKey(leaked.hash())).isNull();
        assertThat(status().areKeysArchived()).isFalse();

        controlLeader().kill();
        store.setUnreachable(false);
        cluster.world.runFor(15_000);

        assertThat(status().areKeysArchived()).isTrue();
        assertThat(registers().find("t", 0).getFirst().keys()).containsExactly(kept);
        assertThat(objects(ArchivePaths.registers(id))).hasSize(2);
    }

    @Test
    void aDamagedRegisterIsNeverReplacedByAnOlderOneAndIsWrittenAgain() {
        assertThat(revoke(leaked)).contains(true);
        now(null, null);
        List<String> copies = objects(ArchivePaths.registers(id));

        store.damage(copies.getFirst());
        assertThat(registers().revoked()).containsExactly(leaked.hash());

        store.setFull(true);
        store.cutShort(copies.getLast());
        assertThatThrownBy(this::registers).hasMessageContaining("fails its checksum");
        copies.forEach(store::lose);
        assertThatThrownBy(this::registers).hasMessageContaining("revoked keys cannot be told");

        store.setFull(false);
        cluster.world.runFor(15_000);
        assertThat(registers().revoked()).containsExactly(leaked.hash());
    }

    @Test
    void aLaterClusterCannotBringBackAKeyNorSilentlyStandInForOneThatStillRuns() {
        long drill = await(archive.claim(cluster.world.random()));
        var copied = new Register(
                false, Register.namesOf(List.of(tenant)), List.of(kept, leaked), List.of(), List.of(), List.of());
        await(copied.save(archive, drill, 1, cluster.world.random()));
        assertThat(revoke(leaked)).contains(true);
        cluster.world.runFor(15_000);

        assertThat(registers().find("t", drill).getFirst().keys()).containsExactly(kept);
        assertThatThrownBy(() -> registers().find("t", 0)).hasMessageContaining("choose with --cluster");
    }

    @Test
    void restoresAtOnceGetErasFarApartWhateverTheirClocksSay() {
        List<CompletableFuture<Long>> claims = IntStream.range(0, 8)
                .mapToObj(i -> Eras.claim(archive, 1_000_000 + i % 3 * 3_000L, 999_000, cluster.world.random()))
                .toList();
        List<Long> eras = claims.stream().map(this::await).sorted().toList();

        assertThat(eras.getFirst()).isGreaterThanOrEqualTo(999_000 + Eras.MARGIN);
        for (int i = 1; i < eras.size(); i++) {
            assertThat(eras.get(i) - eras.get(i - 1)).isGreaterThanOrEqualTo(Eras.MARGIN);
        }
        assertThat(await(Eras.claim(archive, 5, 0, cluster.world.random())))
                .isGreaterThanOrEqualTo(eras.getLast() + Eras.MARGIN);
    }
}
