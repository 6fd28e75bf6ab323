package io.idgraph.cluster.gateway;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.read.ViewReply;
import io.idgraph.cluster.shard.ReadWindow;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.Publication;
import io.idgraph.control.api.Directory;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.replication.LeaderClaim;
import io.idgraph.replication.TermSurvey;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Proves the default lookups that have come to one loop together, with one packet each way to each node concerned. The leaders of
 * spread tenants' homes give their views at once, and a {@link TermSurvey} meanwhile checks that they, and this loop, still lead.
 *
 * <p>It tries once. A lookup that gets no proof goes to {@link TenantReader#lookUp}, which finds leaders and waits out elections.
 */
final class ReadRounds {
    private static final long VIEWS_MILLIS_MAX = 250;

    private final Loop loop;
    private final Calls calls;
    private final Directory directory;
    private final Shards shards;
    private final RoundPace pace;
    private final OfNode ofNode;
    private @Nullable Round gathering;

    /** Where a spread tenant's home seemed to be. */
    record Home(Address address, String leader) {}

    /** Those of all the node's loops. */
    private static final class OfNode {
        final List<ReadRounds> all = new CopyOnWriteArrayList<>();
    }

    ReadRounds(Loop loop, Calls calls, Directory directory, Shards shards, RoundPace pace) {
        this.loop = loop;
        this.calls = calls;
        this.directory = directory;
        this.shards = shards;
        this.pace = pace;
        ofNode = shards.siblings().shared(OfNode.class, OfNode::new);
        ofNode.all.add(this);
    }

    Loop loop() {
        return loop;
    }

    /** Those of the loop that has the window. Any thread. */
    ReadRounds having(ReadWindow window) {
        for (ReadRounds sibling : ofNode.all) {
            if (sibling.loop.equals(window.loop())) {
                return sibling;
            }
        }
        throw new IllegalStateException("the window is of no loop of this node");
    }

    /**
     * Those that should ask this leader, so that the node sends it one question. Loops are paired by their index, which spares the
     * leader's own node a message. Any thread.
     */
    ReadRounds asking(String leader) {
        return ofNode.all.get(LoopIds.indexOf(leader) % ofNode.all.size());
    }

    /** As {@link ReadWindow#untilLatest}. */
    CompletableFuture<Void> untilLatest(ReadWindow window) {
        var latest = new CompletableFuture<Void>();
        join().windows.computeIfAbsent(window.shard(), _ -> new ArrayList<>()).add(new WindowRead(window, latest));
        return latest;
    }

    /** Where a default lookup of these keys can read the slices. Null if an epoch that they lack may affect it. */
    CompletableFuture<@Nullable ReadPoint> newestPoint(Home home, Publication known, long[] keys) {
        ViewQuestion question = join().views
                .computeIfAbsent(home.leader, _ -> new LinkedHashMap<>())
                .computeIfAbsent(home.address, _ -> new ViewQuestion(known));
        int first = question.keys.size();
        if (first + keys.length > ViewReply.KEYS_MAX) {
            return CompletableFuture.completedFuture(null);
        }
        question.keys.addElements(first, keys);
        return question.reply.thenApply(reply -> reply.pointFor(IdentityService.LATEST, first, first + keys.length));
    }

    /** A round that has left is too old for a new read. */
    private Round join() {
        pace.countReader();
        Round round = gathering;
        if (round == null) {
            round = new Round();
            gathering = round;
            pace.askSoon(round::leave);
        }
        return round;
    }

    private record WindowRead(ReadWindow window, CompletableFuture<Void> latest) {}

    private static final class ViewQuestion {
        final Publication known;
        final LongArrayList keys = new LongArrayList();
        final CompletableFuture<ViewReply> reply = new CompletableFuture<>();

        ViewQuestion(Publication known) {
            this.known = known;
        }
    }

    private final class Round {
        /** By shard. */
        final Map<Integer, List<WindowRead>> windows = new LinkedHashMap<>();

        /** By leader. */
        final Map<String, Map<Address, ViewQuestion>> views = new LinkedHashMap<>();

        void leave() {
            gathering = null;
            TermSurvey survey = shards.surveyTerms(subjects());
            List<CompletableFuture<?>> steps = new ArrayList<>();
            views.forEach((leader, questions) -> {
                ask(leader, questions, survey);
                questions.values().forEach(question -> steps.add(question.reply));
            });
            windows.forEach((shard, reads) -> steps.add(prove(shard, reads, survey)));
            Futures.whenDone(
                    CompletableFuture.allOf(steps.toArray(CompletableFuture[]::new)), (_, _) -> survey.close());
        }

        private List<TermSurvey.Subject> subjects() {
            Map<Integer, TermSurvey.Subject> byShard = new LinkedHashMap<>();
            views.forEach((leader, questions) -> questions
                    .keySet()
                    .forEach(home -> byShard.computeIfAbsent(
                            home.shard(), shard -> new TermSurvey.Subject(shard, leader, directory.nodesOf(shard)))));
            windows.keySet()
                    .forEach(shard -> byShard.put(
                            shard, new TermSurvey.Subject(shard, calls.localNode(), directory.nodesOf(shard))));
            return List.copyOf(byShard.values());
        }

        /** The tenants catch up while the survey is under way. */
        private CompletableFuture<Void> prove(int shard, List<WindowRead> reads, TermSurvey survey) {
            CompletableFuture<LeaderClaim> claim =
                    Futures.attempt(() -> shards.leader(shard).group().claim());
            CompletableFuture<Void> confirmed = claim.thenCompose(survey::confirm);
            for (WindowRead read : reads) {
                Futures.forward(
                        claim.thenCompose(_ -> read.window.untilCaughtUp()).thenCompose(_ -> confirmed), read.latest);
            }
            return confirmed;
        }

        private void ask(String leader, Map<Address, ViewQuestion> questions, TermSurvey survey) {
            var request = new ByteWriter().varint(questions.size());
            questions.forEach((home, question) -> ViewReply.writeKeys(
                    question.keys.toLongArray(),
                    home.writeTo(request).zigzag(Publication.placedEpochOf(question.known))));
            CompletableFuture<Void> taken = calls.call(leader, Method.CLAIM_VIEWS, request, VIEWS_MILLIS_MAX)
                    .thenAccept(reply -> questions.values().forEach(question -> take(reply, question, survey)));
            Futures.whenDone(taken, (_, failure) -> {
                if (failure != null) {
                    questions.values().forEach(question -> question.reply.complete(ViewReply.none()));
                }
            });
        }

        private static void take(ByteReader in, ViewQuestion question, TermSurvey survey) {
            LeaderClaim claim = in.optional(LeaderClaim::read);
            if (claim == null) {
                question.reply.complete(ViewReply.none());
            } else {
                ViewReply reply = ViewReply.read(in, question.known);
                Futures.forward(survey.confirm(claim).thenApply(_ -> reply), question.reply);
            }
        }
    }
}
