package io.idgraph.graph.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LastBlocksTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # The first of either end to follow it stands in
            0, 20, 0, -1, true
            5, 20, 5, 5, true
            0, 20, 0, 20, true
            0, 20, 0, 30, true
            0, 20, 0, 15, false
            15, 20, 0, -1, false
            0, 20, 15, 30, false
            0, 5, 0, -1, false
            # An end has had that block
            10, 20, 0, -1, false
            0, 20, 0, 10, false
            0, 20, 10, 30, false
            # An end may have had it
            20, 20, 0, -1, false
            0, 20, 30, 30, false
            """)
    void aBlockAtTen(long earlier, long last, long otherEarlier, long otherLast, boolean standsIn) {
        assertThat(new LastBlocks(earlier, last).standsInFor(10, new LastBlocks(otherEarlier, otherLast)))
                .isEqualTo(standsIn);
    }

    @Test
    void theyAreStored() {
        var twice = Identifier.of("device:twice");
        var stated = Identifier.of("device:stated");
        var list = new Blocklist(new Keys(1));
        list.block(twice, 10, 1);
        list.unblock(twice);
        list.block(twice, 20, 2);
        list.block(twice, 30, 3);
        list.restate(stated, 40, 4);
        var out = new ByteWriter();
        list.writeTo(out, 0, list.size());

        var read = new Blocklist(new Keys(1));
        read.readMore(new ByteReader(out.toBytes()));

        assertThat(read.lastBlocksOf(twice)).isEqualTo(new LastBlocks(10, 20));
        assertThat(read.lastBlocksOf(stated)).isEqualTo(new LastBlocks(40, 40));
    }
}
