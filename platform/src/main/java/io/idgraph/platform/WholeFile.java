package io.idgraph.platform;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.Checksum;
import io.idgraph.wire.MalformedException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A file that is replaced in one step, and begins with a CRC-32C of the rest. */
public record WholeFile(Disk disk, String name) {
    /** Null if there is none. Throws {@link MalformedException} if it is damaged. */
    public @Nullable ByteReader load() throws IOException {
        if (!disk.list().contains(name)) {
            return null;
        }
        DiskFile file = disk.open(name);
        try {
            byte[] content = new byte[Math.toIntExact(file.size())];
            file.read(0, content, 0, content.length);
            var in = new ByteReader(content);
            if (in.i32() != Checksum.of(content, in.position(), in.remaining())) {
                throw new MalformedException("its checksum is wrong");
            }
            return in;
        } finally {
            file.close();
        }
    }

    /** One at a time. */
    public CompletableFuture<Void> save(byte[] body) {
        return save(() -> body);
    }

    /** The same for a body that is made off the loop. */
    public CompletableFuture<Void> save(Supplier<byte[]> body) {
        // On a volume that is frozen, even opening a file blocks.
        return disk.offLoop(() -> disk.open(draftName()))
                .thenCompose(draft -> write(draft, body).whenComplete((_, _) -> draft.close()))
                .thenCompose(_ -> disk.offLoop(this::publishDraft))
                .thenCompose(_ -> disk.syncDirectory());
    }

    private CompletableFuture<Void> write(DiskFile draft, Supplier<byte[]> makeBody) {
        return disk.offLoop(() -> {
                    byte[] body = makeBody.get();
                    ByteWriter content = new ByteWriter()
                            .i32(Checksum.of(body, 0, body.length))
                            .raw(body);
                    draft.truncate(0);
                    draft.write(0, content.array(), 0, content.size());
                    return draft;
                })
                .thenCompose(DiskFile::sync);
    }

    private String publishDraft() throws IOException {
        disk.rename(draftName(), name);
        return name;
    }

    private String draftName() {
        return name + ".new";
    }
}
