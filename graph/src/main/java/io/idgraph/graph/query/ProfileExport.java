package io.idgraph.graph.query;

import io.idgraph.graph.profile.MemberListing;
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
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Every profile of a slice as it was when the export was opened, in pages, while writes go on. A write ahead of the
 * cursor first puts the old profile aside; a repeated link does not, since it changes no members.
 */
public final class ProfileExport implements Scan, WriteWatcher {
    /** Only a giant can be larger, and a giant stays in place while it is listed. */
    private static final int WHOLE_PROFILE_BYTES_MAX = 1 << 20;

    private static final int BYTES_PER_DONE_KEY = 16;
    private static final int PAGE_BYTES = 128 << 10;
    private static final int KEYS_PER_STEP = 1024;

    private final Slice slice;
    private final LongPredicate mayPutAside;
    private final ProfileIds ids;
    private final ProfileReader reader = new ProfileReader();
    private final Profile spare;
    private final LongArrayFIFOQueue listedKeys = new LongArrayFIFOQueue();
    private final LongOpenHashSet doneAhead = new LongOpenHashSet();
    private final ArrayDeque<byte[]> pages = new ArrayDeque<>();
    private final ByteWriter page = new ByteWriter();

    /** The giant at the cursor, and its twin. Their pieces come before any page. */
    private final ArrayDeque<MemberListing> listings = new ArrayDeque<>(2);

    private long listingKey;
    private long bytesInPages;
    /** All keys below this are done. */
    private long cursor;

    private long listedUpTo;
    private @Nullable String failure;

    public ProfileExport(Slice slice) {
        this(slice, _ -> true);
    }

    /** Exports the giants, which no slice has. */
    public ProfileExport(Home home) {
        this(home.giants());
    }

    /** The export fails as soon as it may not hold as many bytes as it needs. */
    public ProfileExport(Slice slice, LongPredicate mayPutAside) {
        this.slice = slice;
        this.mayPutAside = mayPutAside;
        ids = new ProfileIds(slice.keys());
        spare = new Profile(slice.keys());
        slice.watch(this);
    }

    /** The profiles of a page, with their members. */
    public static List<ProfileView> decode(byte[] page) {
        List<ProfileView> profiles = new ArrayList<>();
        for (ByteReader in = new ByteReader(page); in.hasMore(); ) {
            profiles.add(ProfileView.readExported(in));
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
        while (pages.isEmpty() && listings.isEmpty() && cursor < Keys.END) {
            step();
        }
        if (!listings.isEmpty()) {
            byte[] piece = listings.getFirst().nextPiece(PAGE_BYTES);
            listings.removeIf(listing -> !listing.hasMore());
            return piece;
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
        if (table != Table.PROFILES) {
            return;
        }
        if (key == listingKey && !listings.isEmpty()) {
            cutUp(listings).reversed().forEach(pages::addFirst);
            listings.clear();
        } else if (key >= cursor && doneAhead.add(key)) {
            List<MemberListing> ahead = new ArrayList<>(0);
            add(key, ahead);
            pages.addAll(cutUp(ahead));
        }
    }

    /** The memory that writes have made it hold. */
    public long bytesAside() {
        return bytesInPages + (long) BYTES_PER_DONE_KEY * doneAhead.size();
    }

    @Override
    public void beforeMarksChange(long profileKey) {}

    @Override
    public void sliceClosed() {
        if (cursor < Keys.END || !listings.isEmpty()) {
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
            listingKey = key;
            add(key, listings);
        }
    }

    private void add(long key, Collection<MemberListing> giants) {
        if (!reader.peek(slice, key)) {
            return;
        }
        Profile profile = reader.unpack(spare);
        Profile twin = profile.twin();
        for (Profile each : twin == null ? List.of(profile) : List.of(profile, twin)) {
            if (each.members().byteSize() > WHOLE_PROFILE_BYTES_MAX) {
                giants.add(new MemberListing(ids, each));
            } else {
                ProfileView.writeExported(ids, each, page);
            }
        }
        if (page.size() >= PAGE_BYTES) {
            finishPage();
        }
    }

    /** Fails the export, and gives nothing, unless there is room for the pieces beside all that is held already. */
    private List<byte[]> cutUp(Collection<MemberListing> giants) {
        long bytes = bytesAside();
        for (MemberListing giant : giants) {
            bytes += giant.bytesLeft();
        }
        if (!mayPutAside.test(bytes)) {
            fail("the export was read too slowly for the rate at which profiles change");
            return List.of();
        }
        List<byte[]> pieces = new ArrayList<>();
        for (MemberListing giant : giants) {
            while (giant.hasMore()) {
                pieces.add(giant.nextPiece(PAGE_BYTES));
                bytesInPages += pieces.getLast().length;
            }
        }
        return pieces;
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
        listings.clear();
        bytesInPages = 0;
        doneAhead.clear();
        doneAhead.trim();
    }
}
