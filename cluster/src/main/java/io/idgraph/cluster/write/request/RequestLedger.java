package io.idgraph.cluster.write.request;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How much of each open request is in a log. It is replicated state, so it outlasts leaders. Only the results may be
 * missing on one replica and present on another.
 */
public final class RequestLedger<R> {
    /** For a request that its gateway no longer waits for, whether or not it was saved. */
    public static final int CLOSED = -1;

    private static final int LIVES_PER_NODE = 4;
    private static final int LIVES_MAX = 4_096;

    /** Far longer than a call lasts, or gateways differ about the time. */
    private static final long NUMBERS_KEPT = RequestId.firstNumberAt(60_000);

    private static final int RECEIPTS_PER_LIFE_MAX = 16_384;

    private final RecentResults recent;
    private final BiConsumer<R, ByteWriter> writeResult;
    private final Function<ByteReader, R> readResult;

    /** The one that wrote last comes last. */
    private final SequencedMap<Long, Life> lives = new LinkedHashMap<>(2);

    private long firstKeySaved;

    public RequestLedger(
            RecentResults recent, BiConsumer<R, ByteWriter> writeResult, Function<ByteReader, R> readResult) {
        this.recent = recent;
        this.writeResult = writeResult;
        this.readResult = readResult;
    }

    /** How many of the request's first items are in the log, or {@link #CLOSED}. */
    public int saved(RequestId id) {
        Life life = lives.get(id.life());
        if (life == null) {
            return 0;
        }
        if (id.number() < life.oldestOpen) {
            return CLOSED;
        }
        int index = life.receipts.indexOf(id.number());
        return index < 0 ? 0 : life.receipts.saved(index);
    }

    /** The result of those items, if this replica still has it. */
    public @Nullable R result(RequestId id) {
        Life life = lives.get(id.life());
        int index = life == null ? -1 : life.receipts.indexOf(id.number());
        return life == null || index < 0 ? null : recent.find(life.receipts.resultKey(index), readResult);
    }

    public void file(RequestId id, int saved, @Nullable R result) {
        Life life = lives.get(id.life());
        if (life == null) {
            life = new Life(id.node());
            makeRoomFor(id);
        }
        lives.putLast(id.life(), life);
        life.add(id, saved, recent.keep(result, writeResult));
    }

    /** Replicas do this at different points of their logs, so it changes nothing that they must agree on. */
    public void addResult(RequestId id, R result) {
        Life life = lives.get(id.life());
        int index = life == null ? -1 : life.receipts.indexOf(id.number());
        if (life != null && index >= 0) {
            life.receipts.setResultKey(index, recent.keep(result, writeResult));
        }
    }

    /** The results so far are still served, but no longer written. */
    public void stopSavingResults() {
        firstKeySaved = recent.nextKey();
    }

    void dropResults(Predicate<R> isUnwanted) {
        for (Life life : lives.values()) {
            for (int i = 0; i < life.receipts.size(); i++) {
                R result = recent.find(life.receipts.resultKey(i), readResult);
                if (result != null && isUnwanted.test(result)) {
                    life.receipts.setResultKey(i, RecentResults.NONE);
                }
            }
        }
    }

    public void writeTo(ByteWriter out) {
        out.varint(lives.size());
        lives.forEach((id, life) -> {
            out.i64(id).i32(life.node).varint(life.oldestOpen).varint(life.receipts.size());
            for (int i = 0; i < life.receipts.size(); i++) {
                long resultKey = life.receipts.resultKey(i);
                out.varint(life.receipts.number(i)).varint(life.receipts.saved(i));
                out.optional(resultKey < firstKeySaved ? null : recent.find(resultKey, readResult), writeResult);
            }
        });
    }

    public void restore(ByteReader in) {
        for (int livesLeft = in.count(); livesLeft > 0; livesLeft--) {
            long id = in.i64();
            var life = new Life(in.i32());
            lives.put(id, life);
            life.oldestOpen = in.varint();
            for (int left = in.count(); left > 0; left--) {
                life.receipts.put(in.varint(), in.smallVarint(), recent.keep(in.optional(readResult), writeResult));
            }
        }
    }

    /** A message from a node's last few lives may still be on its way, so a restart does not erase them at once. */
    private void makeRoomFor(RequestId newcomer) {
        List<Life> earlier = lives.values().stream()
                .filter(life -> life.node == newcomer.node())
                .toList();
        if (earlier.size() >= LIVES_PER_NODE) {
            forgetOldest(earlier, earlier.size() - LIVES_PER_NODE + 1, newcomer);
        } else if (lives.size() >= LIVES_MAX) {
            forgetOldest(lives.values(), lives.size() - LIVES_MAX + 1, newcomer);
        }
    }

    private void forgetOldest(Collection<Life> among, int surplus, RequestId newcomer) {
        Set<Life> ended = among.stream()
                .filter(life -> !life.mayStillCallBeside(newcomer))
                .limit(surplus)
                .collect(Collectors.toSet());
        lives.values().removeIf(ended::contains);
    }

    /** The requests of one gateway between its start and its end. */
    private static final class Life {
        final int node;
        final OpenRequests receipts = new OpenRequests();
        long oldestOpen;

        Life(int node) {
            this.node = node;
        }

        /** A date far ahead is that of a wrong clock, and must not keep a life for ever. */
        boolean mayStillCallBeside(RequestId other) {
            long last = receipts.size() == 0 ? oldestOpen : receipts.number(receipts.size() - 1);
            return RequestId.isDated(last)
                    && (!RequestId.isDated(other.number()) || Math.abs(other.number() - last) < NUMBERS_KEPT);
        }

        void add(RequestId id, int saved, long resultKey) {
            receipts.put(id.number(), saved, resultKey);
            oldestOpen = Math.max(oldestOpen, id.oldestOpen());
            if (receipts.size() > RECEIPTS_PER_LIFE_MAX) {
                oldestOpen = Math.max(oldestOpen, receipts.number(0) + 1);
            }
            receipts.dropBelow(oldestOpen);
        }
    }
}
