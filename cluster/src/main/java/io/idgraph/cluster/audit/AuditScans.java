package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.cluster.api.AuditEntry.Place;
import io.idgraph.cluster.api.AuditService.Search;
import io.idgraph.platform.Disk;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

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
        var found = new AuditSearch(search);
        return inTurn(() -> scan(found, byStart().iterator(), BYTES_PER_PAGE).thenApply(_ -> found.reply()));
    }

    /** It never waits behind another, so that repairs leave the line to searches. */
    CompletableFuture<ByteWriter> answer(LineQuestion question) {
        if (waiting > 0) {
            return ServiceException.failed(Failure.OVERLOADED, "the audit is being read");
        }
        var wanted = new LongOpenHashSet(question.keys());
        List<Long> found = new ArrayList<>();
        Consumer<AuditEntry> taker = line -> {
            if (wanted.remove(LineQuestion.keyOf(line))) {
                found.add(LineQuestion.keyOf(line));
            }
        };
        return inTurn(() -> {
            CompletableFuture<?> allRead = CompletableFuture.completedFuture(true);
            for (Span span : byStart()) {
                if (span.file().kind() == question.kind()
                        && span.from() <= question.to()
                        && span.to() >= question.from()) {
                    allRead = allRead.thenCompose(_ -> read(span.file(), taker));
                }
            }
            return allRead.thenCompose(_ -> offLoop(() -> store.isFull(question.kind())))
                    .thenApply(
                            isFull -> new LineQuestion.Answer(found, isFull ? earliest(question.kind()) : 0).encode());
        });
    }

    private long earliest(AuditEntry.Kind kind) {
        return byStart().stream()
                .filter(span -> span.file().kind() == kind)
                .mapToLong(Span::from)
                .findFirst()
                .orElse(0);
    }

    private CompletableFuture<ByteWriter> inTurn(Supplier<CompletableFuture<ByteWriter>> work) {
        waiting++;
        CompletableFuture<ByteWriter> reply = last.thenCompose(_ -> work.get());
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
                return read(span.file(), found::offer).thenCompose(read -> scan(found, rest, bytesLeft - read.bytes()));
            }
        }
        return CompletableFuture.completedFuture(true);
    }

    /** The taker runs off the loop. */
    private CompletableFuture<Span> read(AuditFile file, Consumer<AuditEntry> taker) {
        return offLoop(() -> {
                    byte[] bytes = store.read(file);
                    var times = new LongSummaryStatistics();
                    Lines.parse(bytes, taker.andThen(entry -> times.accept(entry.at())));
                    return new Span(file, times.getMin(), times.getMax(), bytes.length);
                })
                .thenApply(read -> {
                    spans.put(file, read);
                    return read;
                });
    }

    private <T> CompletableFuture<T> offLoop(Disk.Blocking<T> work) {
        return disk.offLoop(work).exceptionally(thrown -> {
            throw new ServiceException(Failure.UNAVAILABLE, "cannot read the audit: " + thrown);
        });
    }
}
