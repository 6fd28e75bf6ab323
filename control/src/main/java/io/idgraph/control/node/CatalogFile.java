package io.idgraph.control.node;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's saved copy of the catalog: a CRC-32C, the catalog, which starts with its format version, and what that lacks. */
public final class CatalogFile {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogFile.class);
    private static final String NAME = "directory";
    private static final String DRAFT = "directory.new";

    private final Disk disk;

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
        this.disk = disk;
    }

    /** See {@code Control.upgradeMark}. */
    public static OptionalLong upgradeMark(Disk disk) {
        Catalog catalog = new CatalogFile(disk).load().catalog();
        TenantRecord first = catalog.tenant(1);
        return catalog.storedFormat() > 1
                ? OptionalLong.empty()
                : OptionalLong.of(
                        first == null
                                ? 0
                                : KeyHash.of("cluster " + first.entry().seed()).first());
    }

    /** A missing or damaged file gives an empty catalog, since any other node can supply a copy. */
    Content load() {
        try {
            return disk.list().contains(NAME) ? decode(readAll()) : Content.empty();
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
        ByteWriter content =
                new ByteWriter().i32(Checksum.of(body, 0, body.length)).raw(body);
        // On a volume that is frozen, even opening a file blocks.
        return disk.offLoop(() -> disk.open(DRAFT))
                .thenCompose(draft -> write(draft, content).whenComplete((_, _) -> draft.close()))
                .thenCompose(_ -> disk.offLoop(this::publishDraft))
                .thenCompose(_ -> disk.syncDirectory());
    }

    private CompletableFuture<Void> write(DiskFile draft, ByteWriter content) {
        return disk.offLoop(() -> {
                    draft.truncate(0);
                    draft.write(0, content.array(), 0, content.size());
                    return draft;
                })
                .thenCompose(DiskFile::sync);
    }

    private String publishDraft() throws IOException {
        disk.rename(DRAFT, NAME);
        return NAME;
    }

    private byte[] readAll() throws IOException {
        DiskFile file = disk.open(NAME);
        try {
            byte[] content = new byte[Math.toIntExact(file.size())];
            file.read(0, content, 0, content.length);
            return content;
        } finally {
            file.close();
        }
    }

    private static Content decode(byte[] content) {
        var in = new ByteReader(content);
        if (in.i32() != Checksum.of(content, in.position(), in.remaining())) {
            throw new MalformedException("its checksum is wrong");
        }
        Catalog catalog = Catalog.read(in);
        return new Content(catalog, in.hasMore() ? in.list(Change::read) : List.of(), in.hasMore() && in.bool());
    }
}
