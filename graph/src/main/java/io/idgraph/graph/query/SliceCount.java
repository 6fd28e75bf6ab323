package io.idgraph.graph.query;

import io.idgraph.graph.answer.Stats;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.graph.slice.RecordSurvey;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.LargeRecord;
import io.idgraph.wire.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Works out the {@link Stats} that a slice had when this was made, in short steps, while writes go on. */
public final class SliceCount implements AutoCloseable {
    private static final int RECENT_TYPES = 64;
    private static final int RECORDS_PER_STEP = 256;

    private final Stats stats = new Stats();
    private final List<RecordSurvey> surveys = new ArrayList<>(2);

    // An identifier of each type met lately, and how many more there were. This spares making each one's type a string.
    private final byte[] @Nullable [] samples = new byte[RECENT_TYPES][];
    private final long[] sampled = new long[RECENT_TYPES];

    private long work;

    private SliceCount(Slice slice) {
        surveys.add(slice.survey(Table.PROFILES, new RecordSurvey.Visitor() {
            @Override
            public void bytes(byte[] record, int offset, int length) {
                if (PackedProfile.isPacked(record, offset)) {
                    countPacked(record, offset);
                } else {
                    count(Profile.read(slice.keys(), new ByteReader(record, offset, length)));
                }
            }

            @Override
            public void live(LargeRecord record) {
                count((Profile) record);
            }
        }));
    }

    public static SliceCount of(Slice slice) {
        var count = new SliceCount(slice);
        count.surveys.add(slice.survey(Table.PAIRS, RecordSurvey.ofValues(count::countPair)));
        return count;
    }

    /** Their held pairs are in the slices, and the home's table of pairs has other things. */
    public static SliceCount ofGiants(Home home) {
        return new SliceCount(home.giants());
    }

    /** Whether the slice was closed too soon. */
    public boolean isCutShort() {
        return surveys.stream().anyMatch(RecordSurvey::isCutShort);
    }

    /** Looks at about this many records and members. Gives the result once there is one. It must not be cut short. */
    public @Nullable Stats advance(int aboutWork) {
        work = 0;
        for (RecordSurvey survey : surveys) {
            while (!survey.isDone()) {
                if (work >= aboutWork) {
                    return null;
                }
                int keys = survey.step(Math.min(aboutWork, RECORDS_PER_STEP));
                work += 1 + keys;
            }
        }
        for (int slot = 0; slot < RECENT_TYPES; slot++) {
            flush(slot);
        }
        return stats;
    }

    @Override
    public void close() {
        surveys.forEach(RecordSurvey::close);
    }

    private void countPacked(byte[] record, int offset) {
        int size = PackedProfile.size(record, offset);
        stats.addProfile(size);
        work += size;
        int at = offset + PackedProfile.headLength(record, offset);
        for (int member = 0; member < size; member++) {
            countIdentifier(record, at);
            at += PackedIdentifier.length(record, at);
        }
    }

    private void count(Profile profile) {
        stats.addProfile(profile.size());
        Profile twin = profile.twin();
        if (twin != null) {
            stats.addProfile(twin.size());
        }
        IdentifierList members = profile.members();
        work += members.slots();
        for (int member = 0; member < members.slots(); member++) {
            if (!members.isHole(member)) {
                countIdentifier(members.array(), members.offset(member));
            }
        }
    }

    private void countIdentifier(byte[] bytes, int offset) {
        int slot = PackedIdentifier.typeHash(bytes, offset) & (RECENT_TYPES - 1);
        byte[] sample = samples[slot];
        if (sample == null || PackedIdentifier.compareTypes(sample, 0, bytes, offset) != 0) {
            flush(slot);
            samples[slot] = Arrays.copyOfRange(bytes, offset, offset + PackedIdentifier.length(bytes, offset));
        }
        sampled[slot]++;
    }

    private void flush(int slot) {
        byte[] sample = samples[slot];
        if (sample != null) {
            stats.addIdentifiers(PackedIdentifier.type(sample, 0), sampled[slot]);
        }
        samples[slot] = null;
        sampled[slot] = 0;
    }

    private void countPair(byte[] value) {
        Claim held = Claim.read(value, false);
        HoldReason reason = held == null ? null : held.reason();
        if (reason != null) {
            stats.addHeldPair(reason);
        }
    }
}
