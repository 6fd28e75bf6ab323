package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.CatalogImage;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.Update;
import io.idgraph.platform.Disk;
import io.idgraph.platform.WholeFile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's saved copy of the catalog. One file has the catalog, which starts with its format version, and a flag. Another
 * has the changes since. Each is replaced in one step, since a log's torn end could not be told from a lost revocation.
 */
public final class CatalogFile {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFile.class);

    /** The changes may take this part of the whole. */
    private static final int CHANGES_ONE_IN = 16;

    /** So that small clusters use the second file too. */
    private static final int CHANGE_BYTES_ALWAYS_ALLOWED = 256;

    private final WholeFile file;
    private final WholeFile changesFile;

    /** The version in the first file, or -1 if that must be written again. */
    private long wholeVersion = -1;

    private boolean wholeIsNewcomers;
    private volatile int wholeBytes;

    /**
     * What the file holds.
     *
     *
     * @param isNewcomer whether the disk has yet to join, so that what the catalog says of its node is of another disk
     */
    record Content(Catalog catalog, boolean isNewcomer) {
        static Content empty() {
            return new Content(new Catalog(), true);
        }
    }

    CatalogFile(Disk disk) {
        file = new WholeFile(disk, "directory");
        changesFile = new WholeFile(disk, "directory.changes");
    }

    /** For a stopped node. */
    public static Catalog catalogOn(Disk disk) {
        return new CatalogFile(disk).load().catalog();
    }

    /** A missing or damaged file gives an empty catalog, since any other node can supply a copy. */
    Content load() {
        try {
            ByteReader in = file.load();
            wholeBytes = in == null ? 0 : in.remaining();
            return in == null ? Content.empty() : withChanges(decode(in));
        } catch (IOException | MalformedException e) {
            LOG.warn("The saved directory is unreadable and will be fetched again: {}", e.getMessage());
            return Content.empty();
        }
    }

    /** One at a time. */
    CompletableFuture<Void> save(Content saved) {
        Catalog catalog = saved.catalog();
        if (wholeVersion >= 0 && saved.isNewcomer() == wholeIsNewcomers && catalog.hasChangesAfter(wholeVersion)) {
            ByteWriter changes =
                    catalog.writeChangesAfter(wholeVersion, Integer.MAX_VALUE, new ByteWriter().varint(wholeVersion));

            if (changes.size() <= CHANGE_BYTES_ALWAYS_ALLOWED + wholeBytes / CHANGES_ONE_IN) {
                return changesFile.save(changes.toBytes());
            }
        }
        return saveWhole(catalog.image(), saved.isNewcomer());
    }

    /** Changes that outlive their deletion do not lead on from the new version, and so do nothing. */
    private CompletableFuture<Void> saveWhole(CatalogImage image, boolean isNewcomer) {
        wholeVersion = -1;
        return file.save(() -> {
                    byte[] body = image.writeTo(new ByteWriter(wholeBytes + wholeBytes / 4))
                            .bool(isNewcomer)
                            .toBytes();
                    wholeBytes = body.length;
                    return body;
                })
                .thenCompose(_ -> file.disk().offLoop(() -> {
                    file.disk().delete(changesFile.name());
                    return true;
                }))
                .thenRun(() -> {
                    wholeVersion = image.version();
                    wholeIsNewcomers = isNewcomer;
                });
    }

    private Content withChanges(Content whole) throws IOException {
        Catalog catalog = whole.catalog();
        long version = catalog.version();
        if (catalog.storedFormat() >= 4) {
            ByteReader in = changesFile.load();
            if (in != null) {
                new Update.Delta(in.varint(), in.list(Change::read)).forEachNewTo(catalog, catalog::apply);
            }
            wholeVersion = version;
            wholeIsNewcomers = whole.isNewcomer();
        }
        return whole;
    }

    private static Content decode(ByteReader in) {
        Catalog catalog = Catalog.read(in);
        if (catalog.storedFormat() < 4 && in.hasMore()) {
            in.list(Change::read); // What release 0.4.0 hoped to bring back after a restore.
        }
        return new Content(catalog, in.hasMore() && in.bool());
    }
}
