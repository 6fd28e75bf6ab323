package io.idgraph.platform;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rhythm of a busy node's writes. A packet, a sync or a wake-up costs as much as dozens of events, so all that is
 * written during one beat shares one entry for each shard, one sync, and one frame to each peer.
 *
 * <p>The period follows the rate of writes, counted in batches and not in events. So it is nothing on a calm node and
 * for a few senders of full batches, who would gain nothing and wait for every beat. Reads never use it.
 */
public final class GroupCommit {
    /** A beat costs a sync and packets to each machine, so it may last this long and a millisecond for each of those. */
    private static final long MILLIS_FOR_SYNC = 3;

    private static final int BEATS_PER_TICK = 6;
    private static final int TICKS_PER_COLLECTORS_TICK = 4;
    private static final int COLLECTORS_TICK_MILLIS = 96;
    private static final int LEADS_PER_TICK = 6;

    /** The time that the entries of a tick have to reach their followers, whose clocks may differ a little. */
    private static final int TICK_OPENING_MILLIS = 3;

    /** Such a message has been gathered already. Holding it again saved no CPU, and cost a write 10 ms. */
    private static final int LARGE_MESSAGE_BYTES = 512;

    private static final Step[] STEPS = Step.values();

    private final Loop loop;
    private final Network network;
    private final List<List<Runnable>> waiting = new ArrayList<>();
    private final List<Held> held = new ArrayList<>();
    private final Set<String> peers = new HashSet<>();
    private Settings settings = Settings.OFF;
    private long periodMillis;
    private Ramp writes;
    private long lastBeatAt;
    private boolean isUnderWay;
    private Loop.@Nullable Timer syncWait;

    /** In the order in which a beat takes them. Its messages leave after the last. */
    public enum Step {
        GATHER,
        PROPOSE,
        SYNC
    }

    /**
     * How long a beat is.
     *
     * @param calmWritesPerSecond up to this rate everything is done at once
     */
    public record Settings(long longestMillis, long calmWritesPerSecond) {
        public static final Settings DEFAULT = new Settings(10, 2_000);
        static final Settings OFF = new Settings(0, 1);

        public Settings {
            if (longestMillis < 0 || calmWritesPerSecond < 1) {
                throw new IllegalArgumentException("a beat cannot be negative");
            }
        }
    }

    GroupCommit(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
        writes = new Ramp(loop, settings.calmWritesPerSecond);
        for (Step _ : STEPS) {
            waiting.add(new ArrayList<>());
        }
    }

    /** Until this is called there is no beat. */
    public void start(Settings chosen) {
        settings = chosen;
        writes = new Ramp(loop, chosen.calmWritesPerSecond);
        lastBeatAt = loop.millis();
    }

    public void countWrites(int batches) {
        writes.count(batches);
    }

    /** 0 while the node is calm. */
    public long periodMillis() {
        if (writes.measure()) {
            long machines = peers.stream().map(LoopIds::nodeOf).distinct().count();
            periodMillis = writes.millisUpTo(Math.min(settings.longestMillis, MILLIS_FOR_SYNC + machines));
            peers.clear();
        }
        return periodMillis;
    }

    /**
     * The longer rhythm, on which epochs begin. It is 0 while the node is calm. It
     * goes by doubling, so that the ticks of nodes which are not equally busy still coincide.
     */
    public long tickMillis() {
        return BEATS_PER_TICK * Long.highestOneBit(periodMillis());
    }

    /** Collectors' writes wait for several ticks, since each entry costs a sync, and a visit to every tenant in it. */
    public long collectorsTickMillis() {
        long tick = tickMillis();
        return Math.max(tick, Math.min(TICKS_PER_COLLECTORS_TICK * tick, COLLECTORS_TICK_MILLIS));
    }

    /** Ticks go by the wall clock, so that a follower gets its leaders' entries together, and syncs them once. */
    public long millisUntilCollectorsTick() {
        long tick = collectorsTickMillis();
        return tick == 0 ? 0 : tick - Math.floorMod(loop.wallMillis(), tick);
    }

    /** How long before their tick collectors' writes leave a gateway. It covers their trip, and the clocks' difference. */
    public long collectorsLeadMillis() {
        return collectorsTickMillis() / LEADS_PER_TICK;
    }

    /** Whether a tick has only just begun. No beat begins then, so one sync takes the entries of all the leaders. */
    public boolean isTickOpening() {
        return millisOfOpeningLeftIn(0) > 0;
    }

    /** Runs the task at that step of the coming beat, or on a calm node as the next task. */
    public void at(Step step, Runnable task) {
        if (joinsBeat()) {
            waiting.get(step.ordinal()).add(task);
        } else {
            loop.execute(task);
        }
    }

    /** Like {@link Network#send}, at the end of the coming beat unless the message is large. */
    public void send(String node, Network.Lane lane, Parcel message) {
        if (message.size() >= LARGE_MESSAGE_BYTES || !joinsBeat()) {
            sendNow(node, lane, message);
        } else {
            peers.add(node);
            held.add(new Held(node, lane, message));
        }
    }

    /** For a message that must not miss its receiver's beat. Those that were held go first. */
    public void sendNow(String node, Network.Lane lane, Parcel message) {
        peers.add(node);
        sendHeld();
        network.send(node, lane, message);
    }

    /** The log has been synced, and what waited for that has been sent. */
    public void synced() {
        if (syncWait != null) {
            syncWait.cancel();
            syncWait = null;
            loop.schedule(0, this::end);
        }
    }

    private long millisOfOpeningLeftIn(long millis) {
        long tick = collectorsTickMillis();
        long opening = Math.min(TICK_OPENING_MILLIS, periodMillis);
        return tick == 0 ? 0 : Math.max(0, opening - Math.floorMod(loop.wallMillis() + millis, tick));
    }

    private boolean joinsBeat() {
        if (!isUnderWay && periodMillis() > 0) {
            isUnderWay = true;
            long millis = Math.max(0, lastBeatAt + periodMillis - loop.millis());
            loop.schedule(millis + millisOfOpeningLeftIn(millis), this::begin);
        }
        return isUnderWay;
    }

    private void begin() {
        lastBeatAt = loop.millis();
        takeStepsFrom(0);
    }

    private void takeStepsFrom(int first) {
        for (int step = first; step < STEPS.length; step++) {
            if (!waiting.get(step).isEmpty()) {
                waiting.set(step, new ArrayList<>()).forEach(Runnable::run);
                goOnAfter(step);
                return;
            }
        }
        end();
    }

    private void goOnAfter(int step) {
        if (STEPS[step] == Step.SYNC) {
            // A follower's acknowledgments wait for the sync, and would otherwise lose a whole beat.
            syncWait = loop.schedule(Math.max(1, periodMillis / 2), () -> {
                syncWait = null;
                end();
            });
        } else {
            // A timer lets the chains of tasks that this step began run first.
            loop.schedule(0, () -> takeStepsFrom(step + 1));
        }
    }

    private void end() {
        sendHeld();
        isUnderWay = false;
        for (Step step : STEPS) {
            if (!waiting.get(step.ordinal()).isEmpty()) {
                waiting.set(step.ordinal(), new ArrayList<>()).forEach(task -> at(step, task));
            }
        }
    }

    private void sendHeld() {
        held.forEach(each -> network.send(each.node, each.lane, each.message));
        held.clear();
    }

    private record Held(String node, Network.Lane lane, Parcel message) {}
}
