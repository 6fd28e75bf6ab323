package io.idgraph.graph.spread;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.spread.EpochPlan.ShardMarks;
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
    private final List<Written> since;
    private final BitSet settled;
    private final ByteWriter news = new ByteWriter();
    /** Of the unsettled events' identifiers, pairs and ops. */
    private final LongOpenHashSet keysRead;

    private final LongOpenHashSet profilesRead;
    private final LongOpenHashSet profilesUnsettled = new LongOpenHashSet();

    /** The epochs come oldest first. */
    CatchUp(Keys keys, EpochDraft draft, List<Written> since) {
        this.keys = keys;
        this.draft = draft;
        this.since = since;
        settled = (BitSet) draft.plan().settled.clone();
        int events = draft.plan().unsettledEvents();
        keysRead = new LongOpenHashSet(3 * events, 0.5f);
        profilesRead = new LongOpenHashSet(events, 0.5f);
    }

    EpochPlan run() {
        EpochPlan plan = draft.plan();
        plan.readSet.forEach(part -> Mutations.forEach(new ByteReader(part), (effect, key, _) -> {
            if (effect == Mutations.Effect.RESHAPES_PROFILE) {
                profilesRead.add(key);
            }
        }));
        gatherKeys(plan.batches());
        since.forEach(this::addIndexAndPairs);
        addProfiles();
        List<byte[]> readSet = new ArrayList<>(plan.readSet);
        readSet.add(news.toBytes());
        List<ShardMarks> marks = profilesUnsettled.isEmpty()
                ? plan.marks
                : plan.marks.stream().map(this::stillSettled).toList();
        return new EpochPlan(plan.batches(), settled, readSet, marks, null);
    }

    private void gatherKeys(List<EventBatch> batches) {
        ByteReader handles = new ByteReader(draft.settledHandles());
        EventKeys eventKeys = new EventKeys(keys);
        int number = 0;
        for (EventBatch batch : batches) {
            for (EventCursor event = batch.cursor(); event.next(); number++) {
                if (settled.get(number) && unsettleIfReshaped(event, handles.varint())) {
                    settled.clear(number);
                }
                if (!settled.get(number)) {
                    eventKeys.forEach(event, (_, key) -> keysRead.add(key));
                }
            }
        }
    }

    private boolean unsettleIfReshaped(EventCursor link, long handle) {
        long profileKey = keys.profile(handle);
        boolean reshaped = false;
        for (int i = 0; i < since.size(); i++) {
            reshaped |= since.get(i).reshapes(profileKey);
        }
        if (reshaped) {
            profilesUnsettled.add(profileKey);
            for (int i = 0; i < link.identifierCount(); i++) {
                addHint(keys.identifier(link.array(), link.identifierOffset(i), link.identifierLength(i)), handle);
            }
        }
        return reshaped;
    }

    private void addIndexAndPairs(Written epoch) {
        for (int i = 0; i < epoch.additions.size(); i++) {
            if (keysRead.contains(epoch.additions.key(i))) {
                addHint(epoch.additions.key(i), epoch.additions.value(i));
            }
        }
        for (int i = 0; i < epoch.entries.size(); i++) {
            if (keysRead.contains(epoch.entries.key(i))) {
                epoch.copy(epoch.entries.value(i), news);
            }
        }
    }

    private void addHint(long key, long handle) {
        Mutations.addToIndex(news, key, handle);
        profilesRead.add(keys.profile(handle));
    }

    /** Marks name members by number, so those from before a profile's newest record do not fit it. */
    private void addProfiles() {
        List<ByteWriter> marks = new ArrayList<>();
        for (Written epoch : since.reversed()) {
            marks.add(marksOfProfilesRead(epoch));
            profilesRead.removeIf((long key) -> {
                long place = epoch.recordOf(key);
                if (place != Written.NOWHERE) {
                    epoch.copy(place, news);
                }
                return place != Written.NOWHERE;
            });
        }
        marks.forEach(raised -> news.raw(raised.array(), 0, raised.size()));
    }

    private ByteWriter marksOfProfilesRead(Written epoch) {
        ByteWriter raised = new ByteWriter();
        for (int i = 0; i < epoch.marks.size(); i++) {
            if (profilesRead.contains(epoch.marks.key(i))) {
                epoch.copy(epoch.marks.value(i), raised);
            }
        }
        return raised;
    }

    private ShardMarks stillSettled(ShardMarks marks) {
        ByteWriter kept = new ByteWriter(marks.mutations().length);
        Mutations.forEach(new ByteReader(marks.mutations()), (_, key, start) -> {
            if (!profilesUnsettled.contains(key)) {
                Mutations.copy(marks.mutations(), (int) start, kept);
            }
        });
        return new ShardMarks(marks.shard(), kept.toBytes());
    }
}
