package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.server.api.LookupWorkbench.Known;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.Request;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Tries one tenant's part of a batch on this node's tables, so that only the parts that must wait go to the loop. */
record TableReads(Tenants tenants, ThreadLocal<LookupWorkbench> workbenches) {
    /** Completes on the request's thread. */
    CompletableFuture<Resolution> resolve(
            Call call, Tenant tenant, List<Identifier> identifiers, MemberFilter members, long atLeast) {
        IdentityService service = tenants.serviceFor(call);
        Supplier<CompletableFuture<Resolution>> onLoop =
                () -> call.onLoop(() -> service.resolve(tenant.entry(), identifiers, members, atLeast));
        Request request = call.request();
        // A request that ran out of time may go on where it began, after its connection has moved.
        if (members.listsAll() || request.isOnLoop() || !request.thread().inEventLoop()) {
            return onLoop.get();
        }
        LookupWorkbench bench = workbenches.get();
        Known known = bench.known(tenant.entry().name());
        if (known == null || !known.readsLike(tenant.entry(), tenant.spellingCode())) {
            return onLoop.get();
        }
        if (atLeast != IdentityService.LATEST) {
            return readOrElse(bench, known.reader(), identifiers, members, atLeast, onLoop);
        }
        var passed = new CompletableFuture<Void>();
        long sinceNanos = request.clock().getAsLong() - TimeUnit.MILLISECONDS.toNanos(request.ageMillis());
        SharedBarriers.Wait wait = SharedBarriers.of(request)
                .join(
                        known.reader(),
                        bench.batch.fill(identifiers).listing(members),
                        sinceNanos,
                        call.timeoutMillis(),
                        () -> passed.complete(null));
        return wait == null
                ? onLoop.get()
                : passed.thenCompose(_ -> readOrElse(bench, wait.proven(), identifiers, members, 0, onLoop));
    }

    private static CompletableFuture<Resolution> readOrElse(
            LookupWorkbench bench,
            @Nullable LocalReader reader,
            List<Identifier> identifiers,
            MemberFilter members,
            long atLeast,
            Supplier<CompletableFuture<Resolution>> onLoop) {
        return reader != null
                        && reader.lookUp(bench.batch.fill(identifiers).listing(members), atLeast)
                                == LocalOutcome.ANSWERED
                ? CompletableFuture.completedFuture(bench.batch.toResolution())
                : onLoop.get();
    }
}
