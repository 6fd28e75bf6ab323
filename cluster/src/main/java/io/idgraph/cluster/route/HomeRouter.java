package io.idgraph.cluster.route;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.deletion.HomeEnds;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.UnknownOutcome;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gets calls to a tenant's home: where the directory has it, or where a former home has pointed since. */
public final class HomeRouter {
    /** Clients are promised an answer within 8 seconds. */
    public static final long CALL_MILLIS_MAX = 6_500;

    private static final long PAUSE_MILLIS = 10;
    private static final long OVERLOAD_PAUSE_MILLIS = 100;
    private static final long REFRESH_MILLIS = 2_000;
    private static final long DELETION_WAIT_MILLIS = 4_000;

    private final Loop loop;
    private final GroupCalls groups;
    private final Directory directory;
    private final HomeSearches searches;
    private final Map<Integer, Forwarding> forwardings = new HashMap<>();

    public HomeRouter(Loop loop, GroupCalls groups, Directory directory) {
        this.loop = loop;
        this.groups = groups;
        this.directory = directory;
        searches = new HomeSearches(loop, groups, this::remember);
    }

    /** A shard that has been the home. The entry may be of any age. */
    public Address lastKnown(TenantEntry tenant) {
        int listed = Objects.requireNonNullElse(directory.cachedTenant(tenant.id()), tenant)
                .home();
        Forwarding known = forwardings.get(tenant.id());
        if (known != null && known.listed() != listed) {
            forwardings.remove(tenant.id());
            known = null;
        }
        return new Address(known == null ? listed : known.home(), tenant.id());
    }

    @Nullable
    public String likelyLeader(TenantEntry tenant) {
        return groups.likelyLeader(lastKnown(tenant).shard());
    }

    public CompletableFuture<ByteReader> toLeader(TenantEntry tenant, Method method, Body body, long deadline) {
        return call(tenant, method, body, IdentityService.LATEST, deadline);
    }

    /** For a request that is made for each shard, and of which a copy may have been sent before. */
    public CompletableFuture<ByteReader> toLeader(
            TenantEntry tenant, Method method, IntFunction<ByteWriter> requestTo, UnknownOutcome doubt, long deadline) {
        return new Call(tenant, method, (to, _) -> requestTo.apply(to.shard()), doubt, Target.LEADER, deadline).start();
    }

    /** With a least position any replica may answer; without one, only the leader. */
    public CompletableFuture<ByteReader> call(
            TenantEntry tenant, Method method, Body body, long atLeast, long deadline) {
        return call(tenant, method, body, atLeast, false, deadline);
    }

    /** A short read goes to a second replica as soon as the first is late. */
    public CompletableFuture<ByteReader> call(
            TenantEntry tenant, Method method, Body body, long atLeast, boolean isShort, long deadline) {
        return call(tenant, method, body, atLeast, isShort ? Target.QUICK_REPLICA : Target.ANY_REPLICA, deadline);
    }

    /** The same for a short read of a position that the followers may well lack. */
    public CompletableFuture<ByteReader> toLeaderFirst(
            TenantEntry tenant, Method method, Body body, long atLeast, long deadline) {
        return call(tenant, method, body, atLeast, Target.LEADER_FIRST, deadline);
    }

    private CompletableFuture<ByteReader> call(
            TenantEntry tenant, Method method, Body body, long atLeast, Target ifAnyWillDo, long deadline) {
        Request request = (to, forwarded) -> to.request().add(out -> body.writeTo(out, forwarded));
        Target target = atLeast == IdentityService.LATEST ? Target.LEADER : ifAnyWillDo;
        return new Call(tenant, method, request, new UnknownOutcome(), target, deadline).start();
    }

    /** For a read that may meet the tenant's end at a slice. */
    public <T> CompletableFuture<T> tellingEnded(TenantEntry tenant, CompletableFuture<T> read, long deadline) {
        return read.state() == Future.State.SUCCESS
                ? read
                : read.exceptionallyCompose(
                        thrown -> ServiceException.of(thrown).failure() == Failure.SET_ASIDE
                                ? setAsideUnlessEnded(tenant.id(), ServiceException.of(thrown), deadline)
                                : read);
    }

    /** To a shard the two are alike, but a tenant that has ended needs no operator, and its name may have a sound one. */
    private <T> CompletableFuture<T> setAsideUnlessEnded(int tenant, ServiceException setAside, long deadline) {
        if (HomeEnds.isCauseOf(setAside)) {
            return failOnceUnlisted(tenant, Math.min(deadline, loop.millis() + DELETION_WAIT_MILLIS));
        }
        return directory
                .refresh(Math.min(deadline, loop.millis() + REFRESH_MILLIS))
                .thenCompose(_ -> directory.cachedTenant(tenant) != null
                        ? CompletableFuture.failedFuture(setAside)
                        : ServiceException.failed(Failure.UNAVAILABLE, "the tenant has just been deleted or replaced"));
    }

