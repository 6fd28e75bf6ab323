package io.idgraph.cluster.home;

import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.home.Predecessors.State;
import io.idgraph.cluster.recovery.Remains;
import io.idgraph.cluster.recovery.Standings;
import io.idgraph.cluster.recovery.Takeover;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.Standing;
import io.idgraph.control.api.Successions;
import io.idgraph.control.api.Successions.Succession;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides this node's {@link Successions}. The predecessor keeps the name if it has been written to since it came back, or
 * if the restore has taken slices from the successor. Otherwise it is set aside in its own log before the name passes on,
 * so that it acknowledges nothing more. Any number of nodes may do this at once.
 */
public final class NameContests {
    private static final long PERIOD_MILLIS = 200;

    /** For a successor that needs a shard which is not listed, and so may never return. */
    private static final long PATIENCE_MILLIS = 20_000;

    private static final long REST_WHEN_RELEASED_MILLIS = 2_000;

    private final LeaderContext context;
    private final Shards shards;
    private final Successions successions;

    /** By successor. */
    private final Map<Integer, Contest> contests = new TreeMap<>();

    public NameContests(LeaderContext context, Shards shards) {
        this.context = context;
        this.shards = shards;
        successions = context.directory().successions();
    }

    public void start() {
        context.loop().every(PERIOD_MILLIS, this::look);
    }

    public List<Problem> problems() {
        return contests.values().stream()
                .flatMap(contest -> Optional.ofNullable(contest.problem).stream())
                .toList();
    }

    private void look() {
        List<Succession> undecided = successions.undecided();
        Set<Integer> successors = undecided.stream()
                .map(succession -> succession.successor().id())
                .collect(Collectors.toSet());
        contests.keySet().retainAll(successors);
        for (Succession succession : undecided) {
            contests.computeIfAbsent(succession.successor().id(), _ -> new Contest())
                    .tryIfDue(succession);
        }
    }

    private boolean isListed(int shard) {
        return !context.directory().nodesOf(shard).isEmpty();
    }

    private CompletableFuture<ByteReader> ask(int shard, Method method, TenantEntry tenant) {
        return context.groups().toLeader(shard, method, new Address(shard, tenant.id()).request(), context.deadline());
    }

    private static <T> CompletableFuture<List<T>> answers(List<CompletableFuture<T>> calls) {
        return Futures.all(calls)
                .thenApply(_ -> calls.stream().map(CompletableFuture::join).toList());
    }

    private final class Contest {
        private long nextTryMillis = Long.MIN_VALUE;
        private long patientSince = context.loop().millis();
        private @Nullable Problem problem;

        void tryIfDue(Succession succession) {
            if (context.loop().millis() < nextTryMillis) {
                return;
            }
            nextTryMillis = Long.MAX_VALUE;
            var attempt = new Attempt(succession);
            Futures.whenDone(Futures.attempt(attempt::run), (_, _) -> ended(succession, attempt));
        }

        /** A listed shard is waited for without end, since an operator can bring it back or accept its loss. */
        private void ended(Succession succession, Attempt attempt) {
            long now = context.loop().millis();
            int silent = attempt.search.awaited().orElse(EpochHeader.NO_SHARD);
            boolean awaitsShard = silent != EpochHeader.NO_SHARD && isListed(silent);
            if (awaitsShard) {
                patientSince = now;
            } else if (now - patientSince >= PATIENCE_MILLIS) {
                successions.release(succession);
            }
            boolean isHeld = successions.holds(succession.predecessor().id());
            nextTryMillis = isHeld ? now : now + REST_WHEN_RELEASED_MILLIS;
            problem = isHeld && awaitsShard
                    ? new Problem(
                            "tenant_waiting",
                            "tenant %s was recovered after the directory's last kept change, and serves nothing until shard %d answers. Start that shard's nodes"
                                    .formatted(succession.predecessor().name(), silent))
                    : null;
        }
    }

    private final class Attempt {
        private final Succession succession;
        private final TenantEntry predecessor;
        private final TenantEntry successor;
        private Standings search;

        Attempt(Succession succession) {
            this.succession = succession;
            predecessor = succession.predecessor();
            successor = succession.successor();
            search = new Standings(context, predecessor, EpochHeader.NO_SHARD);
        }

