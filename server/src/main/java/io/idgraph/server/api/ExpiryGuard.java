package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.sweep.TypeCount;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What a tenant has of the types that a change of policy would begin to expire. */
record ExpiryGuard(List<TypeCount> counts) {
    /** A tenant that is being created has nothing yet, and these need no warning then. */
    private static final List<String> USUAL_TYPES = List.of("cookie", "device", "phone");

    /** Types that expire already need no count, since links without a time leave them out. */
    static CompletableFuture<ExpiryGuard> count(IdentityService service, String tenant, PolicyChange change) {
        Map<String, @Nullable Integer> days = change.expireAfterDays();
        List<String> named = days == null
                ? List.of()
                : days.keySet().stream().filter(type -> days.get(type) != null).toList();
        if (named.isEmpty()) {
            return completedFuture(new ExpiryGuard(List.of()));
        }
        return service.tenant(tenant)
                .thenCompose(entry -> countNew(service, entry, named))
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT
                        ? completedFuture(named.stream()
                                .map(type -> new TypeCount(type, 0, USUAL_TYPES.contains(type)))
                                .toList())
                        : CompletableFuture.failedFuture(thrown))
                .thenApply(ExpiryGuard::new);
    }

    static boolean allowsUndated(Call call) {
        String undated = call.text("undated");
        JsonBody.require(undated == null || undated.equals("expire"), "undated can only be expire");
        return undated != null;
    }

    long undated() {
        return counts.stream().mapToLong(TypeCount::undated).sum();
    }

    List<String> absentTypes() {
        return counts.stream()
                .filter(count -> !count.isPresent())
                .map(TypeCount::type)
                .toList();
    }

    Response refusal() {
        String byType = counts.stream()
                .filter(count -> count.undated() > 0)
                .map(count -> String.format(Locale.ROOT, "%s: %,d", count.type(), count.undated()))
                .collect(Collectors.joining("; "));
        return new HttpError(
                        409,
                        "undated",
                        "this would remove identifiers that have no usable time (" + byType
                                + "), however new they are. Send them again with a time, or ask for their removal with undated=expire (--expire-undated)")
                .toResponse(json -> json.writeNumberField("undated", undated()));
    }

    private static CompletableFuture<List<TypeCount>> countNew(
            IdentityService service, TenantEntry tenant, List<String> named) {
        return service.describe(tenant).thenCompose(info -> {
            List<String> types = named.stream()
                    .filter(type -> !info.policy().expireAfterDays().containsKey(type))
                    .toList();
            return types.isEmpty() ? completedFuture(List.of()) : service.countTypes(tenant, types);
        });
    }
}
