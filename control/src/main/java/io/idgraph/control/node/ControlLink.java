package io.idgraph.control.node;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This node's calls to the control leader and to its peers. Every reply brings the copy of the catalog forward. */
public final class ControlLink {
    /** How long news waits for a node that does not answer. */
    static final long SPREAD_MILLIS = 3_000;

    private static final long ROUND_MILLIS = 1_000;
    private static final long REFRESH_REST_MILLIS_MIN = 10;

    private final Loop loop;
    private final Calls calls;
    private final CatalogCopy copy;
    private final List<String> seeds;
    private final PacedJob refreshes;
    private final CatalogPieces pieces;
    private @Nullable GroupCalls groupCalls;
    private CompletableFuture<Void> nextChanges = CompletableFuture.completedFuture(null);

    public ControlLink(Loop loop, Calls calls, CatalogCopy copy, List<String> seeds) {
        this.loop = loop;
        this.calls = calls;
        this.copy = copy;
        this.seeds = seeds;
        pieces = new CatalogPieces(loop, copy);
        // Resting a millisecond per node caps the whole cluster near 1,000 refreshes a second, whatever clients send.
        refreshes = new PacedJob(
                loop,
                () -> Math.max(REFRESH_REST_MILLIS_MIN, copy.catalog().nodes().size()),
                () -> askLeader(ControlRequest.REFRESH, _ -> {}, loop.millis() + ROUND_MILLIS));
    }

    public void start(GroupCalls started) {
        groupCalls = started;
    }

    /** Answers a peer's {@link ControlRequest#CATCH_UP}. A disk that cannot be written does not hold up the answer. */
    public CompletableFuture<Boolean> catchUpWith(String peer, long version) {
        return copy.catalog().version() >= version ? copy.save() : fetch(peer).thenCompose(_ -> copy.save());
    }

    /** Answers a peer's {@link ControlRequest#PIECE} from this catalog. */
    public ByteWriter piece(Catalog catalog, long versionMin, ByteReader in) {
        return pieces.answer(catalog, versionMin, in);
    }

    /** Answers a peer's {@link ControlRequest#DROP_KEY}. It fails unless that is saved, since a restart would bring the key back. */
    public CompletableFuture<?> dropKey(String peer, long version, KeyHash hash) {

        return catchUpWith(peer, version).thenAccept(isSaved -> {
            if (!isSaved || copy.catalog().keys().find(hash) != null) {
                throw new ServiceException(Failure.UNAVAILABLE, "the revocation could not be saved");
            }
        });
    }

    /** Gives the part of the reply that follows the update. */
    CompletableFuture<ByteReader> askLeader(ControlRequest ask, Consumer<ByteWriter> body, long deadline) {
        if (groupCalls == null) {
            return ServiceException.failed(Failure.UNAVAILABLE, "this node is starting");
        }
        ByteWriter request = ask.request(copy.catalog().version());
        body.accept(request);
        return groupCalls
                .toLeader(ShardEntry.CONTROL_GROUP, ask.method(), request, deadline)
                .thenCompose(reply -> takeUpdate(reply, null, deadline));
    }

    /** For changes that need no decision of the leader's. */
    CompletableFuture<Void> commit(long deadline, Change... changes) {
        return askLeader(ControlRequest.RECOVER_TENANT, out -> out.list(List.of(changes), Change::writeTo), deadline)
                .thenAccept(_ -> {});
    }

    /** For a request that may be repeated. It is sent again if a round passes in silence, as after a lost message. */
    CompletableFuture<ByteReader> askLeaderUntilAnswered(ControlRequest ask, Consumer<ByteWriter> body, long deadline) {
        var result = new CompletableFuture<ByteReader>();
        Futures.forward(askLeader(ask, body, deadline), result);
        for (long delay = ROUND_MILLIS; loop.millis() + delay < deadline; delay += ROUND_MILLIS) {
            Loop.Timer repeat =
                    loop.schedule(delay, () -> Futures.onSuccess(askLeader(ask, body, deadline), result::complete));
            Futures.whenDone(result, (_, _) -> repeat.cancel());
        }
        return result;
    }

    /** Completes once the copy has everything that was committed before the call. */
    CompletableFuture<Void> refresh(long deadline) {
        return refreshUnless(() -> false, deadline);
    }

    /** The same, but it also ends if the condition comes true by other means while the leader is silent. */
    CompletableFuture<Void> refreshUnless(BooleanSupplier condition, long deadline) {
        CompletableFuture<Void> result = failingAt(deadline);
        joinRefresh(condition, result);
        return result;
    }