        /** A successor that is listed as a stand-in may be unfinished. */
        CompletableFuture<Void> run() {
            TenantEntry standIn = context.directory().standInFor(predecessor);
            if (standIn == null || standIn.id() != successor.id()) {
                return compare();
            }
            return Takeover.ask(context.groups(), standIn, predecessor, context.deadline())
                    .thenCompose(takeover -> takeover.isStandInFinished() ? compare() : leaveOpen());
        }

        private CompletableFuture<Void> leaveOpen() {
            successions.release(succession);
            return CompletableFuture.completedFuture(null);
        }

        private CompletableFuture<Void> compare() {
            return search.gather()
                    .thenApply(this::homesInOffice)
                    .thenCompose(homes -> answers(homes.stream()
                                    .map(home -> ask(home.shard(), Method.ASK_PREDECESSOR, predecessor)
                                            .thenApply(reply -> reply.constant(State.values())))
                                    .toList())
                            .thenCompose(states -> states.contains(State.GONE_ON)
                                    ? giveUp()
                                    : findSuccessor().thenCompose(heir -> decide(homes, states, heir))));
        }

        private List<Standing> homesInOffice(Collection<Standing> found) {
            List<Standing> homes = found.stream().filter(Standing::isInOffice).toList();
            if (homes.isEmpty() && found.stream().anyMatch(Standing::isLeaving)) {
                throw new ServiceException(Failure.UNAVAILABLE, "the tenant is moving to another shard");
            }
            return homes;
        }

        /** A home that is on this node is found even if the shard that it came from has gone back. */
        private CompletableFuture<Optional<Standing>> findSuccessor() {
            int start = shards.all().stream()
                    .filter(shard -> Optional.ofNullable(shard.tenant(successor.id()))
                            .filter(here -> here.ownership().active() != null)
                            .isPresent())
                    .map(Shard::id)
                    .findFirst()
                    .orElse(successor.home());
            var entry = new TenantEntry(successor.id(), successor.name(), successor.seed(), start, start, List.of());
            search = new Standings(context, entry, EpochHeader.NO_SHARD);
            return search.gather()
                    .thenApply(found ->
                            found.stream().filter(Standing::hasHome).max(Comparator.comparing(Standing::isInOffice)));
        }

        private CompletableFuture<Void> decide(List<Standing> homes, List<State> states, Optional<Standing> found) {
            if (found.isEmpty()) {
                return leaveOpen(); // Another node may know better where it is.
            }
            Standing heir = found.get();
            if (anyIsPast(homes, heir)) {
                return giveUp();
            }
            return states.contains(State.RESTORED)
                    ? hasLostSlices(heir).thenCompose(hasLost -> hasLost ? giveUp() : passOn(homes, heir))
                    : passOn(homes, heir);
        }

        /** Fails if that cannot be told yet. */
        private CompletableFuture<Boolean> hasLostSlices(Standing heir) {
            return ask(heir.shard(), Method.ASK_COPYABLE, successor).thenApply(reply -> {
                Remains remains = Remains.read(reply);
                boolean hasSliceBehind = remains.slices().containsAll(heir.slices())
                        && !remains.current().containsAll(remains.slices());
                if (!remains.isCopyable() && !hasSliceBehind) {
                    throw new ServiceException(Failure.UNAVAILABLE, "the later tenant lacks some of its shards");
                }
                return !remains.isCopyable();
            });
        }

        /** Only what the homes say once they have stopped is final. */
        private CompletableFuture<Void> passOn(List<Standing> homes, Standing heir) {
            return answers(homes.stream()
                            .map(home -> ask(home.shard(), Method.STOP_PREDECESSOR, predecessor)
                                    .thenApply(Standing::read))
                            .toList())
                    .thenCompose(stopped -> anyIsPast(stopped, heir)
                            ? giveUp()
                            : successions.recall(
                                    succession,
                                    heir.shard(),
                                    heir.formerHomes().size(),
                                    heir.slices(),
                                    context.deadline()));
        }

        /** A successor begins past all of its predecessor's positions, and only a leap gets ahead of that. */
        private static boolean anyIsPast(List<Standing> homes, Standing heir) {
            return homes.stream().anyMatch(home -> home.position() > heir.position());
        }

        private CompletableFuture<Void> giveUp() {
            return successions.giveUp(succession, context.deadline());
        }
    }
}
