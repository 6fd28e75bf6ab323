package io.idgraph.cluster.cold;

import io.idgraph.cluster.cold.ColdFile.Slot;
import io.idgraph.cluster.cold.ColdMessages.ListColdFiles;
import io.idgraph.cluster.cold.ColdMessages.ReadColdFile;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fetches from a shard's other members the runs that one replica lacks, as it does after taking a checkpoint from them. */
final class ColdCopy {
    static final int CHUNK_BYTES = 512 << 10;
    private static final long CALL_MILLIS = 3_000;
    private static final long PAUSE_MILLIS_MAX = 30_000;
    private static final long MOVE_WAIT_MILLIS_MAX = 30 * 60_000;

    private final Loop loop;
    private final Calls calls;
    private final Shard shard;
    private final ColdHistory history;
    private final int gapsAtStart;
    private final boolean mayLack;
    private final long begunAt;
    private final Set<String> copied = new HashSet<>();
    private final Map<String, Long> failedUntil = new HashMap<>();
    private final Deque<Listed> unread = new ArrayDeque<>();

    /** By member. Going over the same files again after a failure is no advance. */
    private final Map<String, Integer> fewestUnread = new HashMap<>();

    private String source = "";
    private long pauseMillis = 500;
    private long advancedAt = Long.MIN_VALUE;

    /** A file of another node. */
    record Listed(long number, int indexBytes) {
        static Listed read(ByteReader in) {
            return new Listed(in.varint(), in.smallVarint());
        }

        static void write(ColdFile file, ByteWriter out) {
            out.varint(file.name.number()).varint(file.indexBytes);
        }
    }

    ColdCopy(Loop loop, Calls calls, Shard shard, ColdHistory history) {
        this.loop = loop;
        this.calls = calls;
        this.shard = shard;
        this.history = history;
        begunAt = loop.millis();
        gapsAtStart = gaps();
        mayLack = !history.files().isEmpty()
                || !shard.histories().of(history.feed).droppedThrough().isEmpty();
    }

    boolean isFor(Shard replica) {
        return shard.equals(replica) && gapsAtStart == gaps();
    }

    /** Whether what the replica still lacks can be called gone. A member that is down is not waited for, if another has answered. */
    boolean isSettled() {
        return awaited().allMatch(node -> !copied.isEmpty() && failedUntil.containsKey(node));
    }

    /** Not for ever, since a copy that keeps failing must not stop a decommissioning. */
    boolean holdsUpMove() {
        return !isSettled() && loop.millis() - begunAt < MOVE_WAIT_MILLIS_MAX;
    }

    /** Whether a move waits for it, and not in vain. */
    boolean advancesMove() {
        return advancedAt >= loop.millis() - CALL_MILLIS && holdsUpMove();
    }

    /** Lists a member's files or copies one. Null if there is nothing to do now. */
    @Nullable
    CompletableFuture<?> step() {
        if (unread.isEmpty()) {
            source = awaited()
                    .filter(node -> failedUntil.getOrDefault(node, Long.MIN_VALUE) <= loop.millis())
                    .findFirst()
                    .orElse("");
            if (source.isEmpty()) {
                return null;
            }
        }
        return (unread.isEmpty() ? list() : copy(unread.removeLast())).handle((_, failure) -> {
            if (failure != null) {
                unread.clear();
                failedUntil.put(source, loop.millis() + pauseMillis);
                pauseMillis = Math.min(PAUSE_MILLIS_MAX, 2 * pauseMillis);
                return true;
            }
            if (unread.size() < fewestUnread.getOrDefault(source, Integer.MAX_VALUE)) {
                fewestUnread.put(source, unread.size());
                advancedAt = loop.millis();
            }
            if (unread.isEmpty()) {
                copied.add(source);
            }
            return true;
        });
    }

    /** It changes whenever the replica may lack something new. */
    private int gaps() {
        return history.damages + shard.histories().of(history.feed).unfiledDrops();
    }

    private Stream<String> awaited() {
        return shard.group().members().stream()
                .filter(node -> mayLack && !node.equals(calls.localNode()) && !copied.contains(node));
    }

    private CompletableFuture<Void> list() {
        return calls.call(
                        source,
                        Method.LIST_COLD_FILES,
                        new ListColdFiles(shard.id(), history.feed).encode(),
                        CALL_MILLIS)
                .thenAccept(reply -> unread.addAll(reply.list(Listed::read)));
    }

    private CompletableFuture<Void> copy(Listed listed) {
        return fetch(listed, listed.indexBytes, new ByteWriter()).thenCompose(content -> {
            var theirs = new ColdFile(new ColdFile.Name(shard.id(), history.feed, listed.number), content.toBytes());
            List<Slot> wanted = theirs.slots.stream()
                    .filter(slot -> history.lacks(shard, slot.run))
                    .toList();
            if (wanted.isEmpty()) {
                return CompletableFuture.completedFuture(null);
            }
            content.reserve(theirs.bytes - content.size());
            return fetch(listed, theirs.bytes, content)
                    .thenCompose(_ -> history.adopt(shard, theirs, wanted, content.array()));
        });
    }

    private CompletableFuture<ByteWriter> fetch(Listed file, int end, ByteWriter content) {
        if (content.size() >= end) {
            return CompletableFuture.completedFuture(content);
        }
        int length = Math.min(CHUNK_BYTES, end - content.size());
        ByteWriter request = new ReadColdFile(shard.id(), history.feed, file.number, content.size(), length).encode();
        return calls.call(source, Method.READ_COLD_FILE, request, CALL_MILLIS)
                .thenCompose(
                        reply -> fetch(file, end, content.raw(reply.array(), reply.position(), reply.remaining())));
    }
}
