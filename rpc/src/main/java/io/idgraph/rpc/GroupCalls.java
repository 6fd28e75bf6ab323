package io.idgraph.rpc;

import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Calls a Raft group: finds a replica that will answer, and waits out elections until a deadline. */
public final class GroupCalls {
    private static final long PAUSE_MILLIS_MAX = 80;
    private static final long ATTEMPT_MILLIS_MAX = 3_250;

    /** Enough to ask each replica, and then the leader that the last one names. */
    private static final int ATTEMPTS_UNGATED = 4;

    private final Loop loop;
    private final Calls calls;
    private final Detours detours;
    private final HedgeDelay hedgeDelay = new HedgeDelay();

    /** The loop's own generator is a secure one, and too slow to ask for every call. */
    private final SplittableRandom firstTurns;

    private final Replicas replicas;
    private final IntFunction<List<String>> nodesOfGroup;
    private final Map<Integer, String> leaders = new HashMap<>();
    private final Map<Integer, String> quickReplicas = new HashMap<>();
    private final Map<Integer, RetryGate> leaderGates = new HashMap<>();
    private final Map<Integer, RetryGate> replicaGates = new HashMap<>();
    private final Map<Integer, LateCalls> lateCalls = new HashMap<>();
    private BooleanSupplier hopeless = () -> false;

    public GroupCalls(Loop loop, Calls calls, Replicas replicas, IntFunction<List<String>> nodesOfGroup) {
        this.loop = loop;
        this.firstTurns = new SplittableRandom(loop.random().nextLong());
        this.calls = calls;
        this.detours = new Detours(loop, calls);
        this.replicas = replicas;
        this.nodesOfGroup = nodesOfGroup;
        calls.serve(Method.NAME_LEADER, (_, request) -> {
            String leader = localBelief(request.smallVarint());
            return CompletableFuture.completedFuture(new ByteWriter().string(Objects.requireNonNullElse(leader, "")));
        });
    }

    /** For handlers: this node's replica if it leads. Otherwise throws the failure that sends the caller onward. */
    public static Group requireLeader(@Nullable Group group) {
        if (group == null || !group.isLeader()) {
            String leader = group == null ? null : group.leader();
            throw new ServiceException(Failure.TRY_OTHER_NODE, Objects.requireNonNullElse(leader, ""));
        }
        return group;
    }

    /** While the condition holds, a call ends at its first failure instead of trying on until its deadline. */
    public void giveUpWhile(BooleanSupplier condition) {
        hopeless = condition;
    }

    /** Stops waiting for every answer, this node's own too. */
    public void abandonAll() {
        calls.abandonAll();
    }

    /** The deadline is in {@link Loop#millis}. */
    public CompletableFuture<ByteReader> toLeader(int group, Method method, ByteWriter request, long deadline) {
        return toLeader(group, method, request, new UnknownOutcome(), deadline);
    }

    /** The same for a caller who has sent the request before, or may send it again. */
    public CompletableFuture<ByteReader> toLeader(
            int group, Method method, ByteWriter request, UnknownOutcome doubt, long deadline) {
        var call = new LeaderCall(group, method, request, doubt, deadline);
        call.attempt();
        return call.result;
    }

    /** For a caller that tries again by itself. */
    public CompletableFuture<Void> pause() {
        return Futures.sleep(loop, PAUSE_MILLIS_MAX);
    }

    /** Calls one node until it answers. If only the direct link is broken, one of the group's nodes passes the call on. */
    public CompletableFuture<ByteReader> toNode(
            String node, int group, Method method, ByteWriter request, long deadline) {
        Loop.Timer late = loop.schedule(LateCalls.LATE_MILLIS, () -> lookForDetour(group, node));
        return detours.call(node, method, request, Math.min(ATTEMPT_MILLIS_MAX, deadline - loop.millis()))
                .whenComplete((_, _) -> late.cancel())
                .exceptionallyCompose(thrown -> {
                    if (ServiceException.of(thrown).failure() != Failure.UNAVAILABLE
                            || loop.millis() + PAUSE_MILLIS_MAX >= deadline) {
                        return CompletableFuture.failedFuture(thrown);
                    }
                    lookForDetour(group, node);
                    return Futures.sleep(loop, PAUSE_MILLIS_MAX)
                            .thenCompose(_ -> toNode(node, group, method, request, deadline));
                });
    }

    /** For reads only: the first answer from any replica. A silent replica costs a short wait, not a timeout. */
    public CompletableFuture<ByteReader> toAnyReplica(int group, Method method, ByteWriter request, long deadline) {
        return toAnyReplica(group, method, request, false, deadline);
    }

