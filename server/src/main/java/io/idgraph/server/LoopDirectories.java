package io.idgraph.server;

import io.idgraph.platform.LoopIds;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A node's first loop keeps its files in the data directory itself, and each further one in a folder there. */
final class LoopDirectories {
    private static final String PREFIX = "loop-";

    private LoopDirectories() {}

    static Path of(Path dataDirectory, int index) {
        return index == 0 ? dataDirectory : dataDirectory.resolve(PREFIX + index);
    }

    /** How many loops have run on this directory. None have on one that is missing, empty or only formatted. */
    static int count(Path dataDirectory) throws IOException {
        int count = LoopIds.LOOPS_MAX;
        while (count > 0 && !hasRun(of(dataDirectory, count - 1))) {
            count--;
        }
        return count;
    }

    private static boolean hasRun(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return false;
        }
        try (DirectoryStream<Path> signs = Files.newDirectoryStream(directory, "{directory,checkpoint-*}")) {
            return signs.iterator().hasNext();
        }
    }
}
