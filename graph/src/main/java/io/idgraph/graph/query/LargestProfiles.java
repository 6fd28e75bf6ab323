package io.idgraph.graph.query;

import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.TopList;
import io.idgraph.graph.state.TopListRefill;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** Reads one page for a {@link TopListRefill}: from one slice, and then the giants with the same keys. */
public final class LargestProfiles {
    /** The tenant's writes wait for a page. */
    private static final int PROFILES_PER_PAGE = 8192;

    private static final int PROFILES_PER_STEP = 512;

    private final List<TopList.Entry> largest = new ArrayList<>();
    private long nextKey;

    private LargestProfiles() {}

    /** The tenant must not change meanwhile. */
    public static ScatterGather<TopListRefill.Page> page(ReadPlanner reads, long fromKey) {
        Rounds rounds = reads.rounds();
        var found = new LargestProfiles();
        rounds.askOwnerOf(fromKey, ReadOp.LARGEST_PROFILES, (ofSlice, _) -> {
                    found.take(ofSlice);
                    rounds.ask(Placement.HOME, ReadOp.LARGEST_PROFILES, (ofGiants, _) -> found.take(ofGiants))
                            .varint(fromKey)
                            .varint(found.nextKey);
                })
                .varint(fromKey)
                .varint(rounds.endOfRange(fromKey));
        return rounds.gather(() -> new TopListRefill.Page(rounds.position, fromKey, found.nextKey, found.largest));
    }

    static void answer(Slice slice, ByteReader in, ByteWriter out) {
        long key = in.varint();
        long end = Math.min(in.varint(), Keys.END);
        var largest = new TopList();
        var reader = new ProfileReader();
        var spare = new Profile(slice.keys());
        for (int seen = 0; key < end && seen < PROFILES_PER_PAGE; seen += PROFILES_PER_STEP) {
            key = slice.walk(Table.PROFILES, key, PROFILES_PER_STEP, profileKey -> {
                if (profileKey < end && reader.peek(slice, profileKey)) {
                    Profile profile = reader.unpack(spare);
                    offer(profile, largest);
                    Profile twin = profile.twin();
                    if (twin != null) {
                        offer(twin, largest);
                    }
                }
            });
        }
        out.list(largest.all(), TopList.Entry::writeTo).varint(Math.min(key, end));
    }

    private static void offer(Profile profile, TopList largest) {
        if (largest.admits(profile.size())) {
            largest.put(new TopList.Entry(
                    profile.id(), profile.size(), profile.members().get(profile.owner())));
        }
    }

    private void take(ByteReader in) {
        largest.addAll(in.list(TopList.Entry::read));
        nextKey = in.varint();
    }
}
