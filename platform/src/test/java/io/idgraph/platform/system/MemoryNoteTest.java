package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class MemoryNoteTest {
    @TempDir
    Path memory;

    @TempDir
    Path data;

    @Test
    void eachDirectoryGetsBackItsOwnNote() throws IOException {
        Path other = Files.createDirectory(data.resolve("other"));

        assertThat(replaceNote(memory, data, 1)).containsOnly(0);
        assertThat(replaceNote(memory, other, 2)).containsOnly(0);
        assertThat(replaceNote(memory, other.resolve(".."), 3)).containsOnly(1);
    }

    @Test
    void aSecondNoteLeavesTheFirstAlone() throws IOException {
        replaceNote(memory, data, 1);
        try (MemoryNote second = new MemoryNote(memory, data, ".second")) {
            assertThat(second.read()).containsOnly(0);
            second.write(new byte[Disk.NOTE_BYTES]);
        }

        assertThat(replaceNote(memory, data, 2)).containsOnly(1);
    }

    @Test
    void andSeesOthersOnlyWhileTheyAreNewer() throws IOException {
        replaceNote(memory, data, 1);
        ageNotes();
        replaceNote(memory, Files.createDirectory(data.resolve("other")), 2);
        ageNotes();
        for (int opening = 0; opening < 2; opening++) {
            try (var note = new MemoryNote(memory, data)) {
                assertThat(note.others())
                        .singleElement()
                        .satisfies(other -> assertThat(other.bytes()).containsOnly(2));
            }
        }

        replaceNote(memory, data, 3);

        try (var note = new MemoryNote(memory, data)) {
            assertThat(note.others()).isEmpty();
        }
    }

    @Test
    void anOriginalSeesACloneThatHasRunInItsPlaceSinceAReboot() throws IOException {
        replaceNote(memory, Files.createDirectory(data.resolve("clone")), 2);
        ageNotes();

        for (int opening = 0; opening < 2; opening++) {
            try (var note = new MemoryNote(memory, data)) {
                assertThat(note.others()).extracting(Disk.OtherNote::isInUse).containsExactly(false);
            }
        }
    }

    /** A node of two loops, which runs until its input ends. */
    static final class OtherProcess {
        static void main(String[] paths) throws IOException {
            try (var _ = new MemoryNote(Path.of(paths[0]), Path.of(paths[1]));
                    var _ = new MemoryNote(Path.of(paths[0]), Path.of(paths[2]))) {
                System.out.println("open");
                System.in.readAllBytes();
            }
        }
    }

    @Test
    void andWhichDirectoriesAnotherProcessHasOpen(@TempDir Path first, @TempDir Path second) throws Exception {
        Process other = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OtherProcess.class.getName(),
                        memory.toString(),
                        first.toString(),
                        second.toString())
                .start();
        try (var _ = other.getOutputStream()) {
            assertThat(other.inputReader().lines().anyMatch("open"::equals)).isTrue();

            try (var note = new MemoryNote(memory, data)) {
                assertThat(note.others()).extracting(Disk.OtherNote::isInUse).containsExactly(true, true);
            }
        }
        other.waitFor();

        try (var note = new MemoryNote(memory, data)) {
            assertThat(note.others()).extracting(Disk.OtherNote::isInUse).containsExactly(false, false);
        }
    }

    private void ageNotes() throws IOException {
        try (Stream<Path> files = Files.walk(memory)) {
            for (Path file : files.toList()) {
                Files.setLastModifiedTime(
                        file,
                        FileTime.from(
                                Files.getLastModifiedTime(file).toInstant().minusSeconds(60)));
            }
        }
    }

    @Test
    void theNoteOfADeletedDirectoryIsDeletedByTheNextStart() throws IOException {
        Path doomed = Files.createDirectory(data.resolve("doomed"));
        replaceNote(memory, doomed, 1);
        Files.delete(doomed);

        replaceNote(memory, data, 2);

        try (Stream<Path> files = Files.walk(memory)) {
            assertThat(files.filter(Files::isRegularFile)).hasSize(1);
        }
    }

    @Test
    void butNotThatOfARunningNodeWhoseDirectoryIsOutOfSight() throws IOException {
        Path mounted = Files.createDirectory(data.resolve("mounted"));
        replaceNote(memory, mounted, 1);
        try (var _ = new MemoryNote(memory, mounted)) {
            Path hidden = Files.move(mounted, data.resolve("hidden"));
            replaceNote(memory, data, 2);
            Files.move(hidden, mounted);
        }

        assertThat(replaceNote(memory, mounted, 3)).containsOnly(1);
    }

    @Test
    void norThatOfAStoppedOneWhoseVolumeIsNotMountedHere() throws IOException {
        Path volume = data.resolve("volume");
        Path directory = Files.createDirectories(volume.resolve("node"));
        replaceNote(memory, directory, 1);

        Path hidden = Files.move(volume, data.resolve("hidden"));
        Files.createDirectory(volume);
        replaceNote(memory, data, 2);
        Files.delete(volume);
        Files.move(hidden, volume);

        assertThat(replaceNote(memory, directory, 3)).containsOnly(1);
    }

    @Test
    void aDirectoryThatIsDeletedWithItsParentsLeavesNoNoteEither() throws IOException {
        Path doomed = Files.createDirectories(data.resolve("cluster").resolve("node"));
        replaceNote(memory, doomed, 1);
        Files.delete(doomed);
        Files.delete(data.resolve("cluster"));

        replaceNote(memory, data, 2);

        try (Stream<Path> files = Files.walk(memory)) {
            assertThat(files.filter(Files::isRegularFile)).hasSize(1);
        }
    }

    @Test
    void aNoteWhosePathCannotBeReadHereStopsNoStart() throws IOException {
        replaceNote(memory, data, 1);
        try (Stream<Path> directories = Files.list(memory)) {
            Files.write(directories.findFirst().orElseThrow().resolve("other"), new byte[Disk.NOTE_BYTES + 1]);
        }

        assertThat(replaceNote(memory, data, 2)).containsOnly(1);
    }

    @Test
    void aNoteCutShortOrOverwrittenAnywhereStopsNoStart() throws IOException {
        replaceNote(memory, data, 1);
        Path own;
        try (Stream<Path> files = Files.walk(memory)) {
            own = files.filter(Files::isRegularFile).findFirst().orElseThrow();
        }
        byte[] sound = Files.readAllBytes(own);

        for (int at = 0; at < sound.length; at++) {
            byte[] garbled = sound.clone();
            garbled[at] = (byte) (at * 37);
            for (byte[] damaged : List.of(Arrays.copyOf(sound, at), garbled)) {
                Files.write(own, damaged);
                Files.write(own.resolveSibling("other"), damaged);

                assertThat(replaceNote(memory, data, 2)).hasSize(Disk.NOTE_BYTES);
                assertThat(replaceNote(memory, data, 3)).containsOnly(2);
            }
        }
    }

    @Test
    void withoutSharedMemoryNothingIsRemembered() throws IOException {
        replaceNote(memory.resolve("none"), data, 1);

        assertThat(replaceNote(memory.resolve("none"), data, 2)).containsOnly(0);
        assertThat(memory).isEmptyDirectory();
    }

    private static byte[] replaceNote(Path memory, Path directory, int value) throws IOException {
        try (MemoryNote note = new MemoryNote(memory, directory)) {
            byte[] old = note.read();
            byte[] bytes = new byte[Disk.NOTE_BYTES];
            Arrays.fill(bytes, (byte) value);
            note.write(bytes);
            return old;
        }
    }
}