    /** A short read is one that takes little more than the round trip, so that a late answer is soon known. */
    public CompletableFuture<ByteReader> toAnyReplica(
            int group, Method method, ByteWriter request, boolean isShort, long deadline) {
        var call = new ReplicaCall(group, method, request, isShort, deadline);
        call.attempt(replicas.group(group) != null ? calls.localNode() : nearestReplica(group));
        return call.result;
    }

    private @Nullable String nearestReplica(int group) {
        for (String node : nodesOfGroup.apply(group)) {
            if (LoopIds.shareNode(node, calls.localNode()) && !node.equals(calls.localNode())) {
                return node;
            }
        }
        return quickReplicas.get(group);
    }

    /** A short read that any replica may answer, but that the leader is likeliest to. */
    public CompletableFuture<ByteReader> toLeaderFirst(int group, Method method, ByteWriter request, long deadline) {
        var call = new ReplicaCall(group, method, request, true, deadline);
        call.attempt(likelyLeader(group));
        return call.result;
    }

    public @Nullable String likelyLeader(int group) {
        String believed = localBelief(group);
        return believed != null ? believed : leaders.get(group);
    }

    /** A loop on the machine of either end is behind the same broken link. */
    private void lookForDetour(int group, String target) {
        nodesOfGroup.apply(group).stream()
                .filter(node -> !LoopIds.shareNode(node, target) && !LoopIds.shareNode(node, calls.localNode()))
                .findFirst()
                .ifPresent(relay -> detours.suspect(target, relay));
    }

    private @Nullable String localBelief(int group) {
        Group local = replicas.group(group);
        return local == null ? null : local.leader();
    }

    private RetryGate gateOf(Map<Integer, RetryGate> gates, int group) {
        return gates.computeIfAbsent(group, _ -> new RetryGate(loop, () -> hopeless.getAsBoolean()));
    }

    private LateCalls lateCallsOf(int group) {
        return lateCalls.computeIfAbsent(group, _ -> new LateCalls(loop, silent -> askWhoLeads(group, silent)));
    }

    private CompletableFuture<String> askWhoLeads(int group, String silent) {
        lookForDetour(group, silent);
        List<String> others = nodesOfGroup.apply(group).stream()
                .filter(node -> !node.equals(silent))
                .toList();
        String asked = others.isEmpty() ? calls.localNode() : others.get(firstTurns.nextInt(others.size()));
        return calls.call(asked, Method.NAME_LEADER, new ByteWriter().varint(group), 3 * LateCalls.LATE_MILLIS)
                .thenApply(ByteReader::string);
    }

    /** The state that both kinds of call share. */
    private abstract class GroupCall {
        final CompletableFuture<ByteReader> result = new CompletableFuture<>();
        final int group;
        final Method method;
        final ByteWriter request;
        final long deadline;
        int attempts;
        private int turn = firstTurns.nextInt(Short.MAX_VALUE);
        private final RetryGate gate;
        private final UnknownOutcome doubt;
        private boolean hasWaitedAtGate;

        GroupCall(RetryGate gate, int group, Method method, ByteWriter request, UnknownOutcome doubt, long deadline) {
            this.doubt = doubt;
            this.gate = gate;
            this.group = group;
            this.method = method;
            this.request = request;
            this.deadline = deadline;
        }

        /**
         * Each replica in turn, passing over the given one. This node stands in while none is known. The turn goes round
         * the whole list: among only the others, two replicas that refuse could pass the call back and forth.
         */
        String nextNode(@Nullable String except) {
            List<String> nodes = nodesOfGroup.apply(group);
            for (int left = nodes.size(); left > 0; left--) {
                String node = nodes.get(turn++ % nodes.size());
                if (!node.equals(except)) {
                    return node;
                }
            }
            return calls.localNode();
        }

        /** The timer can be cancelled until the attempt has reached the gate. */
        Loop.Timer attemptAfter(long delayMillis, RetryGate.Retry attempt) {
            return loop.schedule(delayMillis, () -> {
                if (attempts < ATTEMPTS_UNGATED) {
                    attempt.run();
                } else if (gate.pass(() -> !result.isDone() && attempt.run()) && !hasWaitedAtGate) {
                    hasWaitedAtGate = true;
                    Loop.Timer timeUp = loop.schedule(Math.max(0, millisLeft()), this::giveUp);
                    Futures.whenDone(result, (_, _) -> timeUp.cancel());
                }
            });
        }

