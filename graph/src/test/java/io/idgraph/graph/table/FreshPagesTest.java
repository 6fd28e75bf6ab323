package io.idgraph.graph.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FreshPagesTest {
    @Test
    void preparingAHugePageLateChangesNothingInIt() {
        List<Runnable> tasks = new ArrayList<>();
        var fresh = new FreshPages(tasks::add);
        try {
            long[] pages = LongStream.generate(fresh::take).limit(1_000).toArray();
            LongStream.of(pages).forEach(page -> Native.putLong(page, page));

            tasks.forEach(Runnable::run);

            assertThat(tasks).hasSizeBetween(7, 8);
            assertThat(pages).doesNotHaveDuplicates();
            assertThat(LongStream.of(pages).map(Native::getLong).toArray()).isEqualTo(pages);
        } finally {
            Reference.reachabilityFence(fresh);
        }
    }
}
