package io.idgraph.control.node;

import io.idgraph.control.api.Feature;
import io.idgraph.control.api.StallReport;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Lists;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.Stall;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Both ends of asking every node for its stalled groups. It needs no control group, which may be one of them. A group
 * that some node leads or reopens needs nothing, whatever a leftover replica of it believes.
 */
public final class StallSurvey {
    static final String STALLED_SHARD = "stalled_shard";

    /** An order that lay longer than this in a paused node's socket has been given up, and must not act. */
    private static final long ORDER_LASTS_MILLIS = 2_500;

    private final ControlLink link;
    private final List<Stall> stalls = new ArrayList<>();
    private final Set<Integer> led = new HashSet<>();
    private final Copies copies = new Copies();
    private final List<String> silent;

    /** When each node answered, by its own loop's clock. */
    private final Map<String, Long> answerMillis = new HashMap<>();

    private StallSurvey(ControlLink link) {
        this.link = link;
        silent = new ArrayList<>(link.knownNodes());
    }

    /** Answers {@link ControlRequest#STALLS}, {@link ControlRequest#ACCEPT_LOSS} or {@link ControlRequest#VOUCH}. */
    public static void answer(
            ControlRequest ask,
            ByteReader in,
            Replicas replicas,
            Catalog catalog,
            Consumer<List<String>> onVouch,
            long nowMillis,
            ByteWriter out) {
        if (ask != ControlRequest.STALLS && (replicas.self() == null || nowMillis > in.zigzag())) {
            throw new ServiceException(
                    Failure.UNAVAILABLE, "the order came too late, or the node is still reading its disk");
        }
        if (ask == ControlRequest.ACCEPT_LOSS) {
            List<Integer> groups = Lists.readShards(in);
            List<String> gone = Lists.readNodes(in);
            replicas.acceptLoss(groups, gone);
            in.list(Stall::read).forEach(stall -> Copies.acceptLoss(stall, gone, replicas, catalog));
        } else if (ask == ControlRequest.VOUCH) {
            replicas.vouch();
            onVouch.accept(in.hasMore() ? Lists.readNodes(in) : List.of());
        }
        out.zigzag(nowMillis).list(stallsOf(replicas, catalog).toList(), Stall::write);
        Lists.writeShards(
                replicas.groups().stream()
                        .filter(Group::isLeader)
                        .map(Group::id)
                        .toList(),
                out);
        Copies.write(replicas, catalog, out);
    }

    public static List<Problem> problems(Replicas replicas, Catalog catalog, IntPredicate isLed) {
        return stallsOf(replicas, catalog)
                .filter(stall -> !isLed.test(stall.group()))
                .map(StallSurvey::problemOf)
                .toList();
    }

    static Problem problemOf(Stall stall) {
        return new Problem(
                STALLED_SHARD,
                (stall.group() == ShardEntry.CONTROL_GROUP ? "The control group" : "Shard " + stall.group())
                        + " serves nothing: "
                        + stall.explanation());
    }

    /** A shard that never opened has no tenant, and another is made in its stead. */
    private static Stream<Stall> stallsOf(Replicas replicas, Catalog catalog) {
        return replicas.stalls().stream().filter(stall -> !catalog.isUnborn(stall.group()));
    }

    static CompletableFuture<StallSurvey> of(ControlLink link) {
        return new StallSurvey(link).gather(node -> link.askPeer(node, ControlRequest.STALLS, _ -> {}));
    }

    StallReport report() {
        Set<Integer> reopening =
                stalls.stream().filter(Stall::isReopening).map(Stall::group).collect(Collectors.toSet());
        return new StallReport(
                Stream.concat(stalls.stream(), copies.ofShardsWithoutAny().stream())
                        .filter(stall -> !led.contains(stall.group()))
                        .filter(stall -> stall.isReopening() || !reopening.contains(stall.group()))
                        .sorted(Comparator.comparingInt(Stall::group))
                        .toList(),
                silent);
    }

    /** Only for the groups that this survey found stalled. */
    CompletableFuture<StallSurvey> acceptLoss(List<String> nodes) {
        List<String> gone = LoopIds.within(
                nodes,
                Stream.of(
                                nodes.stream(),
                                link.knownNodes().stream(),
                                report().stalls().stream().flatMap(stall -> stall.absent().stream()))
                        .flatMap(loops -> loops));
        List<Integer> groups = report().stalls().stream().map(Stall::group).toList();
        return order(ControlRequest.ACCEPT_LOSS, link.knownNodes(), out -> {
            Lists.writeShards(groups, out);
            Lists.writeNodes(gone, out);
            out.list(copies.ofShardsWithoutAny(), Stall::write);
        });
    }

    CompletableFuture<StallSurvey> vouch(List<String> nodes, int level) {
        return order(ControlRequest.VOUCH, LoopIds.within(nodes, link.knownNodes().stream()), out -> {
            if (Feature.HISTORY_HOLDS.isOnAt(level)) {
                Lists.writeNodes(nodes, out);
            }
        });
    }

    /** Surveys again the nodes that have answered, and gives those named the order. */
    private CompletableFuture<StallSurvey> order(ControlRequest ask, List<String> nodes, Consumer<ByteWriter> body) {
        return new StallSurvey(link).gather(node -> {
            Long answered = answerMillis.get(node);
            if (answered == null) {
                return ServiceException.failed(Failure.UNAVAILABLE, "a node did not answer");
            }
            return nodes.contains(node)
                    ? link.askPeer(
                            node,
                            ask,
                            out -> out.zigzag(answered + ORDER_LASTS_MILLIS).add(body))
                    : link.askPeer(node, ControlRequest.STALLS, _ -> {});
        });
    }

    private CompletableFuture<StallSurvey> gather(Function<String, CompletableFuture<ByteReader>> ask) {
        List<CompletableFuture<Boolean>> answers = List.copyOf(silent).stream()
                .map(node -> ask.apply(node)
                        .thenApply(reply -> {
                            answerMillis.put(node, reply.zigzag());
                            stalls.addAll(reply.list(Stall::read));
                            led.addAll(Lists.readShards(reply));
                            copies.read(node, reply);
                            return silent.remove(node);
                        })
                        .exceptionally(Futures.fallingBackTo(() -> false)))
                .toList();
        return Futures.all(answers).thenApply(_ -> this);
    }
}
