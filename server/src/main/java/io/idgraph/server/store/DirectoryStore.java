package io.idgraph.server.store;

import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.ObjectStore.Draft;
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
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Objects as files that only the node's user can read, in a directory that all nodes have mounted. */
record DirectoryStore(Path root) implements BlockingStore {
    private static final String DRAFT_PREFIX = ".draft-";
    private static final Duration DRAFT_LIFE = Duration.ofHours(1);

    /** Of a {@link Draft}: its ID, and its object's name within the top folder, with commas for slashes. */
    private static final Pattern OPEN_DRAFT = Pattern.compile("\\.draft-([0-9a-f-]{36}),(.+)");

    /** A hard link makes a whole file appear unless the name is taken, on NFS too. A rename would replace it. */
    @Override
    public boolean create(String name, byte[] bytes, Runnable onProgress) throws StoreException {
        Path file = root.resolve(name);
        Path folder = Objects.requireNonNull(file.getParent());
        try {
            OwnerOnly.createDirectories(folder);
            return link(Files.createTempFile(folder, DRAFT_PREFIX, ""), file, bytes);
        } catch (IOException e) {
            throw explain(e);
        }
    }

    /** It needs no sync, since a draft that is lost only fails its upload. */
    @Override
    public Draft open(String name) throws StoreException {
        var draft = new Draft(name, UUID.randomUUID().toString());
        try {
            OwnerOnly.createDirectories(root.resolve(draft.folder()));
            Files.createFile(
                    root.resolve(nameOf(draft)),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            return draft;
        } catch (IOException e) {
            throw explain(e);
        }
    }

    @Override
    public boolean publish(Draft draft, byte[] bytes, Runnable onProgress) throws StoreException {
        try {
            return link(root.resolve(nameOf(draft)), root.resolve(draft.name()), bytes);
        } catch (NoSuchFileException _) {
            throw draft.aborted();
        } catch (IOException e) {
            throw explain(e);
        }
    }

    @Override
    public List<Draft> drafts(String folder, Runnable onProgress) throws StoreException {
        return filesIn(folder).stream()
                .map(file -> OPEN_DRAFT.matcher(file.getFileName().toString()))
                .filter(Matcher::matches)
                .map(parts -> new Draft(folder + parts.group(2).replace(',', '/'), parts.group(1)))
                .toList();
    }

    /** No link can be made to a file that has none left, even by a call that the file server has been holding. */
    @Override
    public void abort(Draft draft) throws StoreException {
        delete(nameOf(draft));
    }

    private static String nameOf(Draft draft) {
        String within = draft.name().substring(draft.folder().length());
        return draft.folder() + DRAFT_PREFIX + draft.id() + "," + within.replace('/', ',');
    }

    /** Never creates the draft. */
    private static boolean link(Path draft, Path file, byte[] bytes) throws IOException {
        Path folder = Objects.requireNonNull(file.getParent());
        boolean isNew = true;
        try {
            Files.write(draft, bytes, StandardOpenOption.WRITE);
            sync(draft);
            // Only now, since a listing drops an empty folder.
            OwnerOnly.createDirectories(folder);
            try {
                Files.createLink(file, draft);
            } catch (FileAlreadyExistsException _) {
                isNew = false;
            }
        } finally {
            Files.deleteIfExists(draft);
        }
        sync(folder);
        return isNew;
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
        for (Path file : filesIn(folder)) {
            String name = file.getFileName().toString();
            if (name.startsWith(DRAFT_PREFIX)) {
                dropIfAbandoned(file);
            } else {
                children.add(Files.isDirectory(file) ? name + "/" : name);
            }
        }
        if (children.isEmpty() && !folder.isEmpty()) {
            dropIfEmpty(folder);
        }
        return children;
    }

    private List<Path> filesIn(String folder) throws StoreException {
        try (Stream<Path> files = Files.list(root.resolve(folder))) {
            return files.toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw explain(e);
        } catch (UncheckedIOException e) {
            throw explain(Objects.requireNonNull(e.getCause()));
        }
    }

    /** A folder goes with its last object, as in a bucket. It is synced, or a power loss could bring purged values back. */
    @Override
    public void delete(String name) throws StoreException {
        try {
            Path left = Path.of(name);
            while (left != null && deleteIfUnused(root.resolve(left))) {
                left = left.getParent();
            }
            syncNearest(left);
        } catch (IOException e) {
            throw explain(e);
        }
    }

    private static boolean deleteIfUnused(Path file) throws IOException {
        try {
            Files.deleteIfExists(file);
            return true;
        } catch (DirectoryNotEmptyException _) {
            return false;
        }
    }

    /** Another deletion may just have taken the folder, and need not have synced that yet. Null is the top one. */
    private void syncNearest(@Nullable Path folder) throws IOException {
        try {
            sync(folder == null ? root : root.resolve(folder));
        } catch (NoSuchFileException _) {
            if (folder != null) {
                syncNearest(folder.getParent());
            }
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
