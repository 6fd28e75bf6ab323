package io.idgraph.graph.query;

import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Scan;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.slice.WriteWatcher;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every profile of a slice as it was when the export was opened, in pages, while writes go on. A write ahead of the
 * cursor first puts the old profile aside; a repeated link does not, since it changes no members.
 */
public final class ProfileExport implements Scan, WriteWatcher {
    private static final long BYTES_ASIDE_MAX = 64 << 20;
    private static final int BYTES_PER_DONE_KEY = 16;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int KEYS_PER_STEP = 1024;

    private final Slice slice;
    private final long bytesAsideMax;
    private final ProfileIds ids;
    private final ProfileReader reader = new ProfileReader();
    private final Profile spare;
    private final LongArrayFIFOQueue listedKeys = new LongArrayFIFOQueue();
    private final LongOpenHashSet doneAhead = new LongOpenHashSet();
    private final ArrayDeque<byte[]> pages = new ArrayDeque<>();
    private final ByteWriter page = new ByteWriter();
    private long bytesInPages;
    /** All keys below this are done. */
    private long cursor;

    private long listedUpTo;
    private @Nullable String failure;

    public ProfileExport(Slice slice) {
        this(slice, BYTES_ASIDE_MAX);
    }

    /** Exports the giants, which no slice has. */
    public ProfileExport(Home home) {
        this(home.giants());
    }

    ProfileExport(Slice slice, long bytesAsideMax) {
        this.slice = slice;
        this.bytesAsideMax = bytesAsideMax;
        ids = new ProfileIds(slice.keys());
        spare = new Profile(slice.keys());
        slice.watch(this);
    }

    /** The profiles of a page, with their members. */
    public static List<ProfileView> decode(byte[] page) {
        List<ProfileView> profiles = new ArrayList<>();
        for (ByteReader in = new ByteReader(page); in.hasMore(); ) {
            profiles.add(ProfileView.read(in));
        }
        return profiles;
    }

    /**
     * {@inheritDoc}
     *
     * @throws IllegalStateException if the export cannot be completed. The message is meant for the user
     */
    @Override
    public byte @Nullable [] next() {
        if (failure != null) {
            throw new IllegalStateException(failure);
        }
        while (pages.isEmpty() && cursor < Keys.END) {
            step();
        }
        if (pages.isEmpty() && page.size() > 0) {
            finishPage();
        }
        byte[] ready = pages.poll();
        bytesInPages -= ready == null ? 0 : ready.length;
        return ready;
    }

    @Override
    public void beforeWrite(Table table, long key) {
        if (table == Table.PROFILES && key >= cursor && doneAhead.add(key)) {
            add(key);
            if (bytesInPages + (long) BYTES_PER_DONE_KEY * doneAhead.size() > bytesAsideMax) {
                fail("the export was read too slowly for the rate at which profiles change");
            }
        }
    }

    @Override
    public void beforeMarksChange(long profileKey) {}

    @Override
    public void sliceClosed() {
        if (cursor < Keys.END) {
            fail("the profiles moved to another node during the export");
        }
    }

    @Override
    public void close() {
        fail("the export is closed");
    }

    private void step() {
        if (listedKeys.isEmpty()) {
            cursor = listedUpTo;
            if (cursor < Keys.END) {
                listedUpTo = slice.walk(Table.PROFILES, cursor, KEYS_PER_STEP, listedKeys::enqueue);
            }
            return;
        }
        long key = listedKeys.dequeueLong();
        cursor = key + 1;
        if (!doneAhead.remove(key)) {
            add(key);
        }
    }

    private void add(long key) {
        if (reader.peek(slice, key)) {
            Profile profile = reader.unpack(spare);
            ProfileView.write(ids, profile, true, page);
            Profile twin = profile.twin();
            if (twin != null) {
                ProfileView.write(ids, twin, true, page);
            }
            if (page.size() >= PAGE_BYTES) {
                finishPage();
            }
        }
    }

    private void finishPage() {
        pages.add(page.toBytes());
        bytesInPages += page.size();
        page.resize(0);
    }

    private void fail(String why) {
        failure = why;
        slice.unwatch(this);
        pages.clear();
        doneAhead.clear();
        doneAhead.trim();
    }
}