    /** So that the next try finds the deletion done. */
    private <T> CompletableFuture<T> failOnceUnlisted(int tenant, long deadline) {
        return directory.cachedTenant(tenant) != null && loop.millis() + PAUSE_MILLIS < deadline
                ? Futures.sleep(loop, PAUSE_MILLIS).thenCompose(_ -> failOnceUnlisted(tenant, deadline))
                : ServiceException.failed(Failure.UNAVAILABLE, "the tenant is being deleted");
    }

    static ServiceException moving() {
        return new ServiceException(Failure.UNAVAILABLE, "the tenant is moving to another shard");
    }

    static Address successor(Address former, ServiceException moved) {
        return new Address(Integer.parseInt(moved.getMessage()), former.tenant());
    }

    private void remember(Address home) {
        TenantEntry entry = directory.cachedTenant(home.tenant());
        if (entry != null) {
            forwardings.put(home.tenant(), new Forwarding(entry.home(), home.shard()));
        }
    }

    private enum Target {
        LEADER,
        LEADER_FIRST,
        QUICK_REPLICA,
        ANY_REPLICA
    }

    /** Writes what follows the address. {@code forwarded} says that a former home named this shard. */
    public interface Body {
        void writeTo(ByteWriter out, boolean forwarded);
    }

    private interface Request {
        ByteWriter to(Address home, boolean forwarded);
    }

    /** Holds only while the directory still names the {@code listed} shard. */
    private record Forwarding(int listed, int home) {}

    private final class Call {
        private final TenantEntry tenant;
        private final Method method;
        private final Request requests;
        private final UnknownOutcome doubt;
        private final Target target;
        private final long deadline;

        Call(TenantEntry tenant, Method method, Request requests, UnknownOutcome doubt, Target target, long deadline) {
            this.tenant = tenant;
            this.method = method;
            this.requests = requests;
            this.doubt = doubt;
            this.target = target;
            this.deadline = deadline;
        }

        CompletableFuture<ByteReader> start() {
            CompletableFuture<Address> search = searches.joinIfAny(tenant.id(), deadline);
            return search == null
                    ? attempt(lastKnown(tenant), 0)
                    : search.thenCompose(_ -> attempt(lastKnown(tenant), 0));
        }

        private CompletableFuture<ByteReader> attempt(Address to, int hops) {
            ByteWriter request = requests.to(to, hops > 0);
            var reply = switch (target) {
                case LEADER -> groups.toLeader(to.shard(), method, request, doubt, deadline);
                case LEADER_FIRST -> groups.toLeaderFirst(to.shard(), method, request, deadline);
                case QUICK_REPLICA -> groups.toAnyReplica(to.shard(), method, request, true, deadline);
                case ANY_REPLICA -> groups.toAnyReplica(to.shard(), method, request, deadline);
            };
            return reply.exceptionallyCompose(thrown -> follow(to, hops, ServiceException.of(thrown)));
        }

        /** The home may have moved back unseen. Only while it is moving is the directory likely to be behind. */
        private void forgetUnlessMoving() {
            TenantEntry entry = directory.cachedTenant(tenant.id());
            if (entry == null || entry.home() == entry.wantedHome()) {
                forwardings.remove(tenant.id());
            }
        }

        private CompletableFuture<ByteReader> follow(Address from, int hops, ServiceException error) {
            if (error.failure() == Failure.SET_ASIDE) {
                boolean wouldAwaitItself = method == Method.END_HOME && HomeEnds.isCauseOf(error);
                return wouldAwaitItself
                        ? CompletableFuture.failedFuture(error)
                        : setAsideUnlessEnded(from.tenant(), error, deadline);
            }
            boolean moved = error.failure() == Failure.HOME_MOVED;
            boolean stillOnItsWay = hops > 0 && error.failure() == Failure.UNKNOWN_TENANT;
            // An earlier hop may have saved the events without saying so, and "overloaded" would deny that.
            boolean inDoubt = hops > 0 && error.failure().isRefusal();
            if (!moved && !stillOnItsWay && !inDoubt) {
                if (error.failure() == Failure.UNAVAILABLE) {
                    forgetUnlessMoving();
                }
                return CompletableFuture.failedFuture(error);
            }
            long pauseMillis = inDoubt ? OVERLOAD_PAUSE_MILLIS : PAUSE_MILLIS;
            if (loop.millis() + pauseMillis >= deadline) {
                return CompletableFuture.failedFuture(moving());
            }
            if (inDoubt) {
                return Futures.sleep(loop, pauseMillis).thenCompose(_ -> attempt(from, hops + 1));
            }
            Address named = moved ? successor(from, error) : from;
            return (hops == 0 ? CompletableFuture.completedFuture(null) : Futures.sleep(loop, pauseMillis))
                    .thenCompose(_ -> searches.find(named, () -> lastKnown(tenant), deadline))
                    .thenCompose(found -> attempt(found, hops + 1));
        }
    }
}
