package io.idgraph.cluster.gateway;

import io.idgraph.platform.Loop;
import java.util.ArrayList;
import java.util.List;

/**
 * Lets the rounds of this node's default reads leave together, whatever their tenants. They then share a packet to each
 * home's node, its proof that it leads, and the packet back. A round costs more than a lookup, so while readers come in
 * crowds there is at most one departure a millisecond.
 */
final class RoundPace {
    private static final int CROWD = 8;

    private final Loop loop;
    private List<Runnable> waiting = new ArrayList<>();
    private int readers;
    private int lastReaders;
    private long lastDepartureMillis = Long.MIN_VALUE;

    RoundPace(Loop loop) {
        this.loop = loop;
    }

    void countReader() {
        readers++;
    }

    void soon(Runnable round) {
        waiting.add(round);
        if (waiting.size() > 1) {
            return;
        }
        if (lastReaders + readers >= CROWD && loop.millis() <= lastDepartureMillis + 1) {
            loop.schedule(1, this::depart);
        } else {
            loop.execute(this::depart);
        }
    }

    private void depart() {
        List<Runnable> rounds = waiting;
        waiting = new ArrayList<>();
        lastReaders = readers;
        readers = 0;
        lastDepartureMillis = loop.millis();
        rounds.forEach(Runnable::run);
    }
}
