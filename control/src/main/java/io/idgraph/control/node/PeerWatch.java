package io.idgraph.control.node;

import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network;
import io.idgraph.platform.Platform;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Reads a few peers' clocks now and then, and notices when this node hears from nobody at all. Silence is counted in
 * ticks, so that a node which was itself paused does not blame the network.
 */
public final class PeerWatch {
    private static final long TICK_MILLIS = 100;
    private static final int SILENT_TICKS_BEFORE_ASKING = 3;
    private static final int SILENT_TICKS_WHEN_CUT_OFF = 8;
    private static final int TICKS_BETWEEN_READINGS = 30;
    private static final int TICKS_BETWEEN_URGENT_READINGS = 2;

    /** At first a node may have read only the clocks of its own machine. */
    private static final int TICKS_STARTING = 100;

    private static final int WITNESSES = 4;

    private final Loop loop;
    private final Network network;
    private final Calls calls;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final PeerNews news;
    private final ClusterClock clock;
    private final Absences absences;
    private final ClockJury jury;
    private long messagesSeen;
    private long ticks;
    private List<String> witnesses = List.of();
    private long witnessesVersion = -1;
    private int silentTicks;
    private int ticksSinceReading = TICKS_BETWEEN_READINGS;
    private volatile boolean cutOff;

    public PeerWatch(
            Platform platform,
            Calls calls,
            CatalogCopy copy,
            ControlLink link,
            PeerNews news,
            ClusterClock clock,
            Absences absences) {
        this.loop = platform.loop();
        this.network = platform.network();
        this.calls = calls;
        this.copy = copy;
        this.link = link;
        this.news = news;
        this.clock = clock;
        this.absences = absences;
        jury = new ClockJury(loop, calls, copy, clock);
    }

    public void start(Runnable onCutOff, Runnable onTick) {
        loop.every(TICK_MILLIS, () -> {
            tick(onCutOff);
            onTick.run();
        });
    }

    /** Any thread. */
    public boolean isCutOff() {
        return cutOff;
    }

    private void tick(Runnable onCutOff) {
        absences.tick();
        jury.tick();
        silentTicks = network.messagesReceived() == messagesSeen ? silentTicks + 1 : 0;
        messagesSeen = network.messagesReceived();
        if (cutOff && silentTicks == 0) {
            absences.askAround();
        }
        cutOff = silentTicks >= SILENT_TICKS_WHEN_CUT_OFF;
        if (silentTicks == SILENT_TICKS_WHEN_CUT_OFF) {
            onCutOff.run();
        }
        ticks++;
        boolean urgent = silentTicks >= SILENT_TICKS_BEFORE_ASKING
                || !clock.isRight()
                || (ticks < TICKS_STARTING
                        && (witnessesVersion != copy.catalog().layoutVersion()
                                || !clock.hasReadingsOf(LoopIds.nodesOf(witnesses))));
        if (++ticksSinceReading >= (urgent ? TICKS_BETWEEN_URGENT_READINGS : TICKS_BETWEEN_READINGS)) {
            ticksSinceReading = 0;
            readClocks();
        }
    }

    private void readClocks() {
        if (witnessesVersion != copy.catalog().version()) {
            witnessesVersion = copy.catalog().layoutVersion();
            witnesses = chooseWitnesses();
        }
        clock.keepOnly(LoopIds.nodesOf(witnesses));
        witnesses.forEach(this::readClock);
        if (silentTicks > SILENT_TICKS_BEFORE_ASKING + 1 || !clock.hasReadings()) {
            // Perhaps it is only the witnesses that are gone.
            List<String> known = link.knownNodes();
            loop.random()
                    .ints(WITNESSES, 0, known.size())
                    .distinct()
                    .mapToObj(known::get)
                    .filter(node -> !LoopIds.shareNode(node, calls.localNode()) && !witnesses.contains(node))
                    .forEach(this::readClock);
        }
    }

    private void readClock(String peer) {
        long asked = loop.millis();
        ByteWriter request = ControlRequest.CLOCK.request(copy.catalog().version());
        Futures.onSuccess(calls.call(peer, Method.CONTROL, request, ClockVote.CALL_MILLIS), reading -> {
            news.heardOf(peer, reading.varint());
            if (loop.millis() - asked <= ClockVote.CALL_MILLIS) {
                clock.take(LoopIds.nodeOf(peer), reading, asked);
            }
        });
    }

    /** From each zone in turn: nodes that this one talks to anyway, or else its neighbours by name. A machine has one voice. */
    private List<String> chooseWitnesses() {
        String self = calls.localNode();
        var known = new TreeSet<>(link.knownNodes());
        List<String> candidates = LoopIds.oneOfEachNode(
                Stream.of(Stream.of(self), copy.mates(), known.tailSet(self).stream(), known.headSet(self).stream())
                        .flatMap(nodes -> nodes));
        Map<String, Integer> countsByZone = new HashMap<>();
        Map<String, Integer> turns = new HashMap<>();
        for (String node : candidates) {
            NodeEntry entry = copy.catalog().node(node);
            String zone = entry == null ? "" : entry.info().zone();
            turns.put(node, zone.isEmpty() ? 1 : countsByZone.merge(zone, 1, Integer::sum));
        }
        return candidates.stream()
                .skip(1)
                .sorted(Comparator.comparing(node -> turns.getOrDefault(node, 1)))
                .limit(WITNESSES)
                .toList();
    }
}
