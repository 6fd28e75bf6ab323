package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.server.http.Request;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * The highest position at which one connection has read each tenant. Its later reads are at least there, so it never sees a
 * version go back, whichever replica answers. Any thread may call it, since a late read ends on the thread where it began.
 */
final class MonotonicReads {
    private static final AttributeKey<MonotonicReads> OF_CONNECTION = AttributeKey.valueOf("read floors");

    /** So many of each connection's are outside the room, so that others cannot make its usual reads wait. */
    private static final int ALWAYS_OWN = 16;

    private final Room room;
    private final Int2LongOpenHashMap byTenant = new Int2LongOpenHashMap(1);
    private boolean hasSpilled;
    private boolean hasEnded;

    /**
     * Bounds all of a node's floors. Connections that find it full share one floor for each further tenant, which is at least
     * as high as their own would be.
     */
    static final class Room {
        /** Each takes up to 32 bytes. */
        private static final int FLOORS_MAX = 500_000;

        private final Map<Integer, Long> shared = new ConcurrentHashMap<>();
        private final AtomicInteger free;

        Room() {
            this(FLOORS_MAX);
        }

        Room(int floors) {
            free = new AtomicInteger(floors);
        }

        /** To be called on the request's thread. */
        MonotonicReads of(Call call) {
            return of(call.request());
        }

        MonotonicReads of(Request request) {
            Attribute<MonotonicReads> kept = request.ofConnection(OF_CONNECTION);
            if (kept.get() == null) {
                var floors = new MonotonicReads(this);
                kept.set(floors);
                request.onConnectionEnd(floors::end);
            }
            return kept.get();
        }

        private boolean tryTake() {
            return free.getAndUpdate(left -> Math.max(0, left - 1)) > 0;
        }

        private void giveBack(int floors) {
            free.addAndGet(floors);
        }

        private long floorOf(int tenant) {
            return shared.getOrDefault(tenant, 0L);
        }

        private void raise(int tenant, long position) {
            shared.merge(tenant, position, Math::max);
        }

        private void forget(int tenant) {
            shared.remove(tenant);
        }
    }

    MonotonicReads(Room room) {
        this.room = room;
    }

    <R> CompletableFuture<R> read(
            TenantEntry tenant, long atLeast, LongFunction<CompletableFuture<R>> read, ToLongFunction<R> asOf) {
        return readWithoutRaising(tenant, atLeast, read).thenApply(found -> {
            raise(tenant, asOf.applyAsLong(found));
            return found;
        });
    }

    /** For an answer that may have to wait for others. Its caller raises the floor as it goes out. */
    <R> CompletableFuture<R> readWithoutRaising(
            TenantEntry tenant, long atLeast, LongFunction<CompletableFuture<R>> read) {
        long least = atLeast == IdentityService.LATEST ? atLeast : Math.max(atLeast, floorOf(tenant));
        return read.apply(least).whenComplete((_, thrown) -> {
            if (thrown != null && least > atLeast && Api.errorOf(thrown).status() == 409) {
                // The log has gone back. The client hears of that once, and must be able to go on.
                forget(tenant);
            }
        });
    }

    /** For a read that is always of the newest position. */
    <R> CompletableFuture<R> noting(TenantEntry tenant, CompletableFuture<R> read, ToLongFunction<R> asOf) {
        return read(tenant, IdentityService.LATEST, _ -> read, asOf);
    }

    synchronized void raise(TenantEntry tenant, long position) {
        int id = tenant.id();
        if (hasEnded || position <= byTenant.get(id)) {
            return;
        }
        if (byTenant.containsKey(id) || byTenant.size() < ALWAYS_OWN || (!hasSpilled && room.tryTake())) {
            byTenant.put(id, position);
        } else {
            hasSpilled = true;
            room.raise(id, position);
        }
    }

    synchronized long floorOf(TenantEntry tenant) {
        return isShared(tenant) ? room.floorOf(tenant.id()) : byTenant.get(tenant.id());
    }

    synchronized void end() {
        hasEnded = true;
        room.giveBack(Math.max(0, byTenant.size() - ALWAYS_OWN));
    }

    private synchronized void forget(TenantEntry tenant) {
        if (isShared(tenant)) {
            room.forget(tenant.id());
        } else {
            byTenant.replace(tenant.id(), 0);
        }
    }

    private boolean isShared(TenantEntry tenant) {
        return hasSpilled && !byTenant.containsKey(tenant.id());
    }
}