    /** One caller's wait for something that many share. */
    <T> CompletableFuture<T> await(CompletableFuture<T> shared, long deadline) {
        if (shared.isDone()) {
            return shared;
        }
        CompletableFuture<T> result = failingAt(deadline);
        Futures.forward(shared, result);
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
            Futures.detach(fetch(anyOf(peers)));
        }
    }

    /** Without those that have left the cluster, whose addresses may be others' by now. */
    List<String> seeds() {
        return seeds.stream().filter(seed -> !copy.catalog().isRetired(seed)).toList();
    }

    /** This one too, even if it has yet to join. */
    List<String> knownNodes() {
        return Stream.of(
                        seeds().stream(),
                        members().stream(),
                        Stream.of(LoopIds.nodeOf(calls.localNode()), calls.localNode()))
                .flatMap(ids -> ids)
                .distinct()
                .toList();
    }

    /** Gives the part of the reply that follows the update. */
    CompletableFuture<ByteReader> askPeer(String peer, ControlRequest ask, Consumer<ByteWriter> body) {
        return askPeer(peer, ask, body, ROUND_MILLIS);
    }

    CompletableFuture<ByteReader> askPeer(String peer, ControlRequest ask, Consumer<ByteWriter> body, long millis) {
        long deadline = loop.millis() + millis;
        return calls.call(
                        peer,
                        Method.CONTROL,
                        ask.request(copy.catalog().version()).add(body),
                        millis)
                .thenCompose(reply -> takeUpdate(reply, peer, deadline));
    }

    /** Has the loops save a copy as new as this one, and gives the nodes of those that did not confirm it. */
    CompletableFuture<List<String>> spread(
            List<String> nodes, ControlRequest ask, Consumer<ByteWriter> body, long deadline) {
        List<String> unconfirmed = new ArrayList<>(nodes);
        List<CompletableFuture<Boolean>> answers = nodes.stream()
                .map(node -> new InsistentCall(loop, millis -> askPeer(node, ask, body, millis), deadline)
                        .start()
                        .thenApply(confirmed -> confirmed && unconfirmed.remove(node)))
                .toList();
        return Futures.all(answers).thenApply(_ -> LoopIds.nodesOf(unconfirmed));
    }

    private <T> CompletableFuture<T> failingAt(long deadline) {
        var result = new CompletableFuture<T>();
        Loop.Timer timeout = loop.schedule(
                Math.max(0, deadline - loop.millis()),
                () -> result.completeExceptionally(
                        new ServiceException(Failure.UNAVAILABLE, "the control group did not answer in time")));
        Futures.whenDone(result, (_, _) -> timeout.cancel());
        return result;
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

    List<String> members() {
        return copy.catalog().nodes().stream()
                .filter(node -> !node.isRetired())
                .map(NodeEntry::id)
                .toList();
    }

    /** A node that was retired behind a cut does not know it, and so still trusts its copy. */
    List<String> mayServe() {
        return Stream.concat(members().stream(), copy.catalog().unconfirmedLeavers().stream())
                .toList();
    }

    CompletableFuture<ByteReader> fetch(String peer) {
        return askPeer(peer, ControlRequest.FETCH, _ -> {});
    }

    /** @param peer null for the control leader */
    private CompletableFuture<ByteReader> takeUpdate(ByteReader reply, @Nullable String peer, long deadline) {
        Update update = Update.read(reply);
        copy.take(update);
        if (update instanceof Update.Withheld withheld
                && withheld.version() > copy.catalog().version()
                && !copy.showsFork(update)) {
            copy.noteFarBehind(withheld.version());
            pieces.fetch(() -> sourcesOf(withheld, peer));
            throw stillFetching();
        }
        return update instanceof Update.Partial partial
                ? fetchUpTo(partial.version(), peer, deadline).thenApply(_ -> reply)
                : CompletableFuture.completedFuture(reply);
    }

    /** All the replies that were cut short share one fetch of the rest. */
    private CompletableFuture<Void> fetchUpTo(long version, @Nullable String peer, long deadline) {
        if (copy.catalog().version() >= version) {
            return CompletableFuture.completedFuture(null);
        }
        if (nextChanges.isDone()) {
            long before = copy.catalog().version();
            CompletableFuture<ByteReader> reply = peer == null
                    ? callLeader(ControlRequest.MORE_CHANGES.request(before))
                    : callPeer(peer, ControlRequest.FETCH.request(before));
            nextChanges = reply.thenAccept(in -> {
                copy.take(Update.read(in));
                if (copy.catalog().version() == before) {
                    throw stillFetching();
                }
            });
        }
        return await(nextChanges, deadline).thenCompose(_ -> fetchUpTo(version, peer, deadline));
    }

    private static ServiceException stillFetching() {
        return new ServiceException(Failure.UNAVAILABLE, "this node is fetching the directory");
    }

    /** Any node comes first, so that many that have fallen behind do not all fetch from the control group. */
    private List<CatalogPieces.Source> sourcesOf(Update.Withheld withheld, @Nullable String peer) {
        long next = copy.catalog().version() + 1;
        String any = anyOf(knownNodes());
        return List.of(
                new CatalogPieces.Source(
                        ControlRequest.PIECE,
                        Math.max(next, withheld.nearVersion()),
                        request -> callPeer(any, request)),
                peer == null
                        ? new CatalogPieces.Source(ControlRequest.LEADERS_PIECE, next, this::callLeader)
                        : new CatalogPieces.Source(ControlRequest.PIECE, next, request -> callPeer(peer, request)));
    }

    private CompletableFuture<ByteReader> callLeader(ByteWriter request) {
        return Objects.requireNonNull(groupCalls)
                .toLeader(ShardEntry.CONTROL_GROUP, Method.CONTROL, request, loop.millis() + ROUND_MILLIS);
    }

    private CompletableFuture<ByteReader> callPeer(String peer, ByteWriter request) {
        return calls.call(peer, Method.CONTROL, request, ROUND_MILLIS);
    }

    private String anyOf(List<String> nodes) {
        return nodes.get(loop.random().nextInt(nodes.size()));
    }
}
