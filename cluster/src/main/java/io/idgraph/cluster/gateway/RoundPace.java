package io.idgraph.cluster.gateway;

import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets this node's questions to spread tenants' homes leave together. They then share a packet to each home's
 * node, its proof that it leads, and the packet back. A round costs more than a lookup, so while readers come in crowds the
 * departures are spaced.
 */
final class RoundPace {
    private static final int CROWD = 8;
    /** While writes need the loop too. */
    private static final long BUSY_SPACING_MILLIS = 2;

    private final Loop loop;
    private final GroupCommit beat;

    private List<Runnable> waiting = new ArrayList<>();
    private int readers;
    private long questions;
    private int lastReaders;
    private long lastDepartureMillis = Long.MIN_VALUE;

    RoundPace(Loop loop, GroupCommit beat) {
        this.loop = loop;
        this.beat = beat;
    }

    long questions() {
        return questions;
    }

    void countReader() {
        readers++;
    }

    void askSoon(Runnable question) {
        questions++;
        waiting.add(question);
        if (waiting.size() > 1) {
            return;
        }
        long dueMillis = lastDepartureMillis + (beat.periodMillis() > 0 ? BUSY_SPACING_MILLIS : 1);
        long now = loop.millis();
        if (lastReaders + readers >= CROWD && now < dueMillis) {
            loop.schedule(dueMillis - now, this::depart);
        } else {
            loop.executeFirst(this::depart);
        }
    }

    private void depart() {
        List<Runnable> leaving = waiting;
        waiting = new ArrayList<>();
        lastReaders = readers;
        readers = 0;
        lastDepartureMillis = loop.millis();

        leaving.forEach(Runnable::run);
    }
}
