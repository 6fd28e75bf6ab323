package io.idgraph.checks.faults;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.nodes.Disks;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Faults of processes, the network and disks. Each ends with everything running and connected again. */
final class Outages {
    /** Longer than the 10 seconds for which a lagging replica may still answer. */
    private static final Duration PAST_FRESHNESS = Duration.ofSeconds(13);

    /** Enough for two nodes to elect a leader and acknowledge writes, if they wrongly would. */
    private static final Duration TEMPTATION = Duration.ofSeconds(8);

    private static final Duration STARVED_RUN = Duration.ofMillis(20);

    private Outages() {}

    static void kill(Stage stage) throws IOException {
        restartLeaderAfter(stage, () -> {});
    }

    static void killAll(Stage stage) throws IOException {
        List<Integer> running = IntStream.range(0, stage.nodes.size())
                .filter(node -> stage.nodes.process(node).isPresent())
                .boxed()
                .toList();
        stage.killTogether(running);
        for (int node : running) {
            stage.nodes.start(node);
        }
    }

    static void restartWithOneAway(Stage stage) throws IOException {
        stage.nodes.kill(stage.leader);
        stage.expectService();
        stage.nodes.kill(stage.follower);
        stage.nodes.start(stage.follower);
        stage.expectService();
        stage.nodes.start(stage.leader);
    }

    static void pause(Stage stage) throws IOException {
        stage.cluster.pause(stage.leader);
        try {
            stage.expectServiceDuring(PAST_FRESHNESS);
        } finally {
            stage.cluster.resume(stage.leader);
        }
    }

    static void cutOff(Stage stage) throws IOException {
        stage.isolate(stage.leader);
        healAfterService(stage);
    }

    static void cutOneWay(Stage stage) throws IOException {
        stage.network.cut(stage.follower, stage.leader);
        stage.network.cut(stage.otherFollower, stage.leader);
        healAfterService(stage);
    }

    static void cutOneLink(Stage stage) throws IOException {
        stage.cutBetween(stage.leader, stage.follower);
        healAfterService(stage);
    }

    /** The leader's probes pass, and its larger messages do not. */
    static void narrowLinks(Stage stage) throws IOException {
        for (int other : List.of(stage.follower, stage.otherFollower)) {
            stage.network.narrow(stage.leader, other);
            stage.network.narrow(other, stage.leader);
        }
        stage.hold(TEMPTATION);
        healAfterService(stage);
    }

    /** The leader runs a fifth of the time, which is often enough to answer every probe. */
    static void starve(Stage stage) throws IOException {
        long end = System.nanoTime() + PAST_FRESHNESS.toNanos();
        while (System.nanoTime() < end) {
            stage.cluster.pause(stage.leader);
            try {
                stage.hold(STARVED_RUN.multipliedBy(4));
            } finally {
                stage.cluster.resume(stage.leader);
            }
            stage.hold(STARVED_RUN);
        }
    }

    static void emptyDisk(Stage stage) throws IOException {
        restartLeaderAfter(stage, () -> stage.wipe(stage.leader));
    }

    static void damagedDisk(Stage stage) throws IOException {
        restartLeaderAfter(stage, () -> Disks.damage(stage.nodes.dataDirectory(stage.leader)));
    }

    static void oldDisk(Stage stage) throws IOException {
        Path copy = stage.copyDisk(stage.leader);
        restartLeaderAfter(stage, () -> stage.putBack(copy, stage.leader));
    }

    static void emptyDiskMeetsLaggard(Stage stage) throws IOException {
        forgetWhatOnlyTwoHeld(stage, () -> stage.wipe(stage.follower));
    }

    static void oldDiskMeetsLaggard(Stage stage) throws IOException {
        Path copy = stage.copyDisk(stage.follower);
        forgetWhatOnlyTwoHeld(stage, () -> stage.putBack(copy, stage.follower));
    }

    /** Nothing on any disk, or in the machine's memory, tells this snapshot from a power loss. */
    static void snapshotMeetsLaggard(Stage stage) throws IOException {
        stage.nodes.kill(stage.otherFollower);
        Path copy = stage.copyStoppedDisk(stage.follower);
        stage.nodes.start(stage.follower);
        forgetWhatOnlyTwoHeld(stage, () -> {
            stage.putBack(copy, stage.follower);
            stage.nodes.reboot(stage.follower);
        });
    }

    private static void restartLeaderAfter(Stage stage, Workers.Task whileStopped) throws IOException {
        stage.nodes.kill(stage.leader);
        whileStopped.run();
        stage.expectService();
        stage.nodes.start(stage.leader);
    }

    private static void healAfterService(Stage stage) throws IOException {
        stage.expectServiceDuring(PAST_FRESHNESS);
        stage.network.heal();
    }

    /** Only two nodes hold some writes. One goes away, and the other forgets them and meets the third. */
    private static void forgetWhatOnlyTwoHeld(Stage stage, Workers.Task forget) throws IOException {
        // Killed rather than cut off, since a healed connection would deliver what it missed.
        stage.nodes.kill(stage.otherFollower);
        stage.expectService();
        stage.killTogether(List.of(stage.leader, stage.follower));
        forget.run();
        stage.nodes.start(stage.follower);
        stage.nodes.start(stage.otherFollower);
        stage.hold(TEMPTATION);
        stage.nodes.start(stage.leader);
    }
}
