package io.idgraph.cluster.read;

import io.idgraph.cluster.admission.ReadMeter;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.query.ProfileExport;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;

/** Holds slices as they were at one instant, for an export or a backup to pull page by page. */
public final class ExportPins {
    private static final int PINS_PER_TENANT_MAX = 16;
    private static final long NODE_ASIDE_BYTES_MAX = 128 << 20;
    private static final long ALWAYS_ASIDE_BYTES = 256 << 10;
    private static final long IDLE_MILLIS_MAX = 120_000;
    private static final long ABANDONED_MILLIS = 10_000;

    private final Loop loop;
    private final GroupCalls groups;
    private final Calls calls;
    private final Map<Long, Pinned> pinned = new LinkedHashMap<>();

    /** The ordinal travels between nodes. */
    public enum Content {
        PROFILES,
        BACKUP
    }

    public ExportPins(Loop loop, Calls calls, GroupCalls groups, SliceQuestions questions, ReadMeter meter) {
        this.loop = loop;
        this.groups = groups;
        this.calls = calls;
        calls.serve(
                Method.PIN_EXPORT,
                (_, in) -> questions
                        .sliceAtExactly(Address.read(in), in.varint())
                        .thenApply(tenant ->
                                pinSlice(tenant, in.constant(Content.values())).writeTo(new ByteWriter())));
        calls.serve(Method.PULL_EXPORT, (_, in) -> {
            long id = in.i64();
            int page = in.smallVarint();
            return meter.runAfterRest(require(id).tenant, () -> pull(id, page));
        });
        calls.serve(Method.CLOSE_EXPORT, (_, in) -> {
            release(in.i64());
            return CompletableFuture.completedFuture(new ByteWriter());
        });
    }

    /** Pins all of a tenant, the home first. The caller must keep it from changing until this completes. */
    public CompletableFuture<List<Pin>> pinAll(
            int homeShard, TenantReplica tenant, HomeReplica home, Content content, long deadline) {
        List<CompletableFuture<Pin>> pins = new ArrayList<>();
        pins.add(CompletableFuture.completedFuture(pinHome(tenant, home.rules(), content)));
        for (int shard : home.view().placement().shards()) {
            var request = new Address(shard, tenant.ref().id())
                    .request()
                    .varint(home.view().epochOf(shard))
                    .constant(content);
            pins.add(
                    shard == homeShard
                            ? Futures.attempt(() -> CompletableFuture.completedFuture(pinSlice(tenant, content)))
                            : groups.toLeader(shard, Method.PIN_EXPORT, request, deadline)
                                    .thenApply(Pin::read));
        }
        return Futures.all(pins)
                .whenComplete((_, thrown) -> {
                    if (thrown != null) {
                        // Otherwise each refused attempt would use up the room that the next one needs.
                        pins.forEach(pin -> Futures.onSuccess(pin, taken -> taken.close(calls)));
                    }
                })
                .thenApply(_ -> pins.stream().map(CompletableFuture::join).toList());
    }

    private Pin pinHome(TenantReplica tenant, Home home, Content content) {
        return content == Content.PROFILES
                ? pinProfiles(tenant, home.giants())
                : pin(tenant, home.bytes(), _ -> new Pinned(tenant.ref().id(), BackupPages.ofHome(home), () -> 0));
    }

    /** What a backup's scan puts aside is in the node's pool, and counts there. */
    private Pin pinSlice(TenantReplica tenant, Content content) {
        Slice slice = tenant.slice().records();
        return content == Content.PROFILES
                ? pinProfiles(tenant, slice)
                : pin(
                        tenant,
                        slice.bytesWithoutLookups(),
                        _ -> new Pinned(tenant.ref().id(), slice.scanWithoutLookups(), () -> 0));
    }

    private Pin pinProfiles(TenantReplica tenant, Slice slice) {
        int tenantId = tenant.ref().id();
        return pin(tenant, 0, id -> {
            var profiles = new ProfileExport(slice, bytes -> mayPutAside(id, tenantId, bytes));
            return new Pinned(tenantId, profiles, profiles::bytesAside);
        });
    }

