package io.idgraph.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class OpenTransactionsTest {
    private final TopicPartition partition = new TopicPartition("events", 0);
    private final List<String> log = new ArrayList<>();
    private long committedEnd;
    private long end;
    private final OpenTransactions transactions = new OpenTransactions(
            _ -> Map.of(partition, new OffsetAndMetadata(committedEnd)),
            _ -> Map.of(partition, new OffsetAndMetadata(end)),
            log::add);

    @Test
    void oneThatStaysOpenIsLoggedOnce() {
        check(3, 5);
        check(3, 6);
        check(3, 9);

        assertThat(log).singleElement().asString().contains("events-0", "offset 3");
    }

    @Test
    void thoseThatEndInTimeAreNot() {
        check(3, 5);
        check(6, 8);
        check(9, 9);
        check(9, 9);

        assertThat(log).isEmpty();
    }

    private void check(long committed, long all) {
        committedEnd = committed;
        end = all;
        transactions.check(Set.of(partition));
    }
}
