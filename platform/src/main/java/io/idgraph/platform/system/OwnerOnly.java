package io.idgraph.platform.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;

/** Creates files and directories that no other user can read, from their first moment. */
public final class OwnerOnly {
    private OwnerOnly() {}

    /** A new directory is durable only once its parent is synced, however well its own files are. */
    public static void createDirectories(Path directory) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent);
            Files.createDirectories(directory, asFileAttribute(fromString("rwx------")));
            sync(parent);
        }
    }

    public static FileChannel open(Path file, OpenOption... options) throws IOException {
        return FileChannel.open(file, Set.of(options), asFileAttribute(fromString("rw-------")));
    }

    /** A crash leaves the old file or the whole new one. */
    public static void write(Path directory, String name, String text) throws IOException {
        write(directory, name, text.getBytes(UTF_8));
    }

    static void write(Path directory, String name, byte[] content) throws IOException {
        Path draft = Files.createTempFile(directory, name, ".new", asFileAttribute(fromString("rw-------")));
        try {
            Files.write(draft, content, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
            Files.move(draft, directory.resolve(name), ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
        sync(directory);
    }

    private static void sync(Path directory) throws IOException {
        try (FileChannel names = FileChannel.open(directory)) {
            names.force(true);
        }
    }
}
