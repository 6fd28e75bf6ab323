package io.idgraph.graph.table;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.concurrent.Executor;

/**
 * Takes the pages of a {@link Memory} from the system, in ever larger chunks. The first use of a huge page can take 5 ms
 * on a virtual machine, so another thread has the system provide the next one while this one fills.
 */
final class FreshPages {
    private static final int FIRST_CHUNK_BYTES = 64 << 10;
    private static final int LARGEST_CHUNK_BYTES = 64 << 20;
    private static final long NO_CHUNK = 0;
    private static final Cleaner CLEANER = Cleaner.create();

    private final Executor background;
    private long nextPage;
    private long chunkEnd;
    private long nextChunk = NO_CHUNK;
    private int nextChunkBytes = FIRST_CHUNK_BYTES;

    FreshPages(Executor background) {
        this.background = background;
    }

    long take() {
        if (nextPage + Memory.PAGE_BYTES + Prefetch.REACH_BYTES > chunkEnd) {
            nextPage = nextChunk();
            chunkEnd = nextPage + nextChunkBytes;
            nextChunk = NO_CHUNK;
            nextChunkBytes = Math.min(nextChunkBytes * 2, LARGEST_CHUNK_BYTES);
        }
        long page = nextPage;
        nextPage += Memory.PAGE_BYTES;
        if (nextChunkBytes > Native.HUGE_PAGE_BYTES && page % Native.HUGE_PAGE_BYTES == 0) {
            prepare(page + Native.HUGE_PAGE_BYTES < chunkEnd ? page + Native.HUGE_PAGE_BYTES : nextChunk());
        }
        return page;
    }

    private long nextChunk() {
        if (nextChunk == NO_CHUNK) {
            long chunk = Native.allocate(nextChunkBytes);
            CLEANER.register(this, () -> Native.free(chunk));
            nextChunk = chunk;
        }
        return nextChunk;
    }

    private void prepare(long hugePage) {
        background.execute(() -> {
            try {
                Native.makeResident(hugePage, Native.HUGE_PAGE_BYTES);
            } finally {
                Reference.reachabilityFence(this);
            }
        });
    }
}
