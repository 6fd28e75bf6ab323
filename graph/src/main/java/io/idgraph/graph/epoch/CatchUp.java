package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
    private final List<WriteSetIndex> since;
    private final ByteWriter news = new ByteWriter();
    private final Footprint footprint;
    private final LongSet profilesRead;
    /** If set, a quicker filter than the footprint of the keys that the events look up. */
    private @Nullable KeyFilter lookedUp;

    private final EventKeys eventKeys;

    /** The epochs come oldest first. The footprint and the set of profiles are changed. */
    CatchUp(Keys keys, Footprint footprint, LongSet profilesRead, List<WriteSetIndex> since) {
        this.keys = keys;
        this.since = since;
        this.footprint = footprint;
        this.profilesRead = profilesRead;
        eventKeys = new EventKeys(keys);
    }

    void useFilter(KeyFilter keysLookedUp) {
        lookedUp = keysLookedUp;
    }

    /** For a plan that has all its events. */
    EpochPlan run(EpochPlan plan) {
        BitSet settled = (BitSet) plan.settled.clone();
        ByteReader repeats = repeatsStillSettled(plan, settled);
        List<ByteReader> readSet = new ArrayList<>(plan.readSet);
        readSet.add(news());
        return EpochPlan.ofEvents(plan.batches(), settled, repeats, readSet);
    }

    /** The last part of the read set. Every repeat that needs it must have been unsettled. */
    ByteReader news() {
        since.forEach(this::addIndexAndPairs);
        addProfiles();
        footprint.addMembers(keys, news.reader());
        return news.reader();
    }

    /** Nearly all are, so it walks a batch only as far as it must. */
    private ByteReader repeatsStillSettled(EpochPlan plan, BitSet settled) {
        SettledRepeats repeats = new SettledRepeats(plan.repeats);
        ByteWriter kept = new ByteWriter(plan.repeats.remaining());
        int first = 0;
        for (EventBatch batch : plan.batches()) {
            EventCursor link = batch.cursor();
            int end = first + batch.count();
            for (int i = settled.nextSetBit(first); i >= 0 && i < end; i = settled.nextSetBit(i + 1)) {
                long handle = repeats.next();
                if (!isReshaped(keys.profile(handle))) {
                    repeats.copyTo(kept);
                    continue;
                }
                while (link.index() < i - first) {
                    link.next();
                }
                settled.clear(i);
                unsettle(link, handle);
            }
            first = end;
        }
        return kept.reader();
    }

    private boolean isReshaped(long profileKey) {
        boolean reshaped = false;
        for (int i = 0; i < since.size(); i++) {
            reshaped |= since.get(i).reshapes(profileKey);
        }
        return reshaped;
    }

    void unsettle(EventCursor link, long handle) {
        eventKeys.forEach(link, (table, key) -> {
            footprint.add(key);
            if (lookedUp != null) {
                lookedUp.add(key);
            }
            if (table == Table.INDEX) {
                addHint(key, handle);
            }
        });
    }

    private void addIndexAndPairs(WriteSetIndex epoch) {
        for (int i = 0; i < epoch.additions.size(); i++) {
            if (mayBeLookedUp(epoch.additions.key(i))) {
                addHint(epoch.additions.key(i), epoch.additions.value(i));
            }
        }
        for (int i = 0; i < epoch.entries.size(); i++) {
            if (mayBeLookedUp(epoch.entries.key(i))) {
                epoch.copy(epoch.entries.value(i), news);
            }
        }
    }

    private boolean mayBeLookedUp(long key) {
        return lookedUp != null ? lookedUp.mayContain(key) : footprint.mayContain(key);
    }

    private void addHint(long key, long handle) {
        Mutations.addToIndex(news, key, handle);
        profilesRead.add(keys.profile(handle));
    }

    /** Marks name members by number, so those from before a profile's newest record do not fit it. */
    private void addProfiles() {
        List<ByteWriter> marks = new ArrayList<>();
        var mayBeRead = new KeyFilter(profilesRead.size());
        profilesRead.forEach(mayBeRead::add);
        for (WriteSetIndex epoch : since.reversed()) {
            marks.add(marksOfProfilesRead(epoch, mayBeRead));
            for (int i = 0; i < epoch.replaced.size(); i++) {
                long key = epoch.replaced.getLong(i);
                if (mayBeRead.mayContain(key) && profilesRead.remove(key)) {
                    epoch.copy(epoch.recordOf(key), news);
                }
            }
        }
        marks.forEach(raised -> news.raw(raised.array(), 0, raised.size()));
    }

    private ByteWriter marksOfProfilesRead(WriteSetIndex epoch, KeyFilter mayBeRead) {
        ByteWriter raised = new ByteWriter();
        for (int i = 0; i < epoch.marks.size(); i++) {
            if (mayBeRead.mayContain(epoch.marks.key(i)) && profilesRead.contains(epoch.marks.key(i))) {
                epoch.copy(epoch.marks.value(i), raised);
            }
        }
        return raised;
    }
}
