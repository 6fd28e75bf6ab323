package io.idgraph.cluster.recovery;

import io.idgraph.cluster.epoch.ChunkSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.CopiedSlice;
import io.idgraph.cluster.state.CopiedTenant;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * The old home's side of a recovery without the log. If every slice is at an epoch from which the home's write sets lead
 * to its own position, each is copied on its shard, and then the home follows.
 */
public record RecordCopy(LeaderContext context, Shards shards) {
    /** In place of how far a copy has got, if it must begin again. */
    public static final long SPOILT = SliceCopy.SPOILT;

    public void serve(Calls calls) {
        calls.serve(Method.ASK_COPYABLE, (_, in) -> {
            var address = Address.read(in);
            return new HomeTrail(context, shards.leader(address.shard()))
                    .endsHere(address.tenant())
                    .thenCompose(tenant -> LogReplay.homeOf(tenant)
                            .map(home -> survey(address, home))
                            .orElse(CompletableFuture.completedFuture(Remains.withoutHome(address.shard()))))
                    .thenApply(answer -> answer.writeTo(new ByteWriter()));
        });
        calls.serve(Method.COPY_RECORDS, (_, in) -> {
            var address = Address.read(in);
            Shard shard = shards.leader(address.shard());
            return new Step(context, shard, address.tenant(), in.smallVarint(), TenantRef.read(in))
                    .take()
                    .thenApply(reached -> new ByteWriter().zigzag(reached));
        });
    }

    private CompletableFuture<Remains> survey(Address address, HomeReplica home) {
        var needed = new CopiedTenant(home).shards();
        List<Integer> listed = needed.stream()
                .filter(shard -> !context.directory().nodesOf(shard).isEmpty())
                .toList();
        SortedMap<Integer, List<Long>> possible = home.epochsPossible();
        return SliceSurvey.ask(context, address.tenant(), listed).thenApply(slices -> {
            boolean isCopyable = listed.size() == needed.size();
            long allHaveLogTo = isCopyable ? Long.MAX_VALUE : 0;
            for (var slice : slices.entrySet()) {
                long epoch = slice.getValue().epoch();
                long newest = home.view().epochOf(slice.getKey());
                List<Long> before = possible.getOrDefault(slice.getKey(), List.of());
                // A home that has not stopped yet may have written to it since the question.
                boolean isLater = before.isEmpty() || epoch > before.getLast();
                isCopyable &= isLater ? epoch <= newest : before.contains(epoch);
                allHaveLogTo =
                        epoch < newest ? Math.min(allHaveLogTo, slice.getValue().position()) : allHaveLogTo;
            }
            long bytes = slices.values().stream().mapToLong(SliceSurvey::bytes).sum();
            return new Remains(
                    address.shard(),
                    Stream.concat(Stream.of(0L), home.formerHomes().stream().map(FormerHome::throughPosition))
                            .toList(),
                    listed,
                    listed.stream()
                            .filter(slice ->
                                    Objects.requireNonNull(slices.get(slice)).epoch()
                                            >= home.view().epochOf(slice))
                            .toList(),
                    allHaveLogTo,
                    isCopyable,
                    slices.size() > 1 && bytes > context.capacity().roomForCopies(address.shard(), address.tenant()));
        });
    }

    static <T> CompletableFuture<Map<Integer, T>> onEach(
            Collection<Integer> shards, IntFunction<CompletableFuture<T>> call) {
        Map<Integer, T> answers = new TreeMap<>();
        return Futures.all(shards.stream()
                        .map(shard -> call.apply(shard).thenAccept(answer -> answers.put(shard, answer)))
                        .toList())
                .thenApply(_ -> answers);
    }

    /** Gives the point that every slice's copy has reached, or {@link #SPOILT}. */
    private record Step(LeaderContext context, Shard shard, int tenant, int target, TenantRef standIn) {
        CompletableFuture<Long> take() {
            return stoppedHome().thenCompose(old -> {
                var others = old.shards();
                // The stand-in's home goes first, since that is where a later call learns that a copy has begun.
                return copyRange(target, others.remove(target))
                        .thenCompose(atTarget -> onEach(others, other -> copyRange(other, true))
                                .thenCompose(epochs -> {
                                    epochs.put(target, atTarget);
                                    long least = epochs.values().stream().reduce(CopiedSlice.COMPLETE, Math::min);
                                    return least < CopiedSlice.COMPLETE
                                            ? CompletableFuture.completedFuture(least)
                                            : stoppedHome().thenCompose(now -> complete(now, epochs));
                                }));
            });
        }

        private CompletableFuture<CopiedTenant> stoppedHome() {
            return shard.latestEvenIfSetAside(tenant).thenApply(found -> {
                Optional<TenantReplica> stopped = found.filter(TenantReplica::isSetAsideForGood);
                stopped.ifPresent(here -> SliceCopy.requireSound(shard, here));
                return new CopiedTenant(LogReplay.homeOf(stopped).orElseThrow(SliceCopy::cannotBeCopied));
            });
        }

        private CompletableFuture<Long> copyRange(int source, boolean isNeeded) {
            ByteWriter request =
                    standIn.writeTo(new Address(source, tenant).request()).bool(isNeeded);
            return context.groups()
                    .toLeader(source, Method.COPY_SLICE, request, context.deadline())
                    .thenApply(ByteReader::zigzag);
        }

        /** Sends one write set that a copy is owed, or else the home. */
        private CompletableFuture<Long> complete(CopiedTenant old, Map<Integer, Long> epochs) {
            if (!epochs.keySet().containsAll(old.shards())) {
                return CompletableFuture.completedFuture(SPOILT);
            }
            for (var copy : epochs.entrySet()) {
                if (copy.getValue() != old.finalEpochOf(copy.getKey())) {
                    CopiedTenant.Owed owed = old.nextOwedTo(copy.getKey(), copy.getValue());
                    return owed == null
                            ? CompletableFuture.completedFuture(SPOILT)
                            : new ChunkSender(context, standIn, copy.getKey(), Method.DELIVER_WRITE_SET, owed.epoch())
                                    .send(owed.parts())
                                    .thenApply(_ -> CopiedSlice.COMPLETE);
                }
            }
            return new ChunkSender(context, standIn, target, Method.ADOPT_HOME, CopiedTenant.MOVE)
                    .sendAndClose(old.homeOn(target))
                    .thenApply(_ -> CopiedSlice.COMPLETE);
        }
    }
}
