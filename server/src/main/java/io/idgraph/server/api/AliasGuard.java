package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Refuses to add a type to {@code alias_types}, or to remove one, while the tenant has identifiers of it. One that a link
 * creates between this look and the change stays what it was created as, so the rules do not depend on the look.
 */
final class AliasGuard {
    private AliasGuard() {}

    static CompletableFuture<Void> check(IdentityService service, String tenant, PolicyChange change) {
        List<String> wanted = change.aliasTypes();
        if (wanted == null) {
            return completedFuture(null);
        }
        return service.tenant(tenant)
                .thenCompose(entry -> presentAmongChanged(service, entry, wanted))
                .exceptionallyCompose(thrown -> ServiceException.of(thrown).failure() == Failure.UNKNOWN_TENANT
                        ? completedFuture(List.of())
                        : CompletableFuture.failedFuture(thrown))
                .thenAccept(present -> {
                    if (!present.isEmpty()) {
                        throw new ServiceException(
                                Failure.CONFLICT,
                                "alias_types cannot gain or lose a type of which the tenant has identifiers: "
                                        + String.join(", ", present));
                    }
                });
    }

    private static CompletableFuture<List<String>> presentAmongChanged(
            IdentityService service, TenantEntry tenant, List<String> wanted) {
        return service.describe(tenant).thenCompose(info -> {
            List<String> old = info.policy().aliasTypes();
            List<String> changed = Stream.concat(old.stream(), wanted.stream())
                    .filter(type -> old.contains(type) != wanted.contains(type))
                    .toList();
            return changed.isEmpty() || info.counts().identifiers() == 0
                    ? completedFuture(List.of())
                    : service.typesPresent(tenant, changed);
        });
    }
}
