package io.idgraph.checks.storms;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.load.BatchOrder;
import io.idgraph.testkit.load.Load;
import io.idgraph.testkit.load.Measurement;
import io.idgraph.testkit.model.Change;
import io.idgraph.testkit.traffic.MergeRaces;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Racing merges. Afterwards every ID that any lookup showed must still lead to the right profile. */
final class Races {
    private static final int SENDERS = 48;
    private static final int READERS = 16;
    private static final int ROUNDS_MAX = 20;

    private final Scene scene;
    private long batchesSent;
    private long merges;

    Races(Scene scene) {
        this.scene = scene;
    }

    /** How many links merge depends on how the races go, so more are sent until the model has counted enough. */
    void play() throws IOException {
        int wanted = scene.strength().merges();
        scene.rage(() -> race(wanted));
        for (int round = 1; countMerges() < wanted && round < ROUNDS_MAX; round++) {
            race(wanted - merges);
        }
        scene.report(Figure.atLeast("merges", countMerges(), wanted));
        followIds(scene.record().idsSeen());
    }

    private void race(long mergesWanted) throws IOException {
        long end = batchesSent + MergeRaces.batchesFor(mergesWanted);
        var order = BatchOrder.counting(batchesSent, end, 1);
        batchesSent = end;
        var sent = new Measurement();
        scene.driver(SENDERS).run(new Load(new MergeRaces(scene.tenant()), order, 0, 0, Load.NO_LIMIT), sent);
        scene.report(Figure.of("events_per_s", sent.eventsPerSecond()));
        scene.report(Figure.atMost("unanswered_requests", sent.failedAttempts.sum(), 0));
        scene.report(Figure.atMost("longest_write_ms", sent.longestWrite.get() / 1e6, Api.ANSWER_TIME.toNanos() / 1e6));
    }

    private long countMerges() throws IOException {
        scene.record()
                .verify(model -> merges += model.lastChanges().stream()
                        .filter(change -> change.kind() == Change.Kind.MERGED)
                        .count());
        return merges;
    }

    private void followIds(List<String> ids) throws IOException {
        var dangling = new LongAdder();
        Workers.forEach(ids, READERS, id -> {
            var request = Request.profile(scene.tenant().name(), id, true, Read.LATEST);
            Read.ById answer = Answers.byId(id, scene.api().insist(request)).answer();
            if (answer.profile() == null) {
                dangling.increment();
            }
            scene.record().verifyAtEnd(answer);
        });
        scene.report(Figure.atLeast("ids_followed", ids.size(), 1));
        scene.report(Figure.atMost("dangling_ids", dangling.sum(), 0));
    }
}
