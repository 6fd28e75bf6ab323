package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Disk;
import io.idgraph.platform.WholeFile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's saved copy of the catalog: the catalog, which starts with its format version, and one flag. */
public final class CatalogFile {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFile.class);

    private final WholeFile file;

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
    }

    /** For a stopped node. */
    public static Catalog catalogOn(Disk disk) {
        return new CatalogFile(disk).load().catalog();
    }

    /** A missing or damaged file gives an empty catalog, since any other node can supply a copy. */
    Content load() {
        try {
            ByteReader in = file.load();
            return in == null ? Content.empty() : decode(in);
        } catch (IOException | MalformedException e) {
            LOG.warn("The saved directory is unreadable and will be fetched again: {}", e.getMessage());
            return Content.empty();
        }
    }

    /** One at a time. */
    CompletableFuture<Void> save(Content saved) {
        byte[] body = saved.catalog()
                .writeTo(new ByteWriter())
                .bool(saved.isNewcomer())
                .toBytes();
        return file.save(body);
    }

    private static Content decode(ByteReader in) {
        Catalog catalog = Catalog.read(in);
        if (catalog.storedFormat() < 4 && in.hasMore()) {
            in.list(Change::read); // What release 0.4.0 hoped to bring back after a restore.
        }
        return new Content(catalog, in.hasMore() && in.bool());
    }
}
