package io.idgraph.cluster.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.World;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Blocks' buffers live long enough to be promoted, so each one that is dropped brings a full collection nearer. */
class BlockBuffersTest {
    private static final int TENANTS = 20;

    private final World world = new World(1);
    private final ScratchFile scratch;

    BlockBuffersTest() throws IOException {
        scratch = new ScratchFile(world.addMachine("n0").start().disk());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aHistoryThatKeepsSiftingUsesTheSameFewBuffersAndLosesNoByte(long seed) {
        var random = new Random(seed);
        var history = new History(
                scratch,
                1_000,
                (_, _) -> {
                    throw new AssertionError("a record of one event cannot be cut");
                },
                _ -> false,
                ArchiveHold.none(),
                damage -> {
                    throw new AssertionError(damage);
                });
        long[] positions = new long[TENANTS];
        Set<byte[]> buffers = Collections.newSetFromMap(new IdentityHashMap<>());

        for (int record = 0; record < 30_000; record++) {
            int tenant = random.nextInt(10) > 0 ? 1 : random.nextInt(1, TENANTS);
            byte[] content = contentOf(tenant, ++positions[tenant]);
            ByteWriter block = history.append(tenant, positions[tenant], 1, ChainLink.NONE, content.length)
                    .raw(content);
            if (block.array().length == ScratchFile.BUFFER_BYTES) {
                buffers.add(block.array());
            }
            world.runFor(1);
        }

        assertThat(buffers.size()).isLessThanOrEqualTo(10);
        for (int tenant = 2; tenant < TENANTS; tenant++) {
            long position = history.droppedThrough().get(tenant);
            var page = new ByteWriter();
            world.await(history.page(tenant, position, Long.MAX_VALUE, 1_000, page, Runnable::run), 1_000);
            for (byte[] content : contentsIn(page.reader())) {
                assertThat(content).isEqualTo(contentOf(tenant, ++position));
            }
            assertThat(position).isEqualTo(positions[tenant]);
        }
    }

    @Test
    void aDroppedBlockKeepsItsBufferUntilItsLastReaderIsDone() {
        var block = new Block(scratch, null);
        List<byte[]> written = new ArrayList<>();
        ByteWriter buffer = null;
        for (int position = 1; position <= 40; position++) {
            written.add(contentOf(1, position));
            buffer = block.add(1, position, 1, ChainLink.NONE, written.getLast().length)
                    .raw(written.getLast());
        }
        block.retain();

        block.release();

        assertThat(scratch.borrowBuffer()).isNotSameAs(buffer);
        List<byte[]> read = new ArrayList<>();
        assertThat(block.visit(records -> read.addAll(contentsIn(records)), _ -> {}))
                .isCompleted();
        assertThat(read).containsExactlyElementsOf(written);
        block.release();
        assertThat(scratch.borrowBuffer()).isSameAs(buffer);
    }

    private static byte[] contentOf(int tenant, long position) {
        var random = new Random(position * TENANTS + tenant);
        byte[] content = new byte[2_000 + random.nextInt(2_000)];
        random.nextBytes(content);
        return content;
    }

    private static List<byte[]> contentsIn(ByteReader records) {
        List<byte[]> contents = new ArrayList<>();
        while (records.hasMore()) {
            ByteReader content = HistoryRecord.read(records).content();
            contents.add(content.raw(content.remaining()));
        }
        return contents;
    }
}
