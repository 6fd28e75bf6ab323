package io.idgraph.cluster.history;

import static io.idgraph.cluster.TestCluster.link;
import static io.idgraph.cluster.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.rules.Rules;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.simulated.AllocationLimit;
import io.idgraph.simulated.Mutator;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Damages what a history file holds behind its checksums. Reading it may throw or give other answers. It must not hang
 * a node or fill its memory.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HistoryFuzzTest {
    private static final int MUTANTS = 4_000 * Mutator.EFFORT;
    private static final Keys KEYS = new Keys(7);
    private static final EventBatch EVENTS = EventBatch.of(List.of(
                    link(1, "login:a", "cookie:1", "crm_id:00ff"),
                    link(2, "cookie:2", "email:zoë@example.com"),
                    link(3, "cookie:1", "cookie:2"),
                    link(4, "login:b", "cookie:1"),
                    operator(Op.UNLINK, "u", 5, "cookie:1", "cookie:2"),
                    operator(Op.ERASE, "e", 6, "login:a")))
            .from(Origin.system(9));

    private final Mutator mutator = new Mutator(new SplittableRandom(1));
    private final Decided decided = decide();

    @Test
    void recordsOfEvents() {
        ByteWriter content =
                LogRecords.beginEvents(new ByteWriter()).add(EVENTS::writeTo).raw(decided.effects());
        fuzzLog(new HistoryRecord(1, EVENTS.count(), EVENTS.count(), content.reader()));
    }

    @Test
    void recordsOfPolicies() {
        fuzzLog(LogRecords.of(1, new LogEntry.OfPolicy(3, Policy.DEFAULT, false, Origin.system(9))));
    }

    @Test
    void recordsOfChanges() {
        byte[] changes = decided.changes();
        fuzz(new HistoryRecord(1, EVENTS.count(), changes.length, new ByteReader(changes))::writeTo, in -> {
            ByteReader later = Feed.CHANGES.after(HistoryRecord.read(in), 2).content();
            Changes.decode(KEYS, later.raw(later.remaining()));
        });
    }

    @Test
    void theIndexOfAFile() {
        var index = new Extents.Builder();
        IntStream.range(1, 4).forEach(tenant -> index.add(LogRecords.of(tenant, EVENTS, 6), 1, 16, 100));
        fuzz(index.build()::writeTo, in -> Extents.read(in).hasAnyThrough(2, 3));
    }

    private void fuzzLog(HistoryRecord sound) {
        fuzz(sound::writeTo, in -> {
            var record = HistoryRecord.read(in);
            LogRecords.decode(record);
            LogRecords.decode(Feed.LOG.after(record, 2));
        });
    }

    private void fuzz(Consumer<ByteWriter> sample, Consumer<ByteReader> read) {
        byte[] sound = new ByteWriter().add(sample).toBytes();
        read.accept(new ByteReader(sound));
        int[] refused = {0};
        for (int i = 0; i < MUTANTS; i++) {
            byte[] mutant = mutator.mutate(sound);
            AllocationLimit.check(HexFormat.of().formatHex(mutant), () -> {
                try {
                    read.accept(new ByteReader(mutant));
                } catch (RuntimeException failsTheRead) {
                    refused[0]++;
                }
            });
        }
        assertThat(refused[0]).isBetween(MUTANTS / 20, MUTANTS - MUTANTS / 20);
    }

    private static Decided decide() {
        var memory = new Memory();
        try (var home = new Home(KEYS, memory);
                var slice = new Slice(KEYS, memory)) {
            return Rules.decide(home, slice, EVENTS, 0, null, Long.MAX_VALUE);
        }
    }
}
