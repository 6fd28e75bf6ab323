package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.platform.Disk;
import io.idgraph.platform.DiskFile;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/** A node's audit files. Appends that come during a sync share the next. */
final class AuditStore {
    private static final long DAYS_KEPT = 400;
    private static final long PART_BYTES_MAX = 4 << 20;
    private static final long WAITING_BYTES_MAX = 16 << 20;

    /** The log needs what is left more. */
    private static final long FREE_BYTES_MIN = 64 << 20;

    private static final long UNMEASURED = -1;
    private static final byte[] LINE_BREAK = {'\n'};

    private final Disk disk;
    private final long bytesMax;
    private final Supplier<OptionalLong> sureMillis;

    /** Only the one write that is under way changes it, off the loop. */
    private final NavigableMap<AuditFile, Long> sizes = new ConcurrentSkipListMap<>();

    /** A file that was found at the start may not have been synced into the directory either. */
    private volatile boolean hasUnsyncedNames = true;

    private final Set<Sector> badSectors = ConcurrentHashMap.newKeySet();

    private record Sector(AuditFile file, int offset) {}

    private List<Lines> waiting = new ArrayList<>();
    private long waitingBytes;
    private CompletableFuture<Void> next = new CompletableFuture<>();
    private boolean isWanted;
    private boolean isWriting;

    AuditStore(Disk disk, long bytesMax, Supplier<OptionalLong> sureMillis) throws IOException {
        this.disk = disk;
        this.bytesMax = bytesMax;
        this.sureMillis = sureMillis;
        disk.list().stream()
                .map(AuditFile::named)
                .filter(Objects::nonNull)
                .forEach(file -> sizes.put(file, UNMEASURED));
    }

    boolean isEmpty() {
        return sizes.isEmpty() && !isWriting;
    }

    boolean isWriting() {
        return isWriting;
    }

    List<AuditFile> files() {
        return List.copyOf(sizes.keySet());
    }

    boolean has(AuditFile file) {
        return sizes.containsKey(file);
    }

    /** Off the loop. */
    byte[] read(AuditFile file) throws IOException {
        return file.read(disk, offset -> badSectors.add(new Sector(file, offset)));
    }

    /** Those found since the start. */
    int badSectors() {
        return badSectors.size();
    }

    /** Whether it has nearly filled the kind's share, and so may have dropped lines. Off the loop. */
    boolean isFull(AuditEntry.Kind kind) throws IOException {
        long bytes = 0;
        for (var file : sizes.entrySet()) {
            if (file.getKey().kind() == kind) {
                bytes += file.getValue() == UNMEASURED ? file.getKey().size(disk) : file.getValue();
            }
        }
        return bytes + 3 * partBytesOf(kind) > shareOf(kind);
    }

    /** Whether it may have become longer than this. */
    boolean hasOutgrown(AuditFile file, long bytes) {
        return sizes.getOrDefault(file, UNMEASURED) > bytes;
    }

    CompletableFuture<Void> append(Lines lines) {
        if (waitingBytes >= WAITING_BYTES_MAX) {
            return ServiceException.failed(Failure.OVERLOADED, "the disk is behind with the audit");
        }
        waiting.add(lines);
        waitingBytes += lines.bytes().length;
        return writeSoon();
    }

    /** A write of nothing deletes what is due. */
    void prune() {
        Futures.detach(writeSoon());
    }

    private CompletableFuture<Void> writeSoon() {
        CompletableFuture<Void> written = next;
        isWanted = true;
        if (!isWriting) {
            writeWaiting();
        }
        return written;
    }

