package io.idgraph.control.node;

import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Disk;
import io.idgraph.platform.WholeFile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's saved copy of the catalog: the catalog, which starts with its format version, and what that lacks. */
public final class CatalogFile {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFile.class);

    private final WholeFile file;

    /**
     * What the file holds.
     *
     * @param lost the {@link LostChanges} that the control group has yet to take back
     * @param isNewcomer whether the disk has yet to join, so that what the catalog says of its node is of another disk
     */
    record Content(Catalog catalog, List<Change> lost, boolean isNewcomer) {
        static Content empty() {
            return new Content(new Catalog(), List.of(), true);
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
                .list(saved.lost(), Change::writeTo)
                .bool(saved.isNewcomer())
                .toBytes();
        return file.save(body);
    }

    private static Content decode(ByteReader in) {
        Catalog catalog = Catalog.read(in);
        return new Content(catalog, in.hasMore() ? in.list(Change::read) : List.of(), in.hasMore() && in.bool());
    }
}
