package io.idgraph.graph.rules;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.RepeatCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs a window of events ahead of the rules, and has a {@link Prefetcher} pull what they will read into the processor's
 * cache. Most batches have only a few events, so a window may span those of many tenants. It never changes a result.
 */
public final class LookAhead {
    static final int EVENTS_MAX = 64;
    private static final int EVENTS_MIN = 16;

    /** What a new link costs. A window that outlasts its turn has to be fetched again. */
    private static final int WORK_PER_EVENT = 5;

    /** Events that the rules are about to be given. */
    record Part(Home home, Slice slice, EventBatch batch, int firstEvent) {}

    final @Nullable RepeatCache cache;

    private final Prefetcher prefetcher;
    private final Scouted[] window = new Scouted[EVENTS_MAX];
    private final List<Part> parts = new ArrayList<>();

    /** Where in the window each part starts, and the last one ends. */
    private final int[] starts = new int[EVENTS_MAX + 1];

    private int expectedEvents;
    private int nextPart;
    private int next;
    private int windowEnd;
    private int mostScouted;

    /** The cache is for slices that keep their profiles in tables, which an epoch's does not. */
    public LookAhead(@Nullable RepeatCache cache) {
        this.cache = cache;
        Arrays.setAll(window, _ -> new Scouted());
        prefetcher = new Prefetcher(window, cache);
    }

    public boolean hasRoom() {
        return expectedEvents < EVENTS_MAX;
    }

    /** Announces a batch, while it {@link #hasRoom}. It may then be run in its turn, later, or not at all. */
    public void expect(Home home, Slice slice, EventBatch batch) {
        parts.add(new Part(home, slice, batch, 0));
        expectedEvents += Math.max(1, batch.count());
    }

    /** Must come after the last {@link #expect}, and before the rules run. If a flaw in a batch makes it throw, {@link #clear} it. */
    public void fetch() {
        windowEnd = EVENTS_MAX;
        int count = 0;
        for (; count < parts.size() && starts[count] < EVENTS_MAX; count++) {
            Part part = parts.get(count);
            starts[count + 1] = scout(part, part.batch.start(window[starts[count]].event, 0), starts[count]);
        }
        parts.subList(count, parts.size()).clear();
        prefetcher.fetch(starts[count]);
    }

    /** Lets go of all batches and tenants. */
    public void clear() {
        for (int i = 0; i < mostScouted; i++) {
            window[i].clear();
        }
        prefetcher.clear();
        parts.clear();
        mostScouted = 0;
        expectedEvents = 0;
        nextPart = 0;
    }

    /** Makes {@link #nextEvent} give these events, whether or not they were expected. */
    void begin(Home home, Slice slice, EventBatch batch, int firstEvent, long workLeft) {
        while (nextPart < parts.size()) {
            next = starts[nextPart];
            Part part = parts.get(nextPart++);
            if (part.batch.isSameAs(batch) && part.slice.equals(slice) && part.firstEvent == firstEvent) {
                return;
            }
        }
        beginAlone(new Part(home, slice, batch, firstEvent), batch.start(window[0].event, firstEvent), workLeft);
    }

    /** Null after the last event. */
    @Nullable
    Scouted nextEvent(long workLeft) {
        if (next == windowEnd) {
            beginAlone(parts.get(nextPart - 1), window[windowEnd - 1].event, workLeft);
        }
        return next < starts[nextPart] ? window[next++] : null;
    }

    /** Leaves the event that it gave last to the rules, which have paused in the middle of it. */
    void giveUpLastEvent() {
        window[next - 1] = new Scouted();
    }

    private void beginAlone(Part part, EventCursor before, long workLeft) {
        windowEnd = Math.clamp(workLeft / WORK_PER_EVENT, EVENTS_MIN, EVENTS_MAX);
        parts.clear();
        parts.add(part);
        nextPart = 1;
        next = 0;
        starts[1] = scout(part, before, 0);
        prefetcher.fetch(starts[1]);
    }

    /** Returns the place after the part's last event. */
    private int scout(Part part, EventCursor before, int firstPlace) {
        int place = firstPlace;
        for (EventCursor last = before; place < windowEnd && window[place].event.nextAfter(last); place++) {
            last = window[place].event;
            window[place].enter(part);
        }
        mostScouted = Math.max(mostScouted, Math.min(place + 1, EVENTS_MAX));
        return place;
    }
}
