package io.idgraph.cluster.backup;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.read.ExportPins.Pin;
import io.idgraph.cluster.read.PinReader;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Turns a pinned tenant into a backup file: the home, and then the slices' records, from each slice in turn. */
public final class BackupWriter implements IdentityService.Backup {
    private static final int FRAME_BYTES_WANTED = 1 << 20;
    /**
     * Asking all slices at once is nearly four times as fast, but adds a quarter to the writes' p99. See journal/backups.md.
     */
    private static final int SLICES_PER_PULL = 8;

    private static final int PULLS_AT_ONCE_MAX = 16;

    /** Tables keep room to grow, and a file does not. */
    private static final double FILE_BYTES_PER_TABLE_BYTE = 0.75;

    private final BackupHead head;
    private final PinReader home;
    private final Deque<PinReader> slices = new ArrayDeque<>();
    private BackupFrame.@Nullable Kind due = BackupFrame.Kind.HEAD;
    private int homeFrames;
    private int recordFrames;

    /** Takes the reply to {@code OPEN_EXPORT}. */
    public BackupWriter(Calls calls, ByteReader opened, long seed, long id, long nowMillis) {
        var info = TenantInfo.read(opened);
        List<Pin> pins = opened.list(Pin::read);
        pins.forEach(pin -> slices.add(new PinReader(calls, pin)));
        home = slices.removeFirst();
        head = new BackupHead(
                id,
                info.position(),
                info.counts().identifiers(),
                nowMillis,
                (long) (FILE_BYTES_PER_TABLE_BYTE
                        * pins.stream().mapToLong(Pin::aboutBytes).sum()),
                seed,
                info.policy().partitions(),
                info.shards().size());
    }

    @Override
    public CompletableFuture<Optional<ByteWriter>> next() {
        return switch (due) {
            case HEAD -> {
                due = BackupFrame.Kind.HOME;
                yield CompletableFuture.completedFuture(Optional.of(head.writeTo(new ByteWriter())));
            }
            case HOME -> nextOfHome();
            case RECORDS -> nextRecords(new ByteWriter());
            case END -> {
                due = null;
                yield frame(
                        BackupFrame.Kind.END,
                        1,
                        new ByteWriter().i32(homeFrames).i32(recordFrames).reader());
            }
            case null -> CompletableFuture.completedFuture(Optional.empty());
        };
    }

    @Override
    public void close() {
        home.close();
        slices.forEach(PinReader::close);
    }

    private CompletableFuture<Optional<ByteWriter>> nextOfHome() {
        return home.next().thenCompose(page -> {
            if (page.isPresent()) {
                return frame(BackupFrame.Kind.HOME, ++homeFrames, new ByteReader(page.get()));
            }
            due = BackupFrame.Kind.RECORDS;
            return next();
        });
    }

    private CompletableFuture<Optional<ByteWriter>> nextRecords(ByteWriter records) {
        if (slices.isEmpty() || records.size() >= FRAME_BYTES_WANTED) {
            due = slices.isEmpty() ? BackupFrame.Kind.END : due;
            return frame(BackupFrame.Kind.RECORDS, ++recordFrames, records.reader());
        }
        List<CompletableFuture<Optional<byte[]>>> pages = slices.stream()
                .limit(Math.min(PULLS_AT_ONCE_MAX, Math.ceilDiv(head.shards(), SLICES_PER_PULL)))
                .map(PinReader::next)
                .toList();
        return Futures.all(pages).thenCompose(_ -> {
            for (CompletableFuture<Optional<byte[]>> page : pages) {
                PinReader slice = slices.removeFirst();
                page.join().ifPresent(mutations -> {
                    records.raw(mutations);
                    slices.addLast(slice);
                });
            }
            return nextRecords(records);
        });
    }

    /** A backup that could not be restored must not seem to succeed. */
    private CompletableFuture<Optional<ByteWriter>> frame(BackupFrame.Kind kind, int number, ByteReader content) {
        return content.remaining() > FRAME_BYTES_MAX - BackupFrame.BYTES_AROUND_CONTENT
                ? ServiceException.failed(Failure.TOO_LARGE, "the tenant has a record that is too large for a backup")
                : CompletableFuture.completedFuture(
                        Optional.of(new BackupFrame(kind, head.id(), number, content).writeTo(new ByteWriter())));
    }
}
