package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry.Place;
import io.idgraph.cluster.api.AuditService.Search;
import io.idgraph.platform.Disk;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Searches this node's files, one search and one file at a time. It learns each file's times when it first reads it. */
final class AuditScans {
    private static final long BYTES_PER_PAGE = 32 << 20;
    private static final int WAITING_MAX = 8;

    /** The times of the entries in the first bytes of a file. */
    private record Span(AuditFile file, long from, long to, long bytes) {}

    private final Disk disk;
    private final AuditStore store;
    private final Map<AuditFile, Span> spans = new HashMap<>();
    private CompletableFuture<?> last = CompletableFuture.completedFuture(true);
    private int waiting;

    AuditScans(Disk disk, AuditStore store) {
        this.disk = disk;
        this.store = store;
    }

    CompletableFuture<ByteWriter> answer(Search search) {
        if (waiting == WAITING_MAX) {
            return ServiceException.failed(Failure.OVERLOADED, "too many searches of the audit are under way");
        }
        waiting++;
        var found = new AuditSearch(search);
        CompletableFuture<ByteWriter> reply = last.thenCompose(
                        _ -> scan(found, byStart().iterator(), BYTES_PER_PAGE))
                .thenApply(_ -> found.reply());
        last = reply.handle((_, _) -> waiting--);
        return reply;
    }

    private List<Span> byStart() {
        List<AuditFile> files = store.files();
        spans.keySet().retainAll(Set.copyOf(files));
        spans.values().removeIf(span -> store.hasOutgrown(span.file(), span.bytes()));
        return files.stream()
                .map(file -> spans.getOrDefault(
                        file,
                        new Span(file, file.day() * Lines.DAY_MILLIS, (file.day() + 1) * Lines.DAY_MILLIS - 1, 0)))
                .sorted(Comparator.comparingLong(Span::from))
                .toList();
    }

    private CompletableFuture<?> scan(AuditSearch found, Iterator<Span> rest, long bytesLeft) {
        while (rest.hasNext()) {
            Span span = rest.next();
            if (bytesLeft <= 0 && found.wants(span.from(), span.to()) && found.mayEndBefore(span.from())) {
                found.endAt(Place.after(span.from() - 1));
            } else if (found.wants(span.from(), span.to())) {
                return disk.offLoop(() -> read(span.file(), found))
                        .exceptionally(thrown -> {
                            throw new ServiceException(Failure.UNAVAILABLE, "cannot read the audit: " + thrown);
                        })
                        .thenCompose(read -> {
                            spans.put(read.file(), read);
                            return scan(found, rest, bytesLeft - read.bytes());
                        });
            }
        }
        return CompletableFuture.completedFuture(true);
    }

    private Span read(AuditFile file, AuditSearch found) throws IOException {
        byte[] bytes = file.read(disk);
        var times = new LongSummaryStatistics();
        Lines.parse(bytes, entry -> {
            times.accept(entry.at());
            found.offer(entry);
        });
        return new Span(file, times.getMin(), times.getMax(), bytes.length);
    }
}
