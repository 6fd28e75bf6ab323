package io.idgraph.cluster.route;

import io.idgraph.cluster.state.Address;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Follows a moving home with one call, however many wait for it. If each asked the successor by itself, they would take the
 * time that it needs to adopt the home. See journal/storms-of-calls.md.
 */
final class HomeSearches {
    private static final long PAUSE_MILLIS_MIN = 5;
    private static final long PAUSE_MILLIS_MAX = 80;

    /** After this long a search begins again where the directory points, since a loss may have called the move off. */
    private static final long PATIENCE_MILLIS = 2_000;

    private final Loop loop;
    private final GroupCalls groups;
    private final Consumer<Address> onFound;
    private final Map<Integer, Search> byTenant = new HashMap<>();

    HomeSearches(Loop loop, GroupCalls groups, Consumer<Address> onFound) {
        this.loop = loop;
        this.groups = groups;
        this.onFound = onFound;
    }

    /** Completes when the search that is under way has ended. Null if there is none. */
    @Nullable
    CompletableFuture<Address> joinIfAny(int tenant, long deadline) {
        Search search = byTenant.isEmpty() ? null : byTenant.get(tenant);
        return search == null ? null : search.join(deadline);
    }

    /** Gives the shard that has the home, or that says why there is none. */
    CompletableFuture<Address> find(Address named, Supplier<Address> listed, long deadline) {
        CompletableFuture<Address> joined = joinIfAny(named.tenant(), deadline);
        if (joined == null) {
            var search = new Search(listed);
            byTenant.put(named.tenant(), search);
            joined = search.join(deadline);
            search.ask(named, false);
        }
        return joined;
    }

    private final class Search {
        private final Supplier<Address> listed;
        private final Map<Long, CompletableFuture<Address>> waiting = new LinkedHashMap<>();
        private long joined;
        private long giveUpAt = loop.millis() + PATIENCE_MILLIS;
        private long pauseMillis = PAUSE_MILLIS_MIN;

        Search(Supplier<Address> listed) {
            this.listed = listed;
        }

        CompletableFuture<Address> join(long deadline) {
            var found = new CompletableFuture<Address>();
            long place = joined++;
            waiting.put(place, found);
            Loop.Timer timeUp = loop.schedule(deadline - loop.millis(), () -> {
                waiting.remove(place);
                found.completeExceptionally(HomeRouter.moving());
            });
            Futures.whenDone(found, (_, _) -> timeUp.cancel());
            return found;
        }

        /** Any replica may answer, so reads with a least position go on even if the successor then loses its leader. */
        void ask(Address at, boolean isListed) {
            var reply = groups.toAnyReplica(
                    at.shard(), Method.DESCRIBE_TENANT, at.request().zigzag(0), giveUpAt);
            Futures.whenDone(reply, (_, error) -> {
                if (error == null) {
                    onFound.accept(at);
                    end(at);
                } else if (waiting.isEmpty() || !isPassing(error, isListed)) {
                    end(at);
                } else {
                    boolean hasMoved = error.failure() == Failure.HOME_MOVED;
                    askLater(hasMoved ? HomeRouter.successor(at, error) : at, isListed && !hasMoved);
                }
            });
        }

        private static boolean isPassing(ServiceException error, boolean isListed) {
            return error.failure() == Failure.HOME_MOVED
                    || error.failure() == Failure.UNAVAILABLE
                    || (error.failure() == Failure.UNKNOWN_TENANT && !isListed);
        }

        private void askLater(Address at, boolean isListed) {
            pauseMillis = Math.min(PAUSE_MILLIS_MAX, pauseMillis + PAUSE_MILLIS_MIN);
            loop.schedule(pauseMillis, () -> {
                if (loop.millis() + PAUSE_MILLIS_MAX < giveUpAt) {
                    ask(at, isListed);
                } else {
                    giveUpAt = loop.millis() + PATIENCE_MILLIS;
                    ask(listed.get(), true);
                }
            });
        }

        private void end(Address at) {
            byTenant.remove(at.tenant());
            List.copyOf(waiting.values()).forEach(found -> found.complete(at));
        }
    }
}
