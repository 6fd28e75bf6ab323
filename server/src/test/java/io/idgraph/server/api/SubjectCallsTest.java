package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.answer.Subject;
import io.idgraph.graph.table.Keys;
import java.util.List;
import org.junit.jupiter.api.Test;

class SubjectCallsTest {
    @Test
    void onlyAFinishedSearchCallsAnIdentifierUnknown() {
        assertThat(statusIfNothingIsFoundBefore(Keys.END)).isEqualTo(404);
        assertThat(statusIfNothingIsFoundBefore(Keys.END / 2)).isEqualTo(200);
    }

    private static int statusIfNothingIsFoundBefore(long key) {
        var nobody = new Subject(1, null, List.of(), List.of(), List.of(), false);
        return SubjectCalls.answer(new SubjectCalls.Kept(nobody, new RetractionPage(List.of(), key)))
                .status()
                .code();
    }
}
