package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.rules.Repeats;
import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.RemoteRepeats;
import io.idgraph.graph.table.RepeatCache;
import io.idgraph.wire.ByteReader;
import java.util.Arrays;
import java.util.List;

/**
 * What the slices have told a home's leader of repeats, so that it need not ask again. The entry that results says what it
 * would have said anyway, and so no other replica needs this.
 *
 * <p>A slice's answer holds for the same plain link on the same day, until an epoch reshapes the profile. Epochs that have
 * run must be shown to {@link #forgetReshaped}, and {@link CatchUp} sees to those that run after a draft was screened.
 */
public final class KnownRepeats {
    private final Keys keys;
    private final RemoteRepeats cache;
    private final RepeatCache.Entry entry = new RepeatCache.Entry();
    private final EventCursor[] window = new EventCursor[RemoteRepeats.LINKS_MAX];
    private final long[] firstHashes = new long[window.length];
    private final long[] secondHashes = new long[window.length];

    public KnownRepeats(Keys keys, Memory memory) {
        this.keys = keys;
        cache = new RemoteRepeats(memory);
        Arrays.setAll(window, _ -> new EventCursor());
    }

    /** Sets aside the events that need no question. The draft must be made from a view no later than the last epoch shown. */
    public ScreenedEvents screen(List<EventBatch> batches) {
        var screened = new ScreenedEvents(keys, batches);
        if (cache.isEmpty()) {
            return screened;
        }
        int count = 0;
        for (EventBatch batch : batches) {
            for (EventCursor last = batch.start(window[count], 0); window[count].nextAfter(last); ) {
                last = window[count];
                hash(last, count);
                count = count + 1 < window.length ? count + 1 : sort(window.length, screened);
            }
        }
        sort(count, screened);
        Arrays.stream(window).forEach(EventCursor::clear);
        return screened;
    }

    /** Remembers the settled repeats. The epochs must be all that have run after the view that the slices were asked about. */
    public void learn(EpochPlan answered, List<WriteSetIndex> since) {
        var recorded = new RecordedPairs(keys, answered.readSet);
        var repeats = new SettledRepeats(answered.repeats);
        int first = 0;
        for (EventBatch batch : answered.batches()) {
            EventCursor link = batch.cursor();
            int end = first + batch.count();
            for (int i = answered.settled.nextSetBit(first);
                    i >= 0 && i < end;
                    i = answered.settled.nextSetBit(i + 1)) {
                long handle = repeats.next();
                entry.key = keys.profile(handle);
                if (repeats.readMembers(entry) && !WriteSetIndex.anyReshapes(since, entry.key)) {
                    link.advanceTo(i - first);
                    // If such a link came to the rules after all, they would miss the record.
                    if (isPlain(link) && !recorded.includeOneOf(link)) {
                        hash(link, 0);
                        cache.remember(firstHashes[0], secondHashes[0], handle, entry);
                    }
                }
            }
            first = end;
        }
    }

    public void forgetReshaped(ByteReader writeSet) {
        for (var mutation = new MutationCursor(writeSet); !cache.isEmpty() && mutation.next(); ) {
            if (mutation.meaning() == MutationCursor.Meaning.RESHAPES_PROFILE) {
                cache.forget(mutation.key());
            }
        }
    }

    /** Must be its last call. */
    public void clear() {
        cache.clear();
    }

    /** Returns how many are left in the window. */
    private int sort(int count, ScreenedEvents into) {
        cache.findAll(firstHashes, secondHashes, count);
        for (int i = 0; i < count; i++) {
            if (cache.wasFound(i) && isPlain(window[i])) {
                into.addKnown(cache.read(i, entry), entry);
            } else {
                into.addUnknown(window[i]);
            }
        }
        return 0;
    }

    /** A later day can mean more than higher marks, so it makes another link. */
    private void hash(EventCursor link, int place) {
        int start = link.identifierOffset(0);
        int end = link.identifierOffset(link.identifierCount());
        firstHashes[place] = Keys.publicHash(link.array(), start, end);
        secondHashes[place] = keys.hash(link.array(), start, end) + 2 * Marks.dayOf(link.ts());
    }

    private static boolean isPlain(EventCursor event) {
        return Repeats.mayBeSettled(event) && !event.is(Flags.CONFIRMED) && PackedProfile.holdsMark(event.ts());
    }
}
