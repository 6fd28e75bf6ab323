package io.idgraph.cluster.read;

import io.idgraph.cluster.admission.ReadMeter;
import io.idgraph.cluster.read.ReadMessages.KeepExport;
import io.idgraph.cluster.read.ReadMessages.PinExport;
import io.idgraph.cluster.read.ReadMessages.PullExport;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.query.ProfileExport;
import io.idgraph.graph.slice.Slice;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Holds slices' profiles as they were at one instant, for an export to pull page by page. */
public final class ExportPins {
    public static final long IDLE_MILLIS_MAX = 120_000;

    /** A gateway says this often that it still wants an export. */
    public static final long KEEP_MILLIS = 3_000;

    private static final int EXPORTS_PER_TENANT_MAX = 8;
    private static final long NODE_ASIDE_BYTES_MAX = 128 << 20;
    private static final long ALWAYS_ASIDE_BYTES = 256 << 10;

    private static final long ABANDONED_MILLIS = 10_000;

    private final Loop loop;
    private final GroupCalls groups;
    private final Calls calls;
    private final Map<Long, Pinned> pinned = new LinkedHashMap<>();

    public ExportPins(Loop loop, Calls calls, GroupCalls groups, SliceQuestions questions, ReadMeter meter) {
        this.loop = loop;
        this.groups = groups;
        this.calls = calls;
        calls.serve(Method.PIN_EXPORT, (_, in) -> {
            var request = PinExport.read(in);
            return questions
                    .sliceAtExactly(request.address(), request.epoch(), request.position())
                    .thenApply(tenant -> pinSlice(tenant, request.export()).writeTo(new ByteWriter()));
        });
        calls.serve(Method.KEEP_EXPORT, (_, in) -> {
            for (long id : KeepExport.read(in).pins()) {
                pinned.computeIfPresent(id, this::keepAlive);
            }
            return CompletableFuture.completedFuture(new ByteWriter());
        });
        calls.serve(Method.PULL_EXPORT, (_, in) -> {
            var request = PullExport.read(in);
            return meter.runAfterRest(require(request.pin()).tenant, () -> pull(request.pin(), request.page()));
        });
        calls.serve(Method.CLOSE_EXPORT, (_, in) -> {
            release(in.i64());
            return CompletableFuture.completedFuture(new ByteWriter());
        });
    }

    /** Whether an export is being read from this node, and would break if it stopped. */
    public boolean isBeingRead() {
        return pinned.values().stream().anyMatch(part -> !isAbandoned(part));
    }

    /** Pins all of a tenant. The caller must keep it from changing until this completes. */
    public CompletableFuture<List<Pin>> pinAll(int homeShard, TenantReplica tenant, HomeReplica home, long deadline) {
        List<CompletableFuture<Pin>> pins = new ArrayList<>();
        long export = loop.random().nextLong();
        pins.add(CompletableFuture.completedFuture(pin(tenant, home.rules().giants(), export)));
        for (int shard : home.view().placement().shards()) {
            var address = new Address(shard, tenant.ref().id());
            var request = new PinExport(
                    address, home.view().epochOf(shard), home.rules().position(), export);
            pins.add(
                    shard == homeShard
                            ? Futures.attempt(() -> CompletableFuture.completedFuture(pinSlice(tenant, export)))
                            : groups.toLeader(shard, Method.PIN_EXPORT, request.encode(), deadline)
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

    private Pin pinSlice(TenantReplica tenant, long export) {
        return pin(tenant, tenant.slice().records(), export);
    }

    private Pin pin(TenantReplica tenant, Slice slice, long export) {
        int tenantId = tenant.ref().id();
        makeRoom(tenantId, export);
        long id = loop.random().nextLong();
        var added = new Pinned(tenantId, export, new ProfileExport(slice, bytes -> mayPutAside(id, tenantId, bytes)));
        pinned.put(id, added);
        keepAlive(id, added);
        return new Pin(calls.localNode(), id);
    }

    /** A tenant's exports may hold no more than they leave free. */
    private boolean mayPutAside(long id, int tenantId, long bytes) {
        if (bytes <= ALWAYS_ASIDE_BYTES) {
            return true;
        }
        long claimed = 2 * bytes;
        for (var other : pinned.entrySet()) {
            int times = other.getKey() == id ? 0 : other.getValue().tenant == tenantId ? 2 : 1;
            claimed += times * other.getValue().profiles.bytesAside();
        }
        return claimed <= NODE_ASIDE_BYTES_MAX;
    }

    /** A lost reply or a dead gateway leaves pins that nobody will close. They must not lock the tenant out. */
    private void makeRoom(int tenantId, long export) {
        if (othersBeside(tenantId, export) >= EXPORTS_PER_TENANT_MAX) {
            pinned.entrySet().stream()
                    .filter(part -> part.getValue().tenant == tenantId && isAbandoned(part.getValue()))
                    .map(Map.Entry::getKey)
                    .toList()
                    .forEach(this::release);
        }
        if (othersBeside(tenantId, export) >= EXPORTS_PER_TENANT_MAX) {
            throw new ServiceException(Failure.OVERLOADED, "the tenant has too many exports running");
        }
    }

    private long othersBeside(int tenantId, long export) {
        return pinned.values().stream()
                .filter(part -> part.tenant == tenantId && part.export != export)
                .mapToLong(part -> part.export)
                .distinct()
                .count();
    }

    private boolean isAbandoned(Pinned part) {
        return loop.millis() - part.usedAtMillis >= ABANDONED_MILLIS;
    }

    /** The last page is kept, since its reply may have been lost. */
    private ByteWriter pull(long id, int page) {
        Pinned source = require(id);
        if (page > source.pagesRead || page < source.pagesRead - 1) {
            throw interrupted();
        }
        if (page == source.pagesRead) {
            try {
                source.lastPage = new ByteWriter().optional(source.profiles.next(), (bytes, out) -> out.blob(bytes));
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

    private Pinned keepAlive(long id, Pinned source) {
        source.expiry.cancel();
        source.usedAtMillis = loop.millis();
        source.expiry = loop.schedule(IDLE_MILLIS_MAX, () -> release(id));
        return source;
    }

    private void release(long id) {
        Pinned source = pinned.remove(id);
        if (source != null) {
            source.expiry.cancel();
            source.profiles.close();
        }
    }

    /** Where to pull one part of an export from. */
    public record Pin(String node, long id) {
        public static Pin read(ByteReader in) {
            return new Pin(in.string(), in.i64());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.string(node).i64(id);
        }

        /** If the call is lost, the pin expires. */
        public void close(Calls calls) {
            Futures.detach(calls.call(node, Method.CLOSE_EXPORT, new ByteWriter().i64(id), ABANDONED_MILLIS));
        }
    }

    private static final class Pinned {
        final int tenant;
        final long export;
        final ProfileExport profiles;
        int pagesRead;
        long usedAtMillis;
        ByteWriter lastPage = new ByteWriter(0);
        Loop.Timer expiry = () -> {};

        Pinned(int tenant, long export, ProfileExport profiles) {
            this.export = export;
            this.tenant = tenant;
            this.profiles = profiles;
        }
    }
}
