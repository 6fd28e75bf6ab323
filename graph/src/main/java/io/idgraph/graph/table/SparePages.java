package io.idgraph.graph.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** The free pages of all of a node's loops, so that what one frees is room for the others. Any thread may call it. */
public final class SparePages {
    private final LongArrayList pages = new LongArrayList();

    /** A page lasts as long as its source, and may end up in any of the pools. */
    private final List<FreshPages> sources = new ArrayList<>();

    synchronized FreshPages newSource(Executor background) {
        sources.add(new FreshPages(background));
        return sources.getLast();
    }

    synchronized void give(long page) {
        pages.add(page);
    }

    /** 0 if there is none. */
    synchronized long take() {
        return pages.isEmpty() ? 0 : pages.popLong();
    }
}
