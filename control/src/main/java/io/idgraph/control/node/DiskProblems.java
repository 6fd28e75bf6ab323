package io.idgraph.control.node;

import io.idgraph.control.message.Report;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Replicas;
import java.util.List;

/** The worst that is wrong with this node's disk, and its remedy. */
final class DiskProblems {
    private static final Problem FAILED = new Problem(
            Report.DISK_FAILED,
            "its disk fails or hangs, so it saves nothing. Repair the disk. Start the node on an empty one only if"
                    + " every other node is up, since this one may have the last copy of some writes."
                    + " After --rebuild-after it counts as down, and other nodes get its replicas");
    private static final Problem FULL =
            new Problem("disk_full", "its disk is full, so it saves nothing. Free some space, or enlarge the disk");
    private static final Problem LOW = new Problem(
            Report.DISK_LOW,
            "its disk is nearly full, and a shard with two such disks refuses links. Free some space, or enlarge the disk."
                    + " New nodes may not help, since sending a replica takes space too");
    private static final Problem FLAKY = new Problem(
            "disk_flaky",
            "its disk fails now and then, which delays writes. Its log has the errors. Repair the disk,"
                    + " or add a node and decommission this one");

    private DiskProblems() {}

    static List<Problem> of(Replicas replicas) {
        if (replicas.hasFailedDisk()) {
            return List.of(FAILED);
        }
        if (replicas.hasFullDisk()) {
            return List.of(FULL);
        }
        if (replicas.isShortOfSpace()) {
            return List.of(LOW);
        }
        return replicas.hasFlakyDisk() ? List.of(FLAKY) : List.of();
    }
}
