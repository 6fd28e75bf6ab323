package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.server.http.Request;
import io.netty.util.Attribute;
import io.netty.util.AttributeKey;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * The highest position at which one connection has read each tenant. Its later reads are at least there, so it never sees a
 * version go back, whichever replica answers. Any thread may call it, since a late read ends on the thread where it began.
 */
final class ReadFloors {
    private static final AttributeKey<ReadFloors> OF_CONNECTION = AttributeKey.valueOf("read floors");

    /** Past this the connection ends, since the memory that it is allowed holds no more. */
    private static final int TENANTS_MAX = 8_000;

    private final Int2LongOpenHashMap byTenant = new Int2LongOpenHashMap(1);

    private ReadFloors() {}

    /** To be called on the request's thread. */
    static ReadFloors of(Call call) {
        Attribute<ReadFloors> kept = call.request().ofConnection(OF_CONNECTION);
        if (kept.get() == null) {
            kept.set(new ReadFloors());
        }
        return kept.get();
    }

    <R> CompletableFuture<R> read(
            Request request,
            TenantEntry tenant,
            long atLeast,
            LongFunction<CompletableFuture<R>> read,
            ToLongFunction<R> asOf) {
        long least = atLeast == IdentityService.LATEST ? atLeast : Math.max(atLeast, floorOf(tenant));
        return read.apply(least).whenComplete((found, thrown) -> {
            if (thrown == null) {
                raise(request, tenant, asOf.applyAsLong(found));
            } else if (least > atLeast && Api.errorOf(thrown).status() == 409) {
                // The log has gone back. The client hears of that once, and must be able to go on.
                forget(tenant);
            }
        });
    }

    synchronized void raise(Request request, TenantEntry tenant, long position) {
        if (position > byTenant.get(tenant.id())) {
            byTenant.put(tenant.id(), position);
        }
        if (byTenant.size() > TENANTS_MAX) {
            request.endConnection();
        }
    }

    private synchronized long floorOf(TenantEntry tenant) {
        return byTenant.get(tenant.id());
    }

    private synchronized void forget(TenantEntry tenant) {
        byTenant.remove(tenant.id());
    }
}
