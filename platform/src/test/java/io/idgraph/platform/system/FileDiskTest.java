package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.idgraph.platform.Appender;
import io.idgraph.platform.DiskFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
    @AutoClose
    private final SystemLoop loop = new SystemLoop(Throwable::printStackTrace);

    @AutoClose
    private FileDisk disk;

    @TempDir
    Path directory;

    @BeforeEach
    void openDisk() throws IOException {
        disk = new FileDisk(directory, loop);
    }

    @Test
    void readsBackALargeWriteAndRefusesToReadPastTheEnd() throws IOException {
        byte[] written = new byte[3_000_001];
        new SplittableRandom(1).nextBytes(written);
        DiskFile file = disk.open("log");
        file.write(7, written, 0, written.length);

        byte[] read = new byte[written.length];
        file.read(7, read, 0, read.length);

        assertThat(read).isEqualTo(written);
        assertThatIOException().isThrownBy(() -> file.read(8, read, 0, read.length));
    }

    @Test
    void leavesAloneTheFilesOfANodeThatStartedAfterItsDirectoryWasEmptied() throws IOException {
        Files.delete(directory.resolve(DirectoryLock.FILE));
        Files.createFile(directory.resolve(DirectoryLock.FILE));
        Path log = Files.writeString(directory.resolve("log"), "the successor's");

        assertThatIOException().isThrownBy(() -> disk.delete("log")).withMessageContaining("another node's");
        assertThatIOException().isThrownBy(() -> disk.rename("log", "other"));
        assertThatIOException().isThrownBy(() -> disk.open("log"));
        assertThatIOException().isThrownBy(() -> disk.appendTo("log", 0));
        assertThat(log).hasContent("the successor's");
    }

    @Test
    void readsAnyPartOfAFilePastTheCacheAndCreatesNone() throws IOException {
        byte[] written = new byte[300_001];
        new SplittableRandom(3).nextBytes(written);
        disk.open("log").write(0, written, 0, written.length);
        byte[] read = new byte[written.length];

        DiskFile file = disk.openUncached("log");
        file.read(4_097, read, 4_097, read.length - 4_097);
        file.read(0, read, 0, 4_097);

        assertThat(read).isEqualTo(written);
        assertThatIOException().isThrownBy(() -> file.read(1, read, 0, read.length));
        assertThatIOException().isThrownBy(() -> disk.openUncached("missing"));
        file.close();
    }

    @Test
    void appendsOfAnySizeFollowOneAnotherAndLeaveOnlyZerosAfter() throws IOException {
        byte[] written = new byte[4_000_000];
        new SplittableRandom(2).nextBytes(written);
        DiskFile file = disk.open("log");
        int end = 5_000;
        file.write(0, written, 0, end);
        Appender appender = disk.appendTo("log", end);

        for (int length : new int[] {1, 3_191, 4_096, 100_000, 1_500_001, 7, 524_288, 120_000, 120_000, 9}) {
            appender.append(Arrays.copyOfRange(written, end, end + length + 8), length)
                    .join();
            end += length;

            byte[] read = new byte[(int) file.size()];
            file.read(0, read, 0, read.length);
            assertThat(Arrays.mismatch(read, Arrays.copyOf(Arrays.copyOf(written, end), read.length)))
                    .isEqualTo(-1);
            assertThat(read.length).isGreaterThanOrEqualTo(end);
        }
        appender.close();
    }

    @Test
    void anotherHandleFollowsAStreamedFileWhichHasItsTrueLengthOnceSynced() throws IOException {
        byte[] written = new byte[3_000_000];
        new SplittableRandom(4).nextBytes(written);
        DiskFile reader = fileHolding("draft", 9);
        DiskFile file = disk.openStreamed("draft");
        assertThat(reader.size()).isZero();
        int end = 0;

        for (int length : new int[] {20, 4_076, 0, 4_096, 100_001, 1_500_001, 7, 524_288, 9}) {
            file.write(end, written, end, length);
            end += length;

            byte[] read = new byte[end];
            reader.read(0, read, 0, end);
            assertThat(Arrays.mismatch(read, written)).isEqualTo(end);
            if (length % 2 == 1) {
                file.sync().join();
                assertThat(reader.size()).isEqualTo(end);
            }
        }
        assertThatIOException().isThrownBy(() -> file.write(0, written, 0, 1));
        file.close();
        assertThatIOException().isThrownBy(() -> file.write(reader.size(), written, 0, 1));
    }

    @Test
    void finishesASyncOnTheLoopEvenIfTheFileIsClosedMeanwhile() throws IOException {
        DiskFile file = fileHolding("log", 1);

        CompletableFuture<Boolean> onLoop = CompletableFuture.supplyAsync(
                        () -> {
                            CompletableFuture<Void> synced = file.sync();
                            file.close();
                            return synced.thenCompose(done -> disk.syncDirectory())
                                    .thenApply(done -> loop.eventLoop().inEventLoop());
                        },
                        loop)
                .join();

        assertThat(onLoop.join()).isTrue();
    }

    @Test
    void keepsHandlesReadableThroughRenameAndDelete() throws IOException {
        DiskFile replaced = fileHolding("checkpoint", 1);
        fileHolding("draft", 2);
        DiskFile deleted = fileHolding("old", 3);

        disk.rename("draft", "checkpoint");
        disk.delete("old");
        disk.delete("never-there");

        assertThat(disk.list()).containsExactly("checkpoint");
        assertThat(firstByte(disk.open("checkpoint"))).isEqualTo(2);
        assertThat(firstByte(replaced)).isEqualTo(1);
        assertThat(firstByte(deleted)).isEqualTo(3);
    }

    @Test
    void tellsAFileFromItsCopyButNotFromItselfRenamed() throws IOException {
        fileHolding("a", 1);
        long identity = disk.identity("a");

        disk.rename("a", "b");
        Files.copy(directory.resolve("b"), directory.resolve("c"), StandardCopyOption.COPY_ATTRIBUTES);

        assertThat(disk.identity("b")).isEqualTo(identity);
        assertThat(disk.identity("c")).isNotEqualTo(identity);
    }

    @Test
    void tellsACopyThatGotTheSameInodeWhereThereIsNoTimeOfBirth() throws IOException {
        disk.identity("new");
        FileTime written = Files.getLastModifiedTime(directory.resolve("new"));
        LongUnaryOperator changedAt = millis ->
                FileDisk.identityOf(Map.of("ino", 12L, "creationTime", written, "ctime", FileTime.fromMillis(millis)));

        assertThat(changedAt.applyAsLong(1_000)).isNotEqualTo(changedAt.applyAsLong(2_000));
    }

    @Test
    void servesOneNodeAtATime() throws IOException {
        assertThatIOException().isThrownBy(() -> new FileDisk(directory, loop)).withMessageContaining("in use");

        disk.close();
        disk = new FileDisk(directory, loop);

        assertThat(disk.list()).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void keepsItsLockWhenThisProcessTriesToOpenItAgain() throws IOException {
        assertThatIOException().isThrownBy(() -> new FileDisk(directory, loop));

        String inode = ":" + Files.getAttribute(directory.resolve("lock"), "unix:ino") + " ";
        assertThat(Files.readString(Path.of("/proc/locks"))).contains(inode);
    }

    @Test
    void staysInsideItsDirectory() {
        assertThatIllegalArgumentException().isThrownBy(() -> disk.open("sub/file"));
    }

    private DiskFile fileHolding(String name, int value) throws IOException {
        DiskFile file = disk.open(name);
        file.write(0, new byte[] {(byte) value}, 0, 1);
        return file;
    }

    private static int firstByte(DiskFile file) throws IOException {
        byte[] one = new byte[1];
        file.read(0, one, 0, 1);
        return one[0];
    }
}
