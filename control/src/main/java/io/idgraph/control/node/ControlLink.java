package io.idgraph.control.node;

import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.message.Ask;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's calls to the control leader and to its peers. Every reply brings the copy of the catalog forward. */
public final class ControlLink {
    private static final long ROUND_MILLIS = 1_000;
    private static final long REFRESH_REST_MILLIS_MIN = 10;
    private static final int CATCH_UP_ATTEMPTS = 3;

    private final Loop loop;
    private final Calls calls;
    private final CatalogCopy copy;
    private final List<String> seeds;
    private final PacedJob refreshes;
    private @Nullable GroupCalls groupCalls;

    public ControlLink(Loop loop, Calls calls, CatalogCopy copy, List<String> seeds) {
        this.loop = loop;
        this.calls = calls;
        this.copy = copy;
        this.seeds = seeds;
        // Resting a millisecond per node caps the whole cluster near 1,000 refreshes a second, whatever clients send.
        refreshes = new PacedJob(
                loop,
                () -> Math.max(REFRESH_REST_MILLIS_MIN, copy.catalog().nodes().size()),
                () -> askLeader(Ask.REFRESH, _ -> {}, loop.millis() + ROUND_MILLIS));
    }

    public void start(GroupCalls started) {
        groupCalls = started;
    }

    /** Answers a peer's {@link Ask#CATCH_UP}. A disk that cannot be written does not hold up the answer. */
    public CompletableFuture<?> catchUpWith(String peer, long version) {
        return copy.catalog().version() >= version ? copy.save() : fetch(peer).thenCompose(_ -> copy.save());
    }

    /** Gives the part of the reply that follows the update. */
    CompletableFuture<ByteReader> askLeader(Ask ask, Consumer<ByteWriter> body, long deadline) {
        if (groupCalls == null) {
            return ServiceException.failed(Failure.UNAVAILABLE, "this node is starting");
        }
        ByteWriter request = ask.request(copy.catalog().version());
        body.accept(request);
        return groupCalls
                .toLeader(ShardEntry.CONTROL_GROUP, Method.CONTROL, request, deadline)
                .thenApply(this::takeUpdate);
    }

    /** For a request that is harmless to repeat, so that a lost message costs a second and not the call. */
    CompletableFuture<Void> askLeaderRepeatedly(Ask ask, Consumer<ByteWriter> body, long deadline) {
        long roundEnd = Math.min(deadline, loop.millis() + ROUND_MILLIS);
        return askLeader(ask, body, roundEnd)
                .thenAccept(_ -> {})
                .exceptionallyCompose(thrown ->
                        roundEnd == deadline || ServiceException.of(thrown).failure() != Failure.UNAVAILABLE
                                ? CompletableFuture.failedFuture(thrown)
                                : Futures.sleep(loop, Math.max(0, roundEnd - loop.millis()))
                                        .thenCompose(_ -> askLeaderRepeatedly(ask, body, deadline)));
    }

    /** Completes once the copy has everything that was committed before the call. */
    CompletableFuture<Void> refresh(long deadline) {
        return refreshUnless(() -> false, deadline);
    }

    /** The same, but it also ends if the condition comes true by other means while the leader is silent. */
    CompletableFuture<Void> refreshUnless(BooleanSupplier condition, long deadline) {
        var result = new CompletableFuture<Void>();
        Loop.Timer timeout = loop.schedule(
                Math.max(0, deadline - loop.millis()),
                () -> result.completeExceptionally(
                        new ServiceException(Failure.UNAVAILABLE, "the control group did not answer in time")));
        Futures.whenDone(result, (_, _) -> timeout.cancel());
        joinRefresh(condition, result);
        return result;
    }

    String localNode() {
        return calls.localNode();
    }

    void refreshSoon() {
        Futures.detach(refreshes.next());
    }

    /** How a new node finds the control group, and how news spreads while that group is out of reach. */
    void fetchFromSomePeer() {
        List<String> peers = knownNodes().stream()
                .filter(node -> !node.equals(calls.localNode()))
                .toList();
        if (!peers.isEmpty()) {
            Futures.detach(fetch(peers.get(loop.random().nextInt(peers.size()))));
        }
    }

    /** This one too, even if it has yet to join. */
    List<String> knownNodes() {
        return Stream.of(seeds.stream(), memberIds(), Stream.of(calls.localNode()))
                .flatMap(ids -> ids)
                .distinct()
                .toList();
    }

    /** Gives the part of the reply that follows the update. */
    CompletableFuture<ByteReader> askPeer(String peer, Ask ask, Consumer<ByteWriter> body) {
        return calls.call(
                        peer,
                        Method.CONTROL,
                        ask.request(copy.catalog().version()).add(body),
                        ROUND_MILLIS)
                .thenApply(this::takeUpdate);
    }

    /** Completes once every node has saved a copy as new as this one, or has repeatedly failed to answer. */
    CompletableFuture<Void> spreadToAll() {
        return Futures.all(
                memberIds().map(node -> spreadTo(node, CATCH_UP_ATTEMPTS)).toList());
    }

    private CompletableFuture<Boolean> spreadTo(String node, int attempts) {
        return askPeer(node, Ask.CATCH_UP, _ -> {})
                .thenApply(_ -> true)
                .exceptionallyCompose(
                        _ -> attempts > 1 ? spreadTo(node, attempts - 1) : CompletableFuture.completedFuture(false));
    }

    private void joinRefresh(BooleanSupplier condition, CompletableFuture<Void> result) {
        Futures.onSuccess(refreshes.next(), refreshed -> {
            if (refreshed || condition.getAsBoolean()) {
                result.complete(null);
            } else if (!result.isDone()) {
                joinRefresh(condition, result);
            }
        });
    }

    private Stream<String> memberIds() {
        return copy.catalog().nodes().stream().filter(node -> !node.isRetired()).map(NodeEntry::id);
    }

    private CompletableFuture<ByteReader> fetch(String peer) {
        return askPeer(peer, Ask.FETCH, _ -> {});
    }

    private ByteReader takeUpdate(ByteReader reply) {
        copy.take(Update.read(reply));
        return reply;
    }
}
