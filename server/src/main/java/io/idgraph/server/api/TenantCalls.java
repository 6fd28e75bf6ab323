package io.idgraph.server.api;

import io.idgraph.cluster.api.HistoryStarts;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A tenant's policy and recent refusals. */
record TenantCalls(Tenants tenants, NodeHealth health) {
    private static final long QUOTA_WAIT_MILLIS = 500;
    private static final long CONTROL_WAIT_MILLIS = 3_000;

    private record Notice(String kind, String type, String message) {
        static Notice mostlyShared(String type) {
            return new Notice(
                    "mostly_shared",
                    type,
                    "Most new pairs that would join a " + type
                            + " to a profile are held as shared. Name it in one link with the person's login or email, or set the policy weak_joins to any.");
        }

        static Notice absentType(String type) {
            return new Notice(
                    "absent_type",
                    type,
                    "The tenant has no identifier of the type " + type + " to expire. Check its spelling.");
        }
    }

    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.PUT, Route.TENANT, Access.TENANT_ADMIN, this::put),
                Route.get(Route.TENANT, Access.READ, this::describe),
                Route.get(Route.TENANT + "/refusals", Access.READ, this::refusals));
    }

    private CompletableFuture<Response> put(Call call) {
        PolicyChange change = PolicyJson.read(
                        JsonBody.read(call, PolicyJson.FIELDS),
                        tenants.administration().level())
                .from(EventIntake.originOf(call, nowMillis() - call.request().ageMillis()));
        boolean mayCreate = Objects.requireNonNull(call.caller()).isClusterAdmin() && !MeantTenant.isStatedBy(call);
        WriteOrder.Turn turn = WriteOrder.turnOf(call);
        boolean allowsUndated = ExpiryGuard.allowsUndated(call);
        BiFunction<
                        IdentityService,
                        Function<IdentityService, CompletableFuture<TenantInfo>>,
                        CompletableFuture<Supplier<Response>>>
                put = (service, save) -> turn.take(
                call.tenant(),
                () -> AliasGuard.check(service, call.tenant(), change)
                        .thenCompose(_ -> ExpiryGuard.count(service, call.tenant(), change))
                        .thenCompose(guard -> guard.undated() > 0 && !allowsUndated
                                ? CompletableFuture.<Supplier<Response>>completedFuture(guard::refusal)
                                : save.apply(service)
                                        .thenCompose(info -> startsIfAtHand(service, call)
                                                .thenApply(starts -> () -> tenant(
                                                        call,
                                                        tenants.administration().cachedTenant(call.tenant()),
                                                        info,
                                                        guard.absentTypes(),
                                                        starts)))));
        return (mayCreate
                        ? call.inTime(limit ->
                                put.apply(tenants.service().within(limit), it -> putUnlessDeleted(it, call, change)))
                        : tenants.onLoop(
                                call, (service, tenant) -> put.apply(service, it -> it.changePolicy(tenant, change))))
                .thenApply(Supplier::get);
    }

    /**
     * A call that names the last deletion makes a tenant only if the control group confirms that none of that name has been deleted since.
     * Without the control group it can still change a policy.
     */
    private CompletableFuture<TenantInfo> putUnlessDeleted(IdentityService service, Call call, PolicyChange change) {
        if (!MeantTenant.namesDeletion(call)) {
            return service.putTenant(call.tenant(), change);
        }
        long millis = Math.min(CONTROL_WAIT_MILLIS, call.limit().millisLeft() / 2);
        CompletableFuture<Void> refreshed = service.within(() -> millis).refreshTenants();
        return refreshed.handle((_, _) -> true).thenCompose(_ -> {
            TenantEntry holder = tenants.administration().cachedTenant(call.tenant());
            tenants.meant().requireNoLaterDeletion(call, call.tenant());
            if (holder == null) {
                return refreshed.thenCompose(_ -> service.putTenant(call.tenant(), change));
            }
            // Only the next attempt can tell when it was deleted.
            return service.changePolicy(holder, change)
                    .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(
                            Api.errorOf(thrown).status() == 404
                                    ? HttpError.unavailable("the tenant " + call.tenant() + " has just been deleted")
                                    : thrown));
        });
    }

    /** A policy can be changed while the clocks disagree. */
    private long nowMillis() {
        try {
            return health.nowMillis();
        } catch (ServiceException inDoubt) {
            return System.currentTimeMillis();
        }
    }

    /** A change that has been made must not fail for want of them. */
    private static CompletableFuture<@Nullable HistoryStarts> startsIfAtHand(IdentityService service, Call call) {
        return service.tenant(call.tenant()).thenCompose(service::historyStarts).handle((starts, _) -> starts);
    }

    private CompletableFuture<Response> describe(Call call) {
        MonotonicReads floors = tenants.floors().of(call);
        return tenants.onLoop(
                        call,
                        (service, found) -> withLatestQuota(call, found)
                                .thenCompose(tenant -> floors.noting(
                                                tenant, service.describe(tenant), TenantInfo::position)
                                        .thenCompose(info -> service.historyStarts(tenant)
                                                .<Supplier<Response>>thenApply(starts ->
                                                        () -> tenant(call, tenant, info, List.of(), starts)))))
                .thenApply(Supplier::get);
    }

    /** On the loop. Without the control group, it is the last that this node has heard of. */
    private CompletableFuture<TenantEntry> withLatestQuota(Call call, TenantEntry tenant) {
        long millis = Math.min(QUOTA_WAIT_MILLIS, call.limit().millisLeft() / 2);
        return tenants.service().within(() -> millis).refreshTenants().handle((_, _) -> {
            TenantEntry latest = tenants.administration().cachedTenant(tenant.name());
            return latest != null && latest.id() == tenant.id() ? latest : tenant;
        });
    }

    private CompletableFuture<Response> refusals(Call call) {
        return tenants.onLoop(call, IdentityService::refusals)
                .thenApply(refusals -> Response.json(json -> JsonParts.objects(json, "refusals", refusals, refusal -> {
                    json.writeNumberField("received_at", refusal.receivedMillis());
                    json.writeStringField("source", refusal.source());
                    json.writeStringField("id", refusal.eventId().isEmpty() ? null : refusal.eventId());
                    json.writeStringField("reason", refusal.reason());
                    if (!refusal.identifier().isEmpty()) {
                        json.writeStringField("identifier", refusal.identifier());
                    }
                })));
    }

    private Response tenant(
            Call call,
            @Nullable TenantEntry entry,
            TenantInfo info,
            List<String> absentTypes,
            @Nullable HistoryStarts starts) {

        String id = entry == null ? null : entry.lineage().text();
        List<Notice> notices = new ArrayList<>();
        info.typesKeptApart().forEach(type -> notices.add(Notice.mostlyShared(type)));
        absentTypes.forEach(type -> notices.add(Notice.absentType(type)));
        return Response.json(json -> {
            json.writeStringField("tenant", call.tenant());
            if (id != null) {
                json.writeStringField(MeantTenant.PARAMETER, id);
            }
            PolicyJson.write(json, info.policy());
            QuotaCalls.write(json, entry == null ? Quota.NONE : entry.quota());
            json.writeNumberField("position", info.position());
            json.writeNumberField("identifiers", info.counts().identifiers());
            json.writeNumberField("profiles", info.counts().profiles());
            json.writeNumberField("held", info.counts().held());
            JsonParts.numbers(json, "horizons", info.horizons().byType());
            json.writeNumberField("purged_to", info.purgedTo());
            json.writeNumberField("archive_purged_to", info.archivePurgedTo());
            if (starts != null && !starts.mayBeEarlier()) {
                json.writeNumberField("log_from", starts.after(HistoryRequest.Feed.LOG) + 1);
                json.writeNumberField("effective_from", starts.after(HistoryRequest.Feed.EFFECTIVE) + 1);
                json.writeNumberField("changes_from", starts.after(HistoryRequest.Feed.CHANGES) + 1);
            }
            json.writeNumberField("home", info.home());
            json.writeFieldName("shards");
            json.writeArray(
                    info.shards().stream().mapToInt(Integer::intValue).toArray(),
                    0,
                    info.shards().size());
            JsonParts.objects(json, "notices", notices, notice -> {
                json.writeStringField("kind", notice.kind());
                json.writeStringField("type", notice.type());
                json.writeStringField("message", notice.message());
            });
        });
    }
}
