package io.idgraph.server.store;

import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import io.idgraph.platform.system.OwnerOnly;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Objects as files that only the node's user can read, in a directory that all nodes have mounted. */
record DirectoryStore(Path root) implements BlockingStore {
    private static final String DRAFT_PREFIX = ".draft-";
    private static final Duration DRAFT_LIFE = Duration.ofHours(1);

    /** A hard link makes a whole file appear unless the name is taken, on NFS too. A rename would replace it. */
    @Override
    public boolean create(String name, byte[] bytes, Runnable onProgress) throws StoreException {
        Path file = root.resolve(name);
        Path folder = Objects.requireNonNull(file.getParent());
        try {
            OwnerOnly.createDirectories(folder);
            Path draft = Files.createTempFile(folder, DRAFT_PREFIX, "");
            try {
                Files.write(draft, bytes, StandardOpenOption.WRITE);
                sync(draft);
                Files.createLink(file, draft);
                return true;
            } catch (FileAlreadyExistsException _) {
                return false;
            } finally {
                Files.deleteIfExists(draft);
                sync(folder);
            }
        } catch (IOException e) {
            throw explain(e);
        }
    }

    @Override
    public byte[] get(String name, Runnable onProgress) throws StoreException {
        Path file = root.resolve(name);
        try {
            if (Files.size(file) <= ObjectStore.OBJECT_BYTES_MAX) {
                return Files.readAllBytes(file);
            }
        } catch (NoSuchFileException _) {
            throw new StoreException(Kind.MISSING, name + " is missing");
        } catch (IOException e) {
            throw explain(e);
        }
        throw new StoreException(Kind.DAMAGED, name + " is too large");
    }

    @Override
    public List<String> list(String folder) throws StoreException {
        List<String> children = new ArrayList<>();
        try (Stream<Path> files = Files.list(root.resolve(folder))) {
            for (Path file : files.toList()) {
                String name = file.getFileName().toString();
                if (name.startsWith(DRAFT_PREFIX)) {
                    dropIfAbandoned(file);
                } else {
                    children.add(Files.isDirectory(file) ? name + "/" : name);
                }
            }
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw explain(e);
        } catch (UncheckedIOException e) {
            throw explain(Objects.requireNonNull(e.getCause()));
        }
        if (children.isEmpty() && !folder.isEmpty()) {
            dropIfEmpty(folder);
        }
        return children;
    }

    /** A folder goes with its last object, as in a bucket. */
    @Override
    public void delete(String name) throws StoreException {
        try {
            for (Path file = Path.of(name); file != null; file = file.getParent()) {
                Files.deleteIfExists(root.resolve(file));
            }
        } catch (DirectoryNotEmptyException _) {
            // The folders from here up are in use.
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** A failed upload leaves one, and no deletion of an object would ever take it along. */
    private void dropIfEmpty(String folder) {
        try {
            if (Files.isDirectory(root.resolve(folder), LinkOption.NOFOLLOW_LINKS)) {
                Files.delete(root.resolve(folder));
            }
        } catch (IOException _) {
            // It has a draft, or this node may only read.
        }
    }

    private static void dropIfAbandoned(Path draft) {
        try {
            if (Files.getLastModifiedTime(draft)
                    .toInstant()
                    .isBefore(Instant.now().minus(DRAFT_LIFE))) {
                Files.delete(draft);
            }
        } catch (IOException _) {
            // Its writer has finished, or this node may only read.
        }
    }

    private static void sync(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(true);
        }
    }

    /** Java gives the system's error only as text. A file's name is left out, so that a lasting fault reads the same. */
    static StoreException explain(IOException e) {
        String reason = switch (e) {
            case AccessDeniedException _ -> "Permission denied";
            case NoSuchFileException _ -> "No such file or directory";
            case FileAlreadyExistsException _, NotDirectoryException _ -> "Not a directory";
            case FileSystemException system -> String.valueOf(system.getReason());
            default -> String.valueOf(e.getMessage());
        };
        boolean isFull = reason.contains("No space left") || reason.contains("quota exceeded");
        return new StoreException(isFull ? Kind.FULL : Kind.UNREACHABLE, reason);
    }
}
