package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Makes a draft right for the state after some later epochs. Each of the draft's answers may show its slice before,
 * between or after those epochs.
 *
 * <p>That is enough because an epoch writes a profile whole, and the rules take an index entry only as a hint, which
 * they check against the profile. So the read set gets every entry that the epochs added for its identifiers, and the
 * newest record of every profile that it has or that those entries lead to. Outdated entries do no harm. A settled
 * repeat stays settled unless its profile has been reshaped.
 */
final class CatchUp {
    private final Keys keys;
    private final EpochDraft draft;
    private final List<WriteSetIndex> since;
    private final BitSet settled;
    private final ByteWriter news = new ByteWriter();
    private final Footprint footprint;
    private final LongOpenHashSet profilesRead;
    private final KeyFilter everRead;

    /** The epochs come oldest first. */
    CatchUp(Keys keys, EpochDraft draft, List<WriteSetIndex> since) {
        this.keys = keys;
        this.draft = draft;
        this.since = since;
        settled = (BitSet) draft.plan().settled.clone();
        footprint = draft.footprint();
        profilesRead = new LongOpenHashSet(draft.plan().unsettledEvents(), 0.5f);
        everRead = new KeyFilter(2 * draft.plan().unsettledEvents());
    }

    EpochPlan run() {
        EpochPlan plan = draft.plan();
        for (ByteReader part : plan.readSet) {
            for (var mutation = new MutationCursor(part); mutation.next(); ) {
                if (mutation.meaning() == MutationCursor.Meaning.RESHAPES_PROFILE) {
                    noteRead(mutation.key());
                }
            }
        }
        ByteReader repeats = repeatsStillSettled();
        since.forEach(this::addIndexAndPairs);
        addProfiles();
        footprint.addMembers(keys, news.reader());
        List<ByteReader> readSet = new ArrayList<>(plan.readSet);
        readSet.add(news.reader());
        return EpochPlan.ofEvents(plan.batches(), settled, repeats, readSet);
    }

    /** Nearly all are, so it walks a batch only as far as it must. */
    private ByteReader repeatsStillSettled() {
        SettledRepeats repeats = new SettledRepeats(draft.plan().repeats);
        ByteWriter kept = new ByteWriter(draft.plan().repeats.remaining());
        KeyFilter mayBeReshaped = WriteSetIndex.filterOfReshaped(since);
        int first = 0;
        for (EventBatch batch : draft.plan().batches()) {
            EventCursor link = batch.cursor();
            int end = first + batch.count();
            for (int i = settled.nextSetBit(first); i >= 0 && i < end; i = settled.nextSetBit(i + 1)) {
                long handle = repeats.next();
                long key = keys.profile(handle);
                if (!mayBeReshaped.mayContain(key) || !WriteSetIndex.anyReshapes(since, key)) {
                    repeats.copyTo(kept);
                    continue;
                }
                link.advanceTo(i - first);
                settled.clear(i);
                unsettle(keys, link, handle, footprint, news);
                noteRead(key);
            }
            first = end;
        }
        return kept.reader();
    }

    /** Lets the rules find a repeat's identifiers, and later epochs' writes to its pairs. */
    static void unsettle(Keys keys, EventCursor link, long handle, Footprint footprint, ByteWriter readSet) {
        new EventKeys(keys).forEach(link, (table, key) -> {
            footprint.add(key);
            if (table == Table.INDEX) {
                Mutations.addToIndex(readSet, key, handle);
            }
        });
    }

    private void addIndexAndPairs(WriteSetIndex epoch) {
        for (int i = 0; i < epoch.additions.size(); i++) {
            if (footprint.mayContain(epoch.additions.key(i))) {
                addHint(epoch.additions.key(i), epoch.additions.value(i));
            }
        }
        for (int i = 0; i < epoch.entries.size(); i++) {
            if (footprint.mayContain(epoch.entries.key(i))) {
                epoch.copy(epoch.entries.value(i), news);
            }
        }
    }

    private void addHint(long key, long handle) {
        Mutations.addToIndex(news, key, handle);
        noteRead(keys.profile(handle));
    }

    private void noteRead(long profileKey) {
        profilesRead.add(profileKey);
        everRead.add(profileKey);
    }

    /** Marks name members by number, so those from before a profile's newest record do not fit it. */
    private void addProfiles() {
        var marks = new ByteWriter();
        for (WriteSetIndex epoch : since.reversed()) {
            epoch.copyMarks(everRead, profilesRead, marks);
            profilesRead.removeIf((long key) -> {
                long place = epoch.recordOf(key);
                if (place != WriteSetIndex.NOWHERE) {
                    epoch.copy(place, news);
                }
                return place != WriteSetIndex.NOWHERE;
            });
        }
        news.raw(marks.array(), 0, marks.size());
    }
}
