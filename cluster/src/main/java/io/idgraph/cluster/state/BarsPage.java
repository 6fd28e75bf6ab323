package io.idgraph.cluster.state;

import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * A home's horizons, and some of the floors that have changed there after a position.
 *
 * @param nextKey where the next page starts, or {@link Keys#END}
 */
public record BarsPage(Tombstones bars, long nextKey) {
    public static final BarsPage NONE = new BarsPage(new Tombstones(Horizons.NONE, List.of()), Keys.END);

    public static final int FLOORS_SEEN_MAX = 1024;

    public static BarsPage of(Home home, long after, long fromKey) {
        List<ErasureTombstone> floors = new ArrayList<>();
        long nextKey = fromKey < 0 || fromKey >= Keys.END
                ? Keys.END
                : home.erasures().walkChanged(after, fromKey, FLOORS_SEEN_MAX, floors::add);
        return new BarsPage(new Tombstones(home.horizons(), floors, Tombstones.Expiry.of(home)), nextKey);
    }

    /** The body of the call that asks for a page. */
    public record ListFloors(Address home, long after, long fromKey) {
        public static ListFloors read(ByteReader in) {
            return new ListFloors(Address.read(in), in.varint(), in.varint());
        }

        public ByteWriter encode() {
            return new ByteWriter().add(home::writeTo).varint(after).varint(fromKey);
        }
    }

    /** A home answers even if it is set aside. */
    public static CompletableFuture<BarsPage> ask(
            GroupCalls groups, Address home, long after, long fromKey, long deadline) {
        return groups.toLeader(
                        home.shard(), Method.LIST_FLOORS, new ListFloors(home, after, fromKey).encode(), deadline)
                .thenApply(BarsPage::read);
    }

    private static BarsPage read(ByteReader in) {
        Tombstones bars = Tombstones.read(in);
        long nextKey = in.varint();
        return new BarsPage(bars.withExpiryFrom(in), nextKey);
    }

    /** Hands over the pages from a key on, one at a time. */
    public static CompletableFuture<Void> forEach(
            Executor loop,
            LongFunction<CompletableFuture<BarsPage>> pageAt,
            long fromKey,
            Function<Tombstones, CompletableFuture<?>> taker) {
        return pageAt.apply(fromKey)
                .thenCompose(page -> taker.apply(page.bars)
                        .thenComposeAsync(
                                _ -> page.nextKey == Keys.END
                                        ? CompletableFuture.completedFuture(null)
                                        : forEach(loop, pageAt, page.nextKey, taker),
                                loop));
    }

    /** Whether it has nothing, and none follows. */
    public boolean isEmpty() {
        return bars.horizons().isEmpty() && bars.floors().isEmpty() && nextKey == Keys.END;
    }

    public void writeTo(ByteWriter out) {
        out.add(bars::writeTo).varint(nextKey).add(bars::writeExpiry);
    }
}