    private void writeWaiting() {
        List<Lines> batch = waiting;
        CompletableFuture<Void> written = next;
        waiting = new ArrayList<>();
        waitingBytes = 0;
        next = new CompletableFuture<>();
        isWanted = false;
        isWriting = true;
        OptionalLong now = sureMillis.get();
        Map<AuditFile, DiskFile> open = new TreeMap<>();
        var _ = disk.offLoop(() -> write(batch, open, now))
                .thenCompose(_ ->
                        Futures.all(open.values().stream().map(DiskFile::sync).toList()))
                .thenCompose(_ -> hasUnsyncedNames
                        ? disk.syncDirectory().thenRun(() -> hasUnsyncedNames = false)
                        : CompletableFuture.completedFuture(null))
                .whenComplete((_, thrown) -> {
                    open.values().forEach(DiskFile::close);
                    isWriting = false;
                    if (isWanted) {
                        writeWaiting();
                    }
                    if (thrown == null) {
                        written.complete(null);
                    } else {
                        written.completeExceptionally(
                                new ServiceException(Failure.UNAVAILABLE, "cannot write the audit: " + thrown));
                    }
                });
    }

    private boolean write(List<Lines> batch, Map<AuditFile, DiskFile> open, OptionalLong now) throws IOException {
        if (!batch.isEmpty() && disk.freeBytes() < FREE_BYTES_MIN) {
            throw new IOException("the disk is nearly full");
        }
        for (Lines lines : batch) {
            AuditFile target = fileFor(lines);
            DiskFile file = open.get(target);
            if (file == null) {
                hasUnsyncedNames |= !sizes.containsKey(target);
                file = disk.open(target.name());
                open.put(target, file);
            }
            endTornLine(file);
            long end = file.size();
            sizes.put(target, end + lines.bytes().length);
            file.write(end, lines.bytes(), 0, lines.bytes().length);
        }
        if (batch.isEmpty() || hasUnsyncedNames) {
            for (AuditEntry.Kind kind : AuditEntry.Kind.values()) {
                prune(kind, now);
            }
        }
        return true;
    }

    private AuditFile fileFor(Lines lines) throws IOException {
        var first = new AuditFile(lines.kind(), lines.day(), 0);
        AuditFile last = sizes.floorKey(new AuditFile(lines.kind(), lines.day(), Integer.MAX_VALUE));
        if (last == null || last.compareTo(first) < 0) {
            return first;
        }
        return sizeOf(last) < partBytesOf(lines.kind()) && badSectors.stream().noneMatch(bad -> bad.file.equals(last))
                ? last
                : new AuditFile(lines.kind(), lines.day(), last.part() + 1);
    }

    /** A crash leaves one. */
    private static void endTornLine(DiskFile file) throws IOException {
        long size = file.size();
        byte[] last = LINE_BREAK.clone();
        if (size > 0) {
            file.read(size - 1, last, 0, 1);
        }
        if (last[0] != '\n') {
            file.write(size, LINE_BREAK, 0, 1);
        }
    }

    /** It leaves room for the newest file to fill. Nothing is too old unless most clocks agree. */
    private void prune(AuditEntry.Kind kind, OptionalLong now) throws IOException {
        long firstDay = now.isPresent() ? now.getAsLong() / Lines.DAY_MILLIS - DAYS_KEPT : 0;
        long newerBytes = 0;
        for (AuditFile file : files().reversed()) {
            if (file.kind() == kind) {
                newerBytes += newerBytes == 0 ? partBytesOf(kind) : sizeOf(file);
                if (file.day() < firstDay || newerBytes > shareOf(kind)) {
                    sizes.remove(file);
                    disk.delete(file.name());
                }
            }
        }
    }

    private long sizeOf(AuditFile file) throws IOException {
        if (sizes.getOrDefault(file, 0L) == UNMEASURED) {
            sizes.put(file, file.size(disk));
        }
        return sizes.getOrDefault(file, 0L);
    }

    private long shareOf(AuditEntry.Kind kind) {
        int eighths = switch (kind) {
            case CHANGES -> 4;
            case READS -> 3;
            case FORBIDDEN -> 1;
        };
        return bytesMax / 8 * eighths;
    }

    private long partBytesOf(AuditEntry.Kind kind) {
        return Math.min(PART_BYTES_MAX, shareOf(kind) / 8);
    }
}
