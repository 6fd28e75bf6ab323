package io.idgraph.simulated;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DriveTest {
    private final World world = new World(1);
    private final Machine machine = world.addMachine("a");
    private Disk disk = machine.start().disk();

    @Test
    void aKillKeepsUnsyncedWritesAndEndsTheOldProcessesReach() throws IOException {
        DiskFile stale = append("log", 1, 10);

        restartAfter(machine::kill);

        assertThatIOException().isThrownBy(() -> stale.truncate(0));
        assertThat(contents("log")).hasSize(10);
    }

    @Test
    void aPowerLossKeepsWhatWasSyncedAndDropsKeepsOrTearsTheRest() throws IOException {
        Set<String> outcomes = new HashSet<>();
        for (int round = 0; round < 100; round++) {
            disk.delete("log");
            DiskFile file = append("log", 1, 1_000);
            CompletableFuture<Void> synced = file.sync();
            append("log", 2, 3_000);
            world.await(synced.thenCompose(done -> disk.syncDirectory()), 100);

            restartAfter(machine::losePower);

            byte[] kept = contents("log");
            assertThat(Arrays.copyOf(kept, 1_000)).containsOnly(1);
            boolean hole = new String(kept, StandardCharsets.US_ASCII).contains("\0");
            outcomes.add(hole ? "hole" : kept.length == 1_000 ? "none" : kept.length == 4_000 ? "all" : "torn");
        }
        assertThat(outcomes).containsExactlyInAnyOrder("none", "all", "torn", "hole");
    }

    @Test
    void aPowerLossMayUndoAnUnsyncedRenameButNeverHalfOfIt() throws IOException {
        Set<List<String>> listings = new HashSet<>();
        for (int round = 0; round < 50; round++) {
            disk.delete("final");
            disk.open("draft");
            world.await(disk.syncDirectory(), 100);
            disk.rename("draft", "final");

            restartAfter(machine::losePower);

            listings.add(disk.list());
        }
        assertThat(listings).containsExactlyInAnyOrder(List.of("draft"), List.of("final"));
    }

    @Test
    void theWritesOfAFailedSyncAreNotSavedByALaterOne() throws IOException {
        DiskFile file = append("log", 1, 10);
        world.await(disk.syncDirectory(), 100);
        machine.drive().failSyncs(1);
        CompletableFuture<Void> failed = file.sync();
        world.runFor(100);
        machine.drive().failSyncs(0);
        world.await(file.sync(), 100);
        assertThat(failed).isCompletedExceptionally();
        assertThat(contents("log")).hasSize(10);

        restartAfter(machine::losePower);

        assertThat(contents("log")).isEmpty();
    }

    @Test
    void aFullDiskTakesWhatFitsUntilThereIsRoom() throws IOException {
        machine.drive().fill(4);
        assertThatIOException().isThrownBy(() -> append("log", 1, 10));
        assertThat(contents("log")).hasSize(4);

        machine.drive().makeRoom();
        append("log", 1, 10);

        assertThat(contents("log")).hasSize(14);
    }

    @Test
    void anOldCopyComesBackWithTheSameOrNewIdentities() throws IOException {
        append("log", 1, 10);
        long identity = disk.identity("log");
        Drive.Image image = machine.drive().copy();
        append("log", 2, 10);

        machine.drive().restore(image, true);
        assertThat(disk.identity("log")).isEqualTo(identity);
        machine.drive().restore(image, false);
        assertThat(disk.identity("log")).isNotEqualTo(identity);
        assertThat(contents("log")).hasSize(10);
    }

    @Test
    void corruptionFlipsOneBit() throws IOException {
        append("log", 0, 100);

        machine.drive().corrupt();

        assertThat(BitSet.valueOf(contents("log")).cardinality()).isEqualTo(1);
    }

    private void restartAfter(Runnable stop) {
        stop.run();
        disk = machine.start().disk();
    }

    private DiskFile append(String name, int value, int length) throws IOException {
        byte[] bytes = new byte[length];
        Arrays.fill(bytes, (byte) value);
        DiskFile file = disk.open(name);
        file.write(file.size(), bytes, 0, length);
        return file;
    }

    private byte[] contents(String name) throws IOException {
        DiskFile file = disk.open(name);
        byte[] bytes = new byte[(int) file.size()];
        file.read(0, bytes, 0, bytes.length);
        return bytes;
    }
}
