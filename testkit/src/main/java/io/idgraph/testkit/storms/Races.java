package io.idgraph.testkit.storms;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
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

    private final Scene scene;

    Races(Scene scene) {
        this.scene = scene;
    }

    void play() throws IOException {
        scene.rage(this::race);
        var merges = new LongAdder();
        scene.record()
                .verify(model -> model.lastChanges().stream()
                        .filter(change -> change.kind() == Change.Kind.MERGED)
                        .forEach(_ -> merges.increment()));
        scene.report(Figure.atLeast("merges", merges.sum(), scene.strength().merges()));
        followIds(scene.record().idsSeen());
    }

    private void race() throws IOException {
        var sent = new Measurement();
        scene.driver(SENDERS)
                .run(Load.all(new MergeRaces(scene.tenant(), scene.strength().merges())), sent);
        scene.report(Figure.of("events_per_s", sent.eventsPerSecond()));
        scene.report(Figure.atMost("unanswered_requests", sent.failedAttempts.sum(), 0));
        scene.report(
                Figure.atMost("longest_write_ms", sent.longestWrite.get() / 1e6, (double) Api.ANSWER_TIME.toMillis()));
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
