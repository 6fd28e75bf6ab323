package io.idgraph.cluster.read;

import io.idgraph.cluster.admission.ReadMeter;
import io.idgraph.cluster.api.ChangeSurvey;
import io.idgraph.cluster.api.ChangeSurvey.Verdict;
import io.idgraph.cluster.history.FeedNews;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.SharedScan;
import io.idgraph.cluster.read.ReadMessages.AwaitFeedNews;
import io.idgraph.cluster.shard.Histories;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.FormerHome;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the readers that follow many tenants' changes. It answers only the plain cases, and leaves the rest to {@link HistoryReads}. */
public record ChangeSurveys(Loop loop, Shards shards, ReadMeter meter) {
    private static final long WAIT_MILLIS = 1_000;

    /** How long a tenant with a backlog may hold up the others. */
    private static final long CATCH_UP_MILLIS = 100;

    /** The end is null for a tenant that must be read alone. */
    private record Answer(FeedPage.@Nullable End end, boolean hasChanges, ByteWriter records) {
        void writeTo(ByteWriter out) {
            if (end == null) {
                out.constant(Verdict.READ_ALONE);
            } else if (hasChanges && records.size() == 0) {
                out.constant(Verdict.LATER);
            } else {
                end.writeTo(out.constant(Verdict.PAGE)).nested(records.reader());
            }
        }
    }

    public void serve(Calls calls) {
        calls.serve(Method.SURVEY_CHANGES, (_, in) -> survey(ChangeSurvey.read(in)));
        calls.serve(Method.AWAIT_FEED_NEWS, (_, in) -> {
            var request = AwaitFeedNews.read(in);
            return shards.leader(request.shard())
                    .histories()
                    .news()
                    .after(request.after(), loop, WAIT_MILLIS)
                    .thenApply(report -> report.writeTo(new ByteWriter()));
        });
    }

    private CompletableFuture<ByteWriter> survey(ChangeSurvey survey) {
        Shard shard = shards.leader(survey.shard());
        return shard.group().readBarrier().thenCompose(_ -> {
            FeedNews.Mark mark = shard.histories().news().mark(loop);
            List<CompletableFuture<Answer>> answers = survey.places().stream()
                    .map(place -> onceCaughtUp(shard, place))
                    .toList();
            return Futures.allEnded(answers)
                    .thenCompose(_ -> read(
                            shard,
                            survey,
                            mark,
                            answers.stream().map(CompletableFuture::join).toList()));
        });
    }

    private static CompletableFuture<Answer> onceCaughtUp(Shard shard, ChangeSurvey.Place place) {
        TenantReplica tenant = shard.tenant(place.tenant());
        return tenant == null || !tenant.hasWork()
                ? CompletableFuture.completedFuture(look(shard, tenant, place))
                : tenant.catchesUpWithin(CATCH_UP_MILLIS)
                        .exceptionally(_ -> false)
                        .thenApply(inTime -> look(shard, inTime ? tenant : null, place));
    }

    private static Answer look(Shard shard, @Nullable TenantReplica tenant, ChangeSurvey.Place place) {
        History changes = shard.histories().changes();
        HomeReplica home = tenant == null ? null : tenant.ownership().active();
        if (home == null || !hasOrderedAllAfter(home, place.after()) || !changes.keeps(place.tenant(), place.after())) {
            return new Answer(null, false, new ByteWriter(0));
        }
        var end = new FeedPage.End(
                home.chain().changesDigest(),
                changes.lastPosition(place.tenant()),
                home.rules().position());
        return new Answer(end, end.lastEntry() > place.after(), new ByteWriter(0));
    }

    private static boolean hasOrderedAllAfter(HomeReplica home, long position) {
        List<FormerHome> formers = home.formerHomes();
        return position <= home.rules().position()
                && !home.hasLost(position)
                && (formers.isEmpty() || formers.getLast().throughPosition() <= position);
    }

    private CompletableFuture<ByteWriter> read(
            Shard shard, ChangeSurvey survey, FeedNews.Mark mark, List<Answer> answers) {
        var pages = new SharedScan(shard.histories().changes(), survey.bytesWanted());
        // No tenant pays for a reader of many.
        int payer = answers.size() == 1 ? survey.places().getFirst().tenant() : -shard.id();
        return meter.runInSteps(payer, steps -> {
            steps.execute(() -> {
                // So that it is not always the same tenants that are left for later.
                int first = loop.random().nextInt(Math.max(1, answers.size()));
                for (int i = 0; i < answers.size(); i++) {
                    Answer answer = answers.get((first + i) % answers.size());
                    ChangeSurvey.Place place = survey.places().get((first + i) % answers.size());
                    if (answer.hasChanges) {
                        pages.add(
                                place.tenant(),
                                place.after(),
                                (long) survey.limit() * Histories.BYTES_PER_CHANGE,
                                answer.records);
                    }
                }
            });
            return pages.fill(steps)
                    .thenApply(_ -> mark.writeTo(new ByteWriter()).list(answers, Answer::writeTo));
        });
    }
}