        /** Returns false if the call had ended. */
        boolean answer(ByteReader body) {
            gate.answered(attempts > ATTEMPTS_UNGATED);
            return result.complete(body);
        }

        void giveUp() {
            result.completeExceptionally(
                    new ServiceException(Failure.UNAVAILABLE, "shard " + group + " did not answer in time"));
        }

        long millisLeft() {
            return deadline - loop.millis();
        }

        long pauseMillis() {
            return Math.min(PAUSE_MILLIS_MAX, Math.max(0, attempts - 2) * 5L);
        }

        /** Ends the call if this failure is final or time is up. */
        boolean endsWith(ServiceException error) {
            boolean passing = doubt.mustTryAgainAfter(error.failure());
            if (passing && (millisLeft() <= pauseMillis() || hopeless.getAsBoolean())) {
                giveUp();
            } else if (!passing) {
                result.completeExceptionally(error);
            }
            return result.isDone();
        }
    }

    private final class LeaderCall extends GroupCall {
        LeaderCall(int group, Method method, ByteWriter request, UnknownOutcome doubt, long deadline) {
            super(gateOf(leaderGates, group), group, method, request, doubt, deadline);
        }

        void attempt() {
            // Its sender may have gone on to other things, which this must not undo.
            if (millisLeft() < 0) {
                giveUp();
                return;
            }
            String node = likelyLeader(group);
            String target = node != null ? node : nextNode(null);
            attempts++;
            CompletableFuture<ByteReader> reply = detours.call(target, method, request, millisLeft());
            Loop.Timer late = loop.schedule(LateCalls.LATE_MILLIS, () -> watch(target, reply));
            Futures.whenDone(reply, (body, thrown) -> {
                late.cancel();
                if (thrown == null) {
                    leaders.put(group, target);
                    lateCallsOf(group).answeredBy(target);
                    answer(body);
                } else {
                    retry(target, ServiceException.of(thrown));
                }
            });
        }

        private void retry(String target, ServiceException error) {
            if (endsWith(error)) {
                return;
            }
            leaders.remove(group, target);
            if (error.failure() == Failure.UNAVAILABLE) {
                lookForDetour(group, target);
            }
            if (error.failure() == Failure.TRY_OTHER_NODE && !error.getMessage().isEmpty()) {
                leaders.put(group, error.getMessage());
            }
            attemptAfter(pauseMillis(), () -> {
                attempt();
                return true;
            });
        }

        private void watch(String target, CompletableFuture<ByteReader> reply) {
            lateCallsOf(group).add(target, reply, leader -> {
                leaders.put(group, leader);
                reply.completeExceptionally(new ServiceException(Failure.UNAVAILABLE, "the shard's leader changed"));
            });
        }
    }

    private final class ReplicaCall extends GroupCall {
        private final boolean isShort;
        private final Set<String> waitingFor = new HashSet<>();
        private Loop.Timer nextAttempt = () -> {};

        ReplicaCall(int group, Method method, ByteWriter request, boolean isShort, long deadline) {
            super(gateOf(replicaGates, group), group, method, request, new UnknownOutcome(), deadline);
            this.isShort = isShort;
            Futures.whenDone(result, (_, _) -> nextAttempt.cancel());
        }

        void attempt(@Nullable String preferred) {
            String target = preferred != null ? preferred : nextNode(null);
            attempts++;
            if (millisLeft() > 0) {
                attemptAgain(target, (isShort ? hedgeDelay.millis() : HedgeDelay.MILLIS_MAX) + pauseMillis());
            }
            if (!waitingFor.add(target)) {
                return;
            }
            long sentAt = loop.nanoTime();
            Futures.whenDone(calls.call(target, method, request, millisLeft()), (body, thrown) -> {
                waitingFor.remove(target);
                if (isShort && thrown == null && !target.equals(calls.localNode())) {
                    hedgeDelay.answeredAfter(loop.nanoTime() - sentAt);
                }
                if (thrown != null) {
                    if (!endsWith(ServiceException.of(thrown))) {
                        attemptAgain(target, pauseMillis());
                    }
                } else if (answer(body)) {
                    quickReplicas.put(group, target);
                }
            });
        }

        private void attemptAgain(String except, long delayMillis) {
            nextAttempt.cancel();
            int attemptsBefore = attempts;
            nextAttempt = attemptAfter(delayMillis, () -> {
                // A reply and the hedge's timer may each have left one at the gate.
                boolean isDue = attempts == attemptsBefore;
                if (isDue) {
                    attempt(nextNode(except));
                }
                return isDue;
            });
        }
    }
}
