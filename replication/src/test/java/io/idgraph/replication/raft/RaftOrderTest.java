package io.idgraph.replication.raft;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.idgraph.replication.log.GroupLog;
import io.idgraph.replication.log.GroupLogs;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RaftOrderTest {
    private final RaftOrder order = new RaftOrder(7);

    @ParameterizedTest
    @CsvSource({
        "1, 2, 1, 1, the term fell",
        "2, 1, 1, 2, the commit index fell",
        "2, 4, 1, 2, the commit index is past the log's end",
        "2, 2, 1, 3, the log has an entry of a later term",
        "3, 2, 3, 3, a committed entry was replaced",
        "2, 2, 1, 1, a leader's entry was replaced in its term"
    })
    void aStepThatUndoesAnEarlierOneIsRefused(int term, long commitIndex, int secondTerm, int thirdTerm, String why) {
        order.check(GroupLogs.withTerms(1, 1, 2), 2, 2, true);
        GroupLog after = GroupLogs.withTerms(1, secondTerm, thirdTerm);

        assertThatIllegalStateException()
                .isThrownBy(() -> order.check(after, term, commitIndex, false))
                .withMessage(why + " in group 7");
    }
}
