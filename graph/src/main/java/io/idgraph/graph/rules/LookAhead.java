package io.idgraph.graph.rules;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Counters;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Runs a few events ahead of the rules and pulls what they will read into the processor's cache, so that many cache
 * misses are waited for at once. It never changes a result.
 *
 * <p>It starts from each event's weakest identifier. If that is known, the event is most likely a repeat, which needs
 * nothing but the profile. If it is new, the rest of what the event needs is fetched too. While many links are being
 * held, so are the records of its pairs.
 */
final class LookAhead {
    private static final int EVENTS_MAX = Slice.TOUCH_KEYS;

    private final Counters counters;
    private final Home home;
    private final Slice slice;
    private final Keys keys;
    private final boolean hasLinks;
    private final @Nullable BitSet settled;
    private final Scouted[] window;

    // The identifiers to fetch next: each one's key, its event's place in the window, and then its profile.
    private final long[] wanted;
    private final byte[] wantedBy;
    private final long[] handles;
    private EventCursor last;
    private int wantedCount;

    private int scouted;
    private int next;
    private int unsettled;
    private int fullEvents;

    LookAhead(Home home, Slice slice, EventBatch batch, int firstEvent, @Nullable BitSet settled, Buffers buffers) {
        this.home = home;
        counters = home.counters();
        this.slice = slice;
        this.keys = slice.keys();
        this.settled = settled;
        hasLinks = batch.hasLinks();
        window = buffers.window;
        wanted = buffers.wanted;
        wantedBy = buffers.wantedBy;
        handles = buffers.handles;
        last = batch.start(window[0].event, firstEvent);
    }

    /** Null after the last event. */
    @Nullable
    Scouted nextEvent() {
        if (next == scouted) {
            scoutMore();
        }
        return next < scouted ? window[next++] : null;
    }

    /** Notes that an event was no repeat. While most are not, everything is fetched for every event. */
    void noteFullEvent() {
        fullEvents++;
    }

    private void scoutMore() {
        boolean holding = home.pairsUsed * 4 > EVENTS_MAX;
        home.pairsUsed /= 2;
        boolean everything = holding || !hasLinks || fullEvents * 2 > unsettled;
        next = 0;
        fullEvents = 0;
        for (scouted = 0; scouted < window.length && window[scouted].event.nextAfter(last); scouted++) {
            Scouted one = window[scouted];
            last = one.event;
            one.settled = settled != null && settled.get(one.event.index());
            one.events = one.settled && one.event.isStub() ? 1 + one.event.skipToLastStub() : 1;
            if (!one.settled) {
                want(one.hashLead(keys), scouted);
            }
        }
        unsettled = wantedCount;
        wantedCount = 0;
        if (unsettled == 0) {
            return;
        }
        slice.touch(wanted, unsettled, handles);
        for (int i = 0; i < unsettled; i++) {
            window[wantedBy[i]].likelyProfile = handles[i];
        }
        fetchTheRest(everything);
        if (holding) {
            fetchPairs();
        }
    }

    private void fetchTheRest(boolean ofEveryEvent) {
        int newProfiles = 0;
        for (int place = 0; place < scouted; place++) {
            Scouted one = window[place];
            if ((ofEveryEvent || one.likelyProfile == Slice.NO_HANDLE) && !one.settled) {
                newProfiles += one.likelyProfile == Slice.NO_HANDLE ? 1 : 0;
                wantOthers(one, place);
            }
        }
        fetchWanted();
        touchPlacesOfNewProfiles(newProfiles);
    }

    private void wantOthers(Scouted one, int place) {
        int count = one.event.identifierCount();
        if (wantedCount + count - 1 > wanted.length) {
            fetchWanted();
        }
        long[] eventKeys = one.keys(keys);
        for (int i = 0; i < count; i++) {
            if (i != one.lead) {
                want(eventKeys[i], place);
            }
        }
    }

    private void want(long key, int place) {
        wanted[wantedCount] = key;
        wantedBy[wantedCount++] = (byte) place;
    }

    private void fetchWanted() {
        slice.touch(wanted, wantedCount, handles);
        for (int i = 0; i < wantedCount; i++) {
            Scouted one = window[wantedBy[i]];
            one.likelyProfile = handles[i] == one.likelyProfile ? handles[i] : Slice.NO_HANDLE;
        }
        wantedCount = 0;
    }

    private void fetchPairs() {
        int count = 0;
        for (int place = 0; place < scouted; place++) {
            Scouted one = window[place];
            int identifiers = one.settled || one.likelyProfile != Slice.NO_HANDLE ? 0 : one.event.identifierCount();
            for (int i = 1; i < identifiers; i++) {
                for (int j = 0; j < i; j++) {
                    if (count == wanted.length) {
                        slice.touch(Table.PAIRS, wanted, count);
                        count = 0;
                    }
                    wanted[count++] = keys.pair(one.keys(keys)[i], one.keys(keys)[j]);
                }
            }
        }
        slice.touch(Table.PAIRS, wanted, count);
    }

    private void touchPlacesOfNewProfiles(int count) {
        for (int i = 0; i < count; i++) {
            wanted[i] = keys.profile(counters.comingHandle(i));
        }
        slice.touch(Table.PROFILES, wanted, count);
        for (int i = 0; i < count; i++) {
            wanted[i] = keys.id(counters.comingId(i));
        }
        slice.touch(Table.IDS, wanted, count);
    }
}
