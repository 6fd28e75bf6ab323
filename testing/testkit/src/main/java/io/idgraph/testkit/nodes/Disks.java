package io.idgraph.testkit.nodes;

import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** What can happen to a stopped node's data directory. */
public final class Disks {
    private Disks() {}

    public static void delete(Path directory) throws IOException {
        for (Path path : tree(directory).reversed()) {
            Files.delete(path);
        }
    }

    /**
     * Makes {@code target} hold what {@code source} does. Files are overwritten in place, as when a volume is rolled
     * back to a snapshot, so their identity does not give the change away.
     */
    public static void mirror(Path source, Path target) throws IOException {
        for (Path path : tree(source)) {
            Path copy = target.resolve(source.relativize(path));
            if (Files.isDirectory(path)) {
                Files.createDirectories(copy);
                continue;
            }
            try (OutputStream out = Files.newOutputStream(copy)) {
                Files.copy(path, out);
            }
        }
        for (Path path : tree(target).reversed()) {
            if (!Files.exists(source.resolve(target.relativize(path)))) {
                Files.delete(path);
            }
        }
    }

    /** Flips a byte at every power of eight in each file, which reaches the data however much is preallocated. */
    public static void damage(Path directory) throws IOException {
        for (Path path : tree(directory)) {
            if (!Files.isRegularFile(path)) {
                continue;
            }
            try (var file = new RandomAccessFile(path.toFile(), "rw")) {
                for (long offset = 512; offset < file.length(); offset *= 8) {
                    file.seek(offset);
                    int original = file.read();
                    file.seek(offset);
                    file.write(~original);
                }
            }
        }
    }

    private static List<Path> tree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.toList();
        }
    }
}
