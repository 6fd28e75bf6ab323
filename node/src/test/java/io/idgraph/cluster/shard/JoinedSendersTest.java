package io.idgraph.cluster.shard;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.history.EffectiveLog;
import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.History;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JoinedSendersTest {
    @Test
    void partsOfThreeKeysShareARecordAndKeepTheirSenders() {
        var replica = new LoneShard(ShardSettings.defaults());
        replica.create(1);
        replica.run(LoneShard.together(List.of(
                replica.entryOf(Map.of(1, List.of(link(1, "cookie:a")))),
                replica.entryOf(Map.of(1, List.of(link(2, "cookie:a")))),
                replica.entryOf(Map.of(1, List.of(link(3, "cookie:a"), link(3, "cookie:b")))))));

        List<HistoryRecord> log = recordsOf(replica.shard.histories().log());
        assertThat(log).hasSize(1);
        assertThat(LogEntry.decode(log.getFirst()))
                .map(entry -> entry.origin().key())
                .containsExactly(1L, 2L, 3L, 3L);
        assertThat(recordsOf(replica.shard.histories().effective()).stream().flatMap(EffectiveLog::entries))
                .map(entry -> entry.origin().key())
                .containsExactly(1L, 3L);
    }

    private static List<HistoryRecord> recordsOf(History history) {
        var page = new ByteWriter();
        history.page(1, 1, Long.MAX_VALUE, 1_000, page, Runnable::run).join();
        return FeedPage.read(FeedPage.End.UNKNOWN, page.reader()).records();
    }
}
