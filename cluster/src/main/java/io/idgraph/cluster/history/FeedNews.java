package io.idgraph.cluster.history;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The tenants of one replica whose readers have lately had something new to find. It lets them wait at no cost for each. */
public final class FeedNews {
    private static final int KEPT = 1 << 12;

    private final int[] tenants = new int[KEPT];
    private long replica;
    private long count;
    private @Nullable CompletableFuture<Void> next;

    /** A place in one replica's news. */
    public record Mark(long replica, long count) {
        public static Mark read(ByteReader in) {
            return new Mark(in.i64(), in.varint());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.i64(replica).varint(count);
        }

        /** Whether all the news after the other is also after this. */
        public boolean covers(Mark other) {
            return replica == other.replica && count <= other.count;
        }
    }

    /** A tenant for each piece of news that follows the mark. */
    public record Report(Mark after, int[] tenants) {
        public static Report read(ByteReader in) {
            var report = new Report(Mark.read(in), new int[in.count()]);
            Arrays.setAll(report.tenants, _ -> in.smallVarint());
            return report;
        }

        public ByteWriter writeTo(ByteWriter out) {
            after.writeTo(out).varint(tenants.length);
            IntStream.of(tenants).forEach(out::varint);
            return out;
        }

        public Mark end() {
            return new Mark(after.replica, after.count + tenants.length);
        }
    }

    public void add(int tenant) {
        tenants[(int) (count++ % KEPT)] = tenant;
        wake();
    }

    public Mark mark(Loop loop) {
        while (replica == 0) {
            replica = loop.random().nextLong();
        }
        return new Mark(replica, count);
    }

    /** Waits a while if there is none. The report begins later if the mark is too old, or another replica's. */
    public CompletableFuture<Report> after(Mark seen, Loop loop, long waitMillisMax) {
        if (!mark(loop).equals(seen)) {
            return CompletableFuture.completedFuture(report(seen));
        }
        if (next == null) {
            next = new CompletableFuture<>();
            Loop.Timer timeout = loop.schedule(waitMillisMax, this::wake);
            Futures.onSuccess(next, _ -> timeout.cancel());
        }
        return next.thenApplyAsync(_ -> report(seen), loop);
    }

    private void wake() {
        CompletableFuture<Void> awaited = next;
        if (awaited != null) {
            next = null;
            awaited.complete(null);
        }
    }

    private Report report(Mark seen) {
        long from = seen.replica == replica ? Math.clamp(seen.count, Math.max(0, count - KEPT), count) : count;
        int[] since = new int[(int) (count - from)];
        Arrays.setAll(since, i -> tenants[(int) ((from + i) % KEPT)]);
        return new Report(new Mark(replica, from), since);
    }
}
