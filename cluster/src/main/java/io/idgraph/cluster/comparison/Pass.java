package io.idgraph.cluster.comparison;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.Comparison;
import io.idgraph.cluster.api.Comparison.State;
import io.idgraph.cluster.comparison.ComparisonMessages.AskDigest;
import io.idgraph.cluster.shard.Digests;
import io.idgraph.cluster.shard.Digests.Tally;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.graph.table.Keys;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's one walk over all of its shard's records. It ends at the first round in which the replicas are not equal. */
final class Pass {
    private static final Logger LOG = LoggerFactory.getLogger(Pass.class);

    /** A whole tenant in one range is small, so a round takes many of those, and few others. */
    private static final int SMALL_TENANTS_PER_RANGE = 16;

    private static final int RANGES_PER_ROUND = 32;
    private static final int RANGES_PER_GENTLE_ROUND = 4;
    private static final long GENTLE_PAUSE_MILLIS = 2_000;
    private static final long ANSWER_MILLIS = 10_000;
    private static final long POLL_MILLIS_MAX = 200;
    private static final long RETRY_PAUSE_MILLIS = 500;

    final CompletableFuture<Comparison> result = new CompletableFuture<>();

    private final Loop loop;
    private final Calls calls;
    private final Shard shard;
    private final boolean isGentle;
    private final int[] tenants;
    private int nextTenant;
    private long nextKey;
    private int failuresInARow;

    /** A gentle one takes about a thousandth of the loop. */
    Pass(Loop loop, Calls calls, Shard shard, boolean isGentle) {
        this.loop = loop;
        this.calls = calls;
        this.shard = shard;
        this.isGentle = isGentle;
        tenants = shard.tenantIds();
    }

    Comparison progress() {
        return result.getNow(outcome(State.RUNNING, List.of()));
    }

    void nextRound() {
        if (nextTenant == tenants.length) {
            result.complete(outcome(State.EQUAL, List.of()));
            return;
        }
        int firstTenant = nextTenant;
        long firstKey = nextKey;
        Futures.whenDone(Futures.attempt(this::compareSome), (found, thrown) -> {
            failuresInARow = thrown == null ? 0 : failuresInARow + 1;
            if (thrown != null && failuresInARow <= ANSWER_MILLIS / RETRY_PAUSE_MILLIS) {
                // A handover that is called off or a tenant that moves away fails a round, and says nothing of the
                // records.
                nextTenant = firstTenant;
                nextKey = firstKey;
                loop.schedule(RETRY_PAUSE_MILLIS, this::nextRound);
            } else if (thrown != null) {
                LOG.info("Gave up comparing the replicas of shard {}: {}", shard.id(), thrown.toString());
                result.complete(outcome(State.INCOMPLETE, List.of()));
            } else if (found.state() != State.EQUAL) {
                result.complete(found);
            } else {
                loop.schedule(isGentle ? GENTLE_PAUSE_MILLIS : 0, this::nextRound);
            }
        });
    }

    private CompletableFuture<Comparison> compareSome() {
        long round = loop.random().nextLong();
        List<CompletableFuture<?>> commands = proposeSome(round);
        return Futures.all(commands).thenCompose(_ -> {
            if (!shard.isRunning()) {
                throw ServiceException.tryOtherNode(); // A closed replica has no tenants, so no command has failed.
            }
            List<String> nodes = shard.group().voters();
            long deadline = loop.millis() + ANSWER_MILLIS;
            List<CompletableFuture<Tally>> tallies = nodes.stream()
                    .map(node -> tallyOf(node, round, commands.size(), deadline, 1))
                    .toList();
            return Futures.all(tallies)
                    .thenApply(_ -> judge(
                            round,
                            commands.size(),
                            nodes,
                            tallies.stream().map(CompletableFuture::resultNow).toList()));
        });
    }

    private List<CompletableFuture<?>> proposeSome(long round) {
        List<CompletableFuture<?>> commands = new ArrayList<>();
        int room = (isGentle ? RANGES_PER_GENTLE_ROUND : RANGES_PER_ROUND) * SMALL_TENANTS_PER_RANGE;
        while (room > 0 && nextTenant < tenants.length) {
            TenantReplica tenant = shard.tenant(tenants[nextTenant]);
            long end = tenant == null ? Keys.END : Digests.endOfRange(tenant, nextKey);
            if (tenant != null) {
                commands.add(shard.propose(Digests.command(tenant, round, nextKey, end)));
                room -= nextKey == 0 && end == Keys.END ? 1 : SMALL_TENANTS_PER_RANGE;
            }
            nextTenant += end == Keys.END ? 1 : 0;
            nextKey = end == Keys.END ? 0 : end;
        }
        return commands;
    }

    /** Asks until the node has run all the round's commands, or the time is over. */
    private CompletableFuture<Tally> tallyOf(String node, long round, int commands, long deadline, long pause) {
        return calls.call(node, Method.ASK_DIGEST, about(round), ANSWER_MILLIS)
                .thenApply(Tally::read)
                .exceptionally(Futures.fallingBackTo(() -> Tally.NONE))
                .thenCompose(tally -> tally.commands() == commands || loop.millis() > deadline
                        ? completedFuture(tally)
                        : Futures.sleep(loop, pause)
                                .thenCompose(_ -> tallyOf(
                                        node, round, commands, deadline, Math.min(2 * pause, POLL_MILLIS_MAX))));
    }

    private Comparison judge(long round, int commands, List<String> nodes, List<Tally> tallies) {
        List<String> silent = new ArrayList<>();
        List<String> odd = new ArrayList<>();
        for (int i = 0; i < nodes.size(); i++) {
            if (tallies.get(i).commands() != commands) {
                silent.add(nodes.get(i));
            } else if (Collections.frequency(tallies, tallies.get(i)) == 1) {
                odd.add(nodes.get(i));
            }
        }
        if (odd.size() == 1 && nodes.size() - silent.size() > 2) {
            Futures.detach(calls.call(odd.getFirst(), Method.REBUILD_REPLICA, about(round), ANSWER_MILLIS));
        }
        if (!odd.isEmpty() && nodes.size() - silent.size() > 1) {
            return outcome(State.DIFFERENT, odd);
        }
        return outcome(silent.isEmpty() ? State.EQUAL : State.INCOMPLETE, silent);
    }

    private ByteWriter about(long round) {
        return new AskDigest(shard.id(), round).encode();
    }

    private Comparison outcome(State state, List<String> nodes) {
        return new Comparison(shard.id(), state, nodes);
    }
}
