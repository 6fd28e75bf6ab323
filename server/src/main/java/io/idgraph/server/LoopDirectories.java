package io.idgraph.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.idgraph.platform.LoopIds;
import io.idgraph.platform.system.OwnerOnly;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A node's first loop keeps its files in the data directory itself, and each further one in a folder there. */
public record LoopDirectories(Path root) {
    /** With a number, the name of an empty file. It shows a copy that has left out the folders for what it is. */
    private static final String COUNT_PREFIX = "loops-";

    Path of(int index) {
        return index == 0 ? root : root.resolve("loop-" + index);
    }

    /** How many loops have run here, or 1 if none has. */
    int count() {
        int count = LoopIds.LOOPS_MAX;
        while (count > 1 && !Files.exists(root.resolve(COUNT_PREFIX + count)) && !Files.exists(of(count - 1))) {
            count--;
        }
        return count;
    }

    /** Those of the loops that have a log, with the first loop's last. That one is always among them. */
    public List<Path> used() throws IOException {
        List<Path> used = new ArrayList<>();
        for (int index = count() - 1; index >= 0; index--) {
            if (index == 0 || hasLog(of(index))) {
                used.add(of(index));
            }
        }
        return used;
    }

    /** Those of the further loops that have no log. */
    List<Path> missing() throws IOException {
        List<Path> used = used();
        return IntStream.range(1, count())
                .mapToObj(this::of)
                .filter(folder -> !used.contains(folder))
                .toList();
    }

    /** Makes sure that a further loop's folder will outlast a power loss. */
    Path create(int index, int loops) throws IOException {
        Path mark = root.resolve(COUNT_PREFIX + loops);
        if (!Files.exists(mark)) {
            OwnerOnly.open(mark, CREATE, WRITE).close();
        }
        OwnerOnly.createDirectories(of(index));
        try (FileChannel parent = FileChannel.open(root, READ)) {
            parent.force(true);
        }
        return of(index);
    }

    private static boolean hasLog(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return false;
        }
        try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory, "log-*")) {
            return logs.iterator().hasNext();
        }
    }
}
