package io.idgraph.graph.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MemoryTest {
    @Test
    void pagesAreMadeResidentInTheBackgroundWithoutHarmToThoseInUse() {
        List<Runnable> background = new ArrayList<>();
        var memory = new Memory(background::add);
        long[] pages = LongStream.generate(() -> memory.allocate(Memory.PAGE_BYTES))
                .limit((48 << 20) / Memory.PAGE_BYTES)
                .toArray();
        for (long page : pages) {
            Native.putLong(page, page);
        }

        background.forEach(Runnable::run);

        assertThat(background).hasSizeGreaterThan(20);
        assertThat(LongStream.of(pages).map(Native::getLong).toArray()).isEqualTo(pages);
        assertThat(memory.pooledBytes()).isEqualTo(48 << 20);
    }
}
