package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.LocalOutcome;
import io.idgraph.cluster.api.LocalReader;
import io.idgraph.rpc.Futures;
import io.idgraph.server.api.LookupCalls.Found;
import io.idgraph.server.api.LookupWorkbench.Known;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import io.idgraph.server.http.SingleLookups;
import io.idgraph.server.http.WaitingLookup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A single lookup that could not be answered at once. A default one passes a barrier. Then it tries the tables, and failing that
 * asks the loop.
 *
 * <p>Only the first in line reads the tables for its answer, and raises the connection's floor. So answers never go back,
 * in whatever order the waits end. The target is read again at each step, since the key or the tenant may have ended meanwhile.
 */
final class LookupWaiter implements SingleLookups.Waiter {
    private static final long NEVER = -1;

    private final ConnectionLookups lookups;
    private final WaitingLookup lookup;
    private SharedBarriers.@Nullable Wait barrier;

    /** As it was known when the lookup joined the barrier, or last tried the tables. */
    private @Nullable Known tenant;

    private @Nullable CompletableFuture<Found> fromLoop;

    /** The floor at which the tables last had the answer, or at which the loop was asked from further back in the line. */
    private long triedAtFloor = NEVER;

    LookupWaiter(ConnectionLookups lookups, WaitingLookup lookup) {
        this.lookups = lookups;
        this.lookup = lookup;
    }

    @Override
    public @Nullable Response answer() {
        if (isWaiting() || !readAgain()) {
            return null;
        }
        if (fromLoop == null || isOvertaken(fromLoop)) {
            Known known = lookups.fillBatch();
            LocalReader reader = known == null ? null : readerFor(known);
            Response response = known == null || reader == null ? null : lookups.answerFrom(known, reader, atLeast());
            if (response != null || isWaitingForBarrier()) {
                return response;
            }
            if (!askLoop(NEVER)) {
                lookup.decline();
            }
        }
        return fromLoop == null || !fromLoop.isDone() ? null : responseOf(fromLoop);
    }

    @Override
    public void prepare() {
        if (isWaiting() || (fromLoop == null ? isStillInTables() : !isOvertaken(fromLoop)) || !readAgain()) {
            return;
        }
        Known known = lookups.fillBatch();
        LocalReader reader = known == null ? null : readerFor(known);
        long floor = known == null ? 0 : lookups.floors.floorOf(known.entry());
        if (known != null
                && reader != null
                && known.mayLookUp(1)
                && reader.lookUp(lookups.bench.batch, Math.max(atLeast(), floor)) == LocalOutcome.ANSWERED) {
            fromLoop = null;
            tenant = known;
            triedAtFloor = floor;
        } else if (!isWaitingForBarrier()) {
            var _ = askLoop(floor);
        }
    }

    private boolean isWaiting() {
        return isWaitingForBarrier() || (fromLoop != null && !fromLoop.isDone());
    }

    private boolean isWaitingForBarrier() {
        return barrier != null && !barrier.isOver();
    }

    private boolean isStillInTables() {
        return tenant != null && tenant.mayLookUp(1) && lookups.floors.floorOf(tenant.entry()) == triedAtFloor;
    }

    /** Whether an answer that has gone out since the loop was asked is of a later position. */
    private boolean isOvertaken(CompletableFuture<Found> asked) {
        if (triedAtFloor == NEVER || asked.state() != Future.State.SUCCESS) {
            return false;
        }
        long floor = lookups.floors.floorOf(asked.resultNow().tenant());
        return floor > triedAtFloor && floor > asked.resultNow().resolution().asOf();
    }

    private boolean readAgain() {
        boolean isAllowed = lookups.read(lookup.target(), 0, lookup.target().length);
        if (!isAllowed) {
            lookup.decline();
        }
        return isAllowed;
    }

    /** Null if the tables may not answer, or not yet. */
    private @Nullable LocalReader readerFor(Known known) {
        LookupTarget target = lookups.bench.target;
        if (target.atLeast != IdentityService.LATEST) {
            return known.reader();
        }
        if (barrier == null) {
            tenant = known;
            barrier = lookups.barriers.join(
                    known.reader(), lookups.bench.batch, lookup.readNanos(), target.timeoutMillis, lookup::wake);
            return null;
        }
        return tenant != null && tenant.readsLike(known.entry(), known.spellingCode()) ? barrier.proven() : null;
    }

    private long atLeast() {
        return Math.max(0, lookups.bench.target.atLeast);
    }

    /** False if too many are doing so. */
    private boolean askLoop(long floor) {
        fromLoop = null;
        triedAtFloor = NEVER;
        if (!lookup.mayAwait()) {
            return false;
        }
        String name = lookups.account();
        var call = new Call(lookup.request(), List.of(name), lookups.caller, name);
        fromLoop = Futures.attempt(() -> lookups.calls.findOne(call));
        triedAtFloor = floor;
        lookup.await(fromLoop);
        return true;
    }

    private @Nullable Response responseOf(CompletableFuture<Found> ended) {
        if (ended.state() == Future.State.SUCCESS) {
            return ended.resultNow().answer(lookups.floors);
        }
        HttpError error = Api.errorOf(ended.exceptionNow());
        // The usual path tries such a read again, and paces its refusal.
        if (error.status() == 429) {
            lookup.decline();
            return null;
        }
        return error.toResponse();
    }
}
