package io.idgraph.cluster.comparison;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.Comparison;
import io.idgraph.cluster.api.Comparison.State;
import io.idgraph.cluster.comparison.ComparisonMessages.AskDigest;
import io.idgraph.cluster.comparison.ComparisonMessages.CompareReplicas;
import io.idgraph.cluster.comparison.ComparisonMessages.NoteDifference;
import io.idgraph.cluster.shard.Digests.Tally;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the replicas of the shards that this node leads, now and then and when asked. Equal logs must give equal
 * records, so a difference is a bug or bad memory, and the odd replica is rebuilt.
 */
public final class Comparisons {
    private static final long PERIOD_MILLIS = Duration.ofMinutes(10).toMillis();
    private static final long LISTED_MILLIS = Duration.ofHours(1).toMillis();
    private static final long NOTE_MILLIS = 10_000;
    private static final int RESULTS_KEPT = 8;

    private final Loop loop;
    private final Calls calls;
    private final Shards shards;
    private final Map<Integer, Pass> gentleByShard = new TreeMap<>();
    private final Map<Integer, SequencedMap<Long, Pass>> askedByShard = new TreeMap<>();
    private final Map<Integer, Verdict> verdictByShard = new TreeMap<>();
    private final SortedMap<Integer, Difference> differenceByShard = new TreeMap<>();

    /** The last difference that any leader of the shard found when asked. */
    private record Verdict(long id, Comparison found) {}

    private record Difference(List<String> nodes, long foundAt) {}

    public Comparisons(Loop loop, Calls calls, Shards shards) {
        this.loop = loop;
        this.calls = calls;
        this.shards = shards;
    }

    /** Begins the comparison with this ID on each shard that has not, and gives the progress of all. */
    public static CompletableFuture<List<Comparison>> ask(
            GroupCalls groups, List<Integer> shards, long id, long deadline) {
        List<CompletableFuture<Comparison>> answers = shards.stream()
                .map(shard -> groups.toLeader(
                                shard, Method.COMPARE_REPLICAS, new CompareReplicas(shard, id).encode(), deadline)
                        .thenApply(Comparison::read)
                        .exceptionally(Futures.fallingBackTo(() -> new Comparison(shard, State.INCOMPLETE, List.of()))))
                .toList();
        return Futures.all(answers)
                .thenApply(
                        _ -> answers.stream().map(CompletableFuture::resultNow).toList());
    }

    public void start() {
        calls.serve(Method.COMPARE_REPLICAS, (_, in) -> {
            var request = CompareReplicas.read(in);
            return completedFuture(
                    progressOf(shards.leader(request.shard()), request.id()).writeTo(new ByteWriter()));
        });
        calls.serve(Method.NOTE_DIFFERENCE, (_, in) -> {
            var note = NoteDifference.read(in);
            var verdict = new Verdict(note.id(), note.found());
            verdictByShard.put(shards.replica(verdict.found.shard()).id(), verdict);
            return completedFuture(new ByteWriter());
        });
        calls.serve(Method.ASK_DIGEST, (_, in) -> {
            var request = AskDigest.read(in);
            Shard shard = shards.replica(request.shard());
            shard.group().hurry();
            return completedFuture(shard.digests().of(request.round()).writeTo(new ByteWriter()));
        });
        calls.serve(Method.REBUILD_REPLICA, (_, in) -> {
            var request = AskDigest.read(in);
            Shard shard = shards.replica(request.shard());
            // A replica that has been rebuilt since has forgotten the round.
            if (!shard.digests().of(request.round()).equals(Tally.NONE)) {
                shard.group().fetchStateAgain();
            }
            return completedFuture(new ByteWriter());
        });
        loop.every(PERIOD_MILLIS, this::beginGentlePasses);
    }

    public List<Problem> problems() {
        differenceByShard.values().removeIf(difference -> loop.millis() - difference.foundAt > LISTED_MILLIS);
        return differenceByShard.entrySet().stream()
                .map(found -> new Problem("replicas_differ", describe(found.getKey(), found.getValue().nodes)))
                .toList();
    }

    private void beginGentlePasses() {
        gentleByShard.values().removeIf(pass -> pass.result.isDone());
        askedByShard.keySet().removeIf(shard -> shards.replicaIfAny(shard) == null);
        verdictByShard.keySet().removeIf(shard -> shards.replicaIfAny(shard) == null);
        for (Shard shard : List.copyOf(shards.all())) {
            if (shard.group().isLeader() && !gentleByShard.containsKey(shard.id())) {
                gentleByShard.put(shard.id(), begin(shard, true));
            }
        }
    }

    private Comparison progressOf(Shard shard, long id) {
        Verdict known = verdictByShard.get(shard.id());
        return known != null && known.id == id ? known.found : asked(shard, id).progress();
    }

    /** A leader that is the odd one steps down to be rebuilt. Its successor is asked next, and would find all equal. */
    private void tellVoters(List<String> voters, long id, Comparison found) {
        if (found.state() == State.DIFFERENT) {
            for (String voter : voters) {
                ByteWriter note = new NoteDifference(id, found).encode();
                Futures.detach(calls.call(voter, Method.NOTE_DIFFERENCE, note, NOTE_MILLIS));
            }
        }
    }

    /** One at a time, so that callers cannot pile up work. A later caller waits for its turn. */
    private Pass asked(Shard shard, long id) {
        SequencedMap<Long, Pass> passes = askedByShard.computeIfAbsent(shard.id(), _ -> new LinkedHashMap<>());
        if (!passes.containsKey(id) && passes.values().stream().allMatch(pass -> pass.result.isDone())) {
            List<String> voters = shard.group().voters();
            Pass pass = begin(shard, false);
            passes.put(id, pass);
            Futures.onSuccess(pass.result, found -> {
                tellVoters(voters, id, found);
                if (found.state() == State.INCOMPLETE
                        && !(shard.isRunning() && shard.group().isLeader())) {
                    passes.remove(id); // If it leads again, it begins again.
                }
            });
        }
        if (passes.size() > RESULTS_KEPT) {
            passes.pollFirstEntry();
        }
        return passes.getOrDefault(id, passes.lastEntry().getValue());
    }

    private Pass begin(Shard shard, boolean isGentle) {
        var pass = new Pass(loop, calls, shard, isGentle);
        Futures.onSuccess(pass.result, found -> {
            if (found.state() == State.DIFFERENT) {
                differenceByShard.put(found.shard(), new Difference(found.nodes(), loop.millis()));
                InternalErrors.report(new IllegalStateException(describe(found.shard(), found.nodes())));
            }
        });
        pass.nextRound();
        return pass;
    }

    private static String describe(int shard, List<String> nodes) {
        return nodes.size() == 1
                ? "the records of shard %d on %s differed from the other replicas', so they are fetched again. Check that machine's memory"
                        .formatted(shard, nodes.getFirst())
                : "the records of shard %d differ on %s, and no majority says which are right. Restore its tenants from a backup"
                        .formatted(shard, String.join(", ", nodes));
    }
}
