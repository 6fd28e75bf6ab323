package io.idgraph.control.leader;

import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits the requests that wait at the control leader, since with more their answers would come too late to be of use. */
final class WaitingRequests {
    /** Requests that are no tenant's own. */
    static final String SHARED = "";

    private static final int SHARED_MAX = 1_024;

    /** Tenants' requests may pass this only by one for each account, so that no flood shuts another out. */
    private static final int TENANTS_MAX = 1_024;

    private static final int PER_TENANT_ACCOUNT_MAX = 128;

    private final Map<String, Integer> byAccount = new HashMap<>();
    private int total;

    <T> CompletableFuture<T> unlessBusy(String account, Supplier<CompletableFuture<T>> request) {
        int own = byAccount.getOrDefault(account, 0);
        boolean isBusy = account.equals(SHARED)
                ? own >= SHARED_MAX
                : own >= PER_TENANT_ACCOUNT_MAX
                        || (own > 0 && total - byAccount.getOrDefault(SHARED, 0) >= TENANTS_MAX);
        if (isBusy) {
            throw new ServiceException(Failure.OVERLOADED, "the control group is busy; nothing was changed");
        }
        count(account, 1);
        return Futures.attempt(request).whenComplete((_, _) -> count(account, -1));
    }

    private void count(String account, int change) {
        total += change;
        byAccount.merge(account, change, (before, _) -> before + change == 0 ? null : before + change);
    }
}