    private Pin pin(TenantReplica tenant, long aboutBytes, LongFunction<Pinned> open) {
        makeRoom(tenant.ref().id());
        long id = loop.random().nextLong();
        Pinned added = open.apply(id);
        pinned.put(id, added);
        keepAlive(id, added);
        return new Pin(calls.localNode(), id, aboutBytes);
    }

    /** A tenant's exports may hold no more than they leave free. */
    private boolean mayPutAside(long id, int tenantId, long bytes) {
        if (bytes <= ALWAYS_ASIDE_BYTES) {
            return true;
        }
        long claimed = 2 * bytes;
        for (var other : pinned.entrySet()) {
            int times = other.getKey() == id ? 0 : other.getValue().tenant == tenantId ? 2 : 1;
            claimed += times * other.getValue().bytesAside.getAsLong();
        }
        return claimed <= NODE_ASIDE_BYTES_MAX;
    }

    /** A lost reply or a dead gateway leaves pins that nobody will close. They must not lock the tenant out. */
    private void makeRoom(int tenantId) {
        List<Long> own = pinned.entrySet().stream()
                .filter(entry -> entry.getValue().tenant == tenantId)
                .sorted(Comparator.comparingLong(entry -> entry.getValue().usedAtMillis))
                .map(Map.Entry::getKey)
                .toList();
        if (own.size() >= PINS_PER_TENANT_MAX) {
            if (loop.millis() - Objects.requireNonNull(pinned.get(own.getFirst())).usedAtMillis < ABANDONED_MILLIS) {
                throw new ServiceException(Failure.OVERLOADED, "the tenant has too many exports running");
            }
            release(own.getFirst());
        }
    }

    /** The last page is kept, since its reply may have been lost. */
    private ByteWriter pull(long id, int page) {
        Pinned source = require(id);
        if (page > source.pagesRead || page < source.pagesRead - 1) {
            throw interrupted();
        }
        if (page == source.pagesRead) {
            try {
                source.lastPage = new ByteWriter().optional(source.pages.next(), (bytes, out) -> out.blob(bytes));
            } catch (IllegalStateException lost) {
                release(id);
                throw new ServiceException(Failure.GONE, String.valueOf(lost.getMessage()));
            }
            source.pagesRead++;
        }
        keepAlive(id, source);
        return source.lastPage;
    }

    private Pinned require(long id) {
        Pinned source = pinned.get(id);
        if (source == null) {
            throw interrupted();
        }
        return source;
    }

    private static ServiceException interrupted() {
        return new ServiceException(Failure.GONE, "the export was interrupted; start it again");
    }

    private void keepAlive(long id, Pinned source) {
        source.expiry.cancel();
        source.usedAtMillis = loop.millis();
        source.expiry = loop.schedule(IDLE_MILLIS_MAX, () -> release(id));
    }

    private void release(long id) {
        Pinned source = pinned.remove(id);
        if (source != null) {
            source.expiry.cancel();
            source.pages.close();
        }
    }

    /** Where to pull one part from. Only a backup's has a guess at its size. */
    public record Pin(String node, long id, long aboutBytes) {
        public static Pin read(ByteReader in) {
            return new Pin(in.string(), in.i64(), in.varint());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.string(node).i64(id).varint(aboutBytes);
        }

        /** If the call is lost, the pin expires. */
        public void close(Calls calls) {
            Futures.detach(calls.call(node, Method.CLOSE_EXPORT, new ByteWriter().i64(id), ABANDONED_MILLIS));
        }
    }

    private static final class Pinned {
        final int tenant;
        final Scan pages;
        final LongSupplier bytesAside;
        int pagesRead;
        long usedAtMillis;
        ByteWriter lastPage = new ByteWriter(0);
        Loop.Timer expiry = () -> {};

        Pinned(int tenant, Scan pages, LongSupplier bytesAside) {
            this.tenant = tenant;
            this.pages = pages;
            this.bytesAside = bytesAside;
        }
    }
}
