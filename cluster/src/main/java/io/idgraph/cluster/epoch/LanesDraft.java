package io.idgraph.cluster.epoch;

import io.idgraph.cluster.request.RequestId;
import io.idgraph.cluster.request.RequestPart;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.EpochHeader;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.graph.epoch.ContestedProfiles;
import io.idgraph.graph.epoch.EpochPlan;
import io.idgraph.graph.epoch.LaneEpoch;
import io.idgraph.graph.epoch.LaneOffer;
import io.idgraph.graph.epoch.RecalledRepeats;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A draft that the lanes make: the home pulls an offer from each, and then recalls the repeats that may not stay
 * settled. The epochs ahead have yet to run, but each can reshape only what it has read and what the epochs before it
 * reshaped, so that much is known. A lane that fails is left out.
 */
final class LanesDraft implements Draft {
    private final LeaderContext context;
    private final HomeReplica home;
    private final LaneCalls.Pull pull;
    private final List<Offered> offers = new ArrayList<>();
    private final CompletableFuture<LongSet> profilesRead;
    private final CompletableFuture<Boolean> ready;
    private boolean isGivenUp;

    /** {@code ahead} has every epoch that comes before it and has not run. */
    LanesDraft(LeaderContext context, HomeReplica home, LaneCalls.Pull pull, List<Integer> lanes, List<Draft> ahead) {
        this.context = context;
        this.home = home;
        this.pull = pull;
        profilesRead = Futures.all(lanes.stream().map(this::pullFrom).toList())
                .thenApply(_ -> EpochPlan.profilesRead(offers.stream()
                        .map(offered -> offered.offer.draft().plan())
                        .toList()));
        List<CompletableFuture<LongSet>> reads = new ArrayList<>(List.of(profilesRead));
        ahead.forEach(draft -> reads.add(draft.profilesRead()));
        ready = Futures.all(reads)
                .thenRun(() -> leaveOutSecondCopies(ahead))
                .thenCompose(_ -> recallAll(
                        reads.stream().map(CompletableFuture::resultNow).toList()))
                .thenApply(_ -> !offers.isEmpty());
    }

    @Override
    public long afterEpoch() {
        return pull.view().epoch();
    }

    @Override
    public CompletableFuture<Boolean> ready() {
        return ready;
    }

    @Override
    public CompletableFuture<LongSet> profilesRead() {
        return profilesRead;
    }

    @Override
    public int events() {
        return offers.stream()
                .mapToInt(offered -> offered.offer.share().events())
                .sum();
    }

    @Override
    public Command command(EpochHeader header, int missed, long neededAfter) {
        var epoch = new LaneEpoch(offers.stream()
                .map(offered -> new LaneEpoch.Part(offered.offer, offered.recalled))
                .toList());
        ByteWriter body = header.writeTo(new ByteWriter()).varint(missed).varint(neededAfter);
        return Command.of(Command.Kind.LANE_EPOCH, pull.tenant(), body.add(epoch::writeTo))
                .carrying(requests());
    }

    @Override
    public void answer(CompletableFuture<List<Outcomes>> committed) {
        Futures.whenDone(committed, (pieces, thrown) -> {
            if (thrown != null) {
                giveUp();
                return;
            }
            List<Outcomes> outcomes = RequestPart.share(requests(), pieces);
            int first = 0;
            for (Offered offered : offers) {
                tell(offered, outcomes.subList(first, first + offered.requests.size()));
                first += offered.requests.size();
            }
        });
    }

    @Override
    public void giveUp() {
        isGivenUp = true;
        List.copyOf(offers).forEach(this::leaveOut);
    }

    @Override
    public List<RequestPart> requests() {
        return offers.stream().flatMap(offered -> offered.requests.stream()).toList();
    }

    private CompletableFuture<?> pullFrom(int lane) {
        return call(lane, Method.DRAFT_LANE, pull::writeTo)
                .thenAccept(reply -> {
                    if (reply.hasMore()) {
                        take(new Offered(lane, reply.list(RequestPart::read), LaneOffer.read(reply)));
                    }
                })
                .exceptionally(Futures.fallingBackTo(() -> null));
    }

    private void take(Offered offered) {
        offers.add(offered);
        if (isGivenUp) {
            leaveOut(offered);
        }
    }

    /** One would void this epoch and the next, for all lanes. They come when a lane's leader changes. */
    private void leaveOutSecondCopies(List<Draft> ahead) {
        Set<@Nullable RequestId> seen = new HashSet<>();
        ahead.forEach(draft -> draft.requests().forEach(request -> seen.add(request.id())));
        for (Offered offered : List.copyOf(offers)) {
            if (!home.receipts().areUnsaved(offered.requests)
                    || !offered.requests.stream().allMatch(request -> seen.add(request.id()))) {
                leaveOut(offered);
            }
        }
    }

    private CompletableFuture<?> recallAll(List<LongSet> reads) {
        if (offers.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        var contested = new ContestedProfiles(home.recent().written(), reads);
        return Futures.all(List.copyOf(offers).stream()
                .map(offered -> recall(offered, offered.offer.profilesToRecall(contested)))
                .toList());
    }

    private CompletableFuture<?> recall(Offered offered, List<Long> profileKeys) {
        if (profileKeys.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        var recall = new LaneCalls.Recall(offered.offer.share().ticket(), profileKeys);
        return call(offered.lane, Method.RECALL_REPEATS, recall::writeTo)
                .thenAccept(reply -> offered.recalled = RecalledRepeats.read(reply))
                .exceptionally(Futures.fallingBackTo(() -> {
                    leaveOut(offered);
                    return null;
                }));
    }

    private void leaveOut(Offered offered) {
        if (offers.remove(offered)) {
            tell(offered, List.of());
        }
    }

    private void tell(Offered offered, List<Outcomes> outcomes) {
        var verdict = new LaneCalls.Verdict(offered.offer.share().ticket(), outcomes);
        Futures.detach(call(offered.lane, Method.ANSWER_LANE, verdict::writeTo));
    }

    private CompletableFuture<ByteReader> call(int lane, Method method, Consumer<ByteWriter> body) {
        ByteWriter request = new Address(lane, pull.tenant().id()).request().add(body);
        return context.groups().toLeader(lane, method, request, context.deadline());
    }

    private static final class Offered {
        final int lane;
        final List<RequestPart> requests;
        final LaneOffer offer;
        RecalledRepeats recalled = RecalledRepeats.NONE;

        Offered(int lane, List<RequestPart> requests, LaneOffer offer) {
            this.lane = lane;
            this.requests = requests;
            this.offer = offer;
        }
    }
}
