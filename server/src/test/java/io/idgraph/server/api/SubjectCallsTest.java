package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Link;
import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.table.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubjectCallsTest {
    @Test
    void onlyAFinishedSearchCallsAnIdentifierUnknown() {
        assertThat(statusIfNothingIsFoundBefore(Keys.END)).isEqualTo(404);
        assertThat(statusIfNothingIsFoundBefore(Keys.END / 2)).isEqualTo(200);
    }

    @Test
    void aPairThatChangesDuringTheWalkIsListedOnceOrTheAnswerIsTruncated() {
        List<Identifier> pair = List.of(Identifier.of("login:ada"), Identifier.of("cookie:c"));
        var linked = new Subject(
                1, null, List.of(new Link(pair.getFirst(), pair.getLast(), 1L)), List.of(), List.of(), false);
        var retracted = new Subject(2, null, List.of(), List.of(), List.of(), false);
        for (Subject last : List.of(linked, retracted)) {
            var reads = List.of(retracted, last).iterator();
            var walks = List.of(new RetractionPage(List.of(), Keys.END), new RetractionPage(List.of(pair), Keys.END))
                    .iterator();

            var kept = new SubjectCalls.Search(_ -> completedFuture(walks.next()), _ -> completedFuture(reads.next()))
                    .after(linked, 2)
                    .join();

            assertThat(kept.subject().links().size() + kept.retracted().pairs().size())
                    .isOne();
            assertThat(kept.retracted().isLast()).isEqualTo(last.equals(retracted));
        }
    }

    private static int statusIfNothingIsFoundBefore(long key) {
        var nobody = new Subject(1, null, List.of(), List.of(), List.of(), false);
        return SubjectCalls.answer(new SubjectCalls.Kept(nobody, new RetractionPage(List.of(), key)))
                .status()
                .code();
    }
}
