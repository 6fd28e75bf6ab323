package io.idgraph.cluster.epoch;

import io.idgraph.cluster.state.HomeReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides whether a tenant has lanes, and which of its slices they are. Lanes take only repeats off the home, and cost
 * more messages than its own drafts, so they are for a tenant that sends very many.
 */
final class LaneSwitch {
    private static final int LANES_MAX = 8;
    private static final long SAMPLE_MILLIS_MIN = 100;
    /** Longer than an election, so that a stall does not send every write to the home. */
    private static final long QUIET_MILLIS_TO_CLOSE = 5_000;
    /** Gateways follow the advice of their last reply for a while. */
    private static final long PULL_MILLIS_AFTER_CLOSING = 2_500;

    private final LeaderContext context;
    private final int homeShard;
    private final Map<Integer, Long> lastAdvisedAt = new TreeMap<>();
    private List<Integer> advised = List.of();
    private List<Integer> pulled = List.of();
    private boolean isOpen;
    private long neededAt;
    private long sampledAt;
    private long repeatsAtSample = -1;

    LaneSwitch(LeaderContext context, int homeShard) {
        this.context = context;
        this.homeShard = homeShard;
    }

    /** The lanes to which gateways should send. */
    List<Integer> advised() {
        return advised;
    }

    /** The lanes at which writes may be waiting. */
    List<Integer> pulled() {
        return pulled;
    }

    /** Only the home knows why there is no room, so without any it must get the writes. */
    void look(HomeReplica home, boolean hasRoom) {
        long now = context.loop().millis();
        if (repeatsAtSample >= 0 && now - sampledAt < SAMPLE_MILLIS_MIN) {
            return;
        }
        // A new leader carries on where the last left off.
        if (repeatsAtSample < 0 ? home.recent().lastHadLanes() : needsLanes(home, now)) {
            neededAt = now;
            isOpen = true;
        }
        isOpen &= hasRoom && now - neededAt < QUIET_MILLIS_TO_CLOSE;
        advised = isOpen ? choose(home.view().placement().shards()) : List.of();
        advised.forEach(lane -> lastAdvisedAt.put(lane, now));
        lastAdvisedAt.values().removeIf(time -> !hasRoom || now - time > PULL_MILLIS_AFTER_CLOSING);
        pulled = List.copyOf(lastAdvisedAt.keySet());
        sampledAt = now;
        repeatsAtSample = home.recent().settledRepeats();
    }

    private boolean needsLanes(HomeReplica home, long now) {
        long repeats = home.recent().settledRepeats() - repeatsAtSample;
        long usual = context.settings().laneRepeatsPerSecond();
        return repeats * 1_000 / (now - sampledAt) >= (isOpen ? usual / 2 : usual);
    }

    /** Those that share the fewest nodes with the home, and then with one another. */
    private List<Integer> choose(List<Integer> slices) {
        Map<String, Integer> crowding = new HashMap<>();
        context.directory().nodesOf(homeShard).forEach(node -> crowding.put(node, LANES_MAX));
        List<Integer> left = new ArrayList<>(slices);
        left.removeIf(slice -> slice == homeShard);
        List<Integer> chosen = new ArrayList<>();
        while (chosen.size() < LANES_MAX && !left.isEmpty()) {
            left.sort(Comparator.comparingInt(slice -> context.directory().nodesOf(slice).stream()
                    .mapToInt(node -> crowding.getOrDefault(node, 0))
                    .sum()));
            chosen.add(left.removeFirst());
            context.directory().nodesOf(chosen.getLast()).forEach(node -> crowding.merge(node, 1, Integer::sum));
        }
        return List.copyOf(chosen);
    }
}
