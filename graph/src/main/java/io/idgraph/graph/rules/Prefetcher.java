package io.idgraph.graph.rules;

import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Counters;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Probes;
import io.idgraph.graph.table.RepeatCache;
import io.idgraph.graph.table.SlotTable;
import org.jspecify.annotations.Nullable;

/**
 * Pulls what a window of events will read into the processor's cache, so that many cache misses are waited for at once.
 *
 * <p>A link that the {@link RepeatCache} knows needs only its profile's head. One whose weakest identifier is known
 * is most likely a repeat too. For the others, the rest of what they need is fetched too. While a tenant's links are being held, so are the
 * records of their pairs.
 */
final class Prefetcher {
    private static final int PROBES_MAX = 4 * LookAhead.EVENTS_MAX;
    private static final int HOLDING_FROM_PAIRS_USED = 16;

    private final Scouted[] window;
    private final @Nullable RepeatCache cache;
    private final Probes probes = new Probes(PROBES_MAX);

    /** For each probe, its event's place in the window. */
    private final int[] askedBy = new int[PROBES_MAX];

    /** The places of the events that need more than has been fetched. */
    private final int[] open = new int[LookAhead.EVENTS_MAX];

    private int openCount;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
    private long sum;

    Prefetcher(Scouted[] window, @Nullable RepeatCache cache) {
        this.window = window;
        this.cache = cache;
    }

    void fetch(int events) {
        if (cache != null) {
            fetchKnown(cache, events);
        }
        openCount = 0;
        for (int place = 0; place < events; place++) {
            open[openCount] = place;
            openCount += window[place].isKnown ? 0 : 1;
        }
        if (openCount > 0) {
            fetchByLeads();
            fetchOtherIdentifiers();
            fetchPlacesOfNewRecords();
        }
    }

    void clear() {
        probes.clear();
    }

    private void fetchKnown(RepeatCache cache, int events) {
        for (int place = 0; place < events; place++) {
            Scouted one = window[place];
            one.hashLink();
            if (one.slice().knowsRepeats() && Repeats.mayBeOne(one.event)) {
                askedBy[probes.count()] = place;
                one.slice().addRepeatProbe(probes, one.firstHash, one.secondHash);
            }
        }
        int asked = probes.count();
        probes.loadRepeats(cache);
        for (int i = 0; i < asked; i++) {
            window[askedBy[i]].isKnown = probes.value(i) != SlotTable.ABSENT;
        }
    }

    /** Leaves open the events that do not look like repeats. */
    private void fetchByLeads() {
        long loaded = 0;
        for (int i = 0; i < openCount; i++) {
            loaded += window[open[i]].slice().prefetchTables();
        }
        sum = loaded;
        for (int i = 0; i < openCount; i++) {
            ask(open[i], Table.INDEX, window[open[i]].leadKey());
        }
        int asked = openCount;
        probes.loadValues();
        openCount = 0;
        for (int i = 0; i < asked; i++) {
            Scouted one = window[askedBy[i]];
            one.likelyProfile = probes.value(i);
            askForProfile(one, one.likelyProfile);
            if (one.likelyProfile == Slice.NO_HANDLE || one.home().wrongGuesses > 0 || !Repeats.mayBeOne(one.event)) {
                open[openCount++] = askedBy[i];
            }
        }
        probes.loadRecords();
    }

    private void fetchOtherIdentifiers() {
        for (int i = 0; i < openCount; i++) {
            Scouted one = window[open[i]];
            long[] keys = one.keys();
            for (int other = 0; other < one.event.identifierCount() && !probes.isFull(); other++) {
                if (other != one.lead) {
                    ask(open[i], Table.INDEX, keys[other]);
                }
            }
        }
        int asked = probes.count();
        probes.loadValues();
        for (int i = 0; i < asked; i++) {
            Scouted one = window[askedBy[i]];
            if (probes.value(i) != one.likelyProfile) {
                one.likelyProfile = Slice.NO_HANDLE;
                askForProfile(one, probes.value(i));
            }
        }
        probes.loadRecords();
    }

    private void fetchPlacesOfNewRecords() {
        long loaded = 0;
        for (int i = 0; i < openCount; i++) {
            loaded += window[open[i]].home().prefetchForNewLinks();
        }
        sum = loaded;
        Home previous = null;
        int newProfiles = 0;
        boolean isHolding = false;
        for (int i = 0; i < openCount; i++) {
            Scouted one = window[open[i]];
            Home home = one.home();
            if (!home.equals(previous)) {
                previous = home;
                newProfiles = 0;
                isHolding = home.pairsUsed > HOLDING_FROM_PAIRS_USED;
                home.pairsUsed /= 2;
            }
            if (one.profilesMet == 0) {
                askForNewProfile(one.slice(), home.counters(), newProfiles++);
            } else if (one.likelyProfile == Slice.NO_HANDLE && (isHolding || one.profilesMet > 1)) {
                askForPairs(one);
            }
        }
        probes.loadRecords();
    }

    private void ask(int place, Table table, long key) {
        askedBy[probes.count()] = place;
        window[place].slice().addProbe(probes, table, key);
    }

    private void askForProfile(Scouted one, long handle) {
        if (handle != Slice.NO_HANDLE) {
            one.profilesMet++;
            one.slice().addProbe(probes, Table.PROFILES, one.slice().keys().profile(handle));
        }
    }

    private void askForNewProfile(Slice slice, Counters counters, int earlierOnes) {
        slice.addProbe(probes, Table.PROFILES, slice.keys().profile(counters.comingHandle(earlierOnes)));
        slice.addProbe(probes, Table.IDS, slice.keys().id(counters.comingId(earlierOnes)));
    }

    private void askForPairs(Scouted one) {
        Keys hashes = one.slice().keys();
        long[] keys = one.keys();
        for (int i = 1; i < one.event.identifierCount() && !probes.isFull(); i++) {
            for (int j = 0; j < i; j++) {
                one.slice().addProbe(probes, Table.PAIRS, hashes.pair(keys[i], keys[j]));
            }
        }
    }
}
