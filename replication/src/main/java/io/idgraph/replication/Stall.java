package io.idgraph.replication;

import io.idgraph.platform.LoopIds;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.TreeSet;

/**
 * A group that serves nothing, and will not until somebody acts.
 *
 * @param best the node with the best log left
 * @param absent the members that do not answer, or else the other nodes that may know where the group is
 * @param forgetful the members whose disks are empty, damaged or old
 * @param unproven the members that have rebooted, and so cannot tell by themselves whether their disks went back
 */
public record Stall(
        int group, Cause cause, String best, List<String> absent, List<String> forgetful, List<String> unproven) {
    /** Why it does not serve. */
    public enum Cause {
        ABSENT_NODES,
        /** A majority is here, if an operator vouches for its disks. */
        UNPROVEN_DISKS,
        LOST_DISKS,
        /** A leader was elected, but no majority stores its first entry. */
        TERM_NOT_OPEN,
        /** The loss has been accepted, and the group will soon serve. */
        REOPENING,
        /** No node that answers has any of its log. The best is then the one that would found it again. */
        NO_COPY,
        /** The nodes are marked as restored, and wait for those that are absent, or else for a third one. */
        RESTORE_WAITS,
        /** A majority is here, but the unproven one has left a parting word, under release 0.5.1, with a node that is not. */
        ABSENT_WITNESS
    }

    public boolean isReopening() {
        return cause == Cause.REOPENING;
    }

    /** The same, naming nodes in place of their loops. */
    public Stall byNode() {
        return new Stall(
                group,
                cause,
                LoopIds.nodeOf(best),
                LoopIds.nodesOf(absent),
                LoopIds.nodesOf(forgetful),
                LoopIds.nodesOf(unproven));
    }

    /** For an operator: what it waits for, why, and what ends that. */
    public String explanation() {
        return byNode().explain();
    }

    private String explain() {
        String afresh = group == 0 ? "from the directory that the nodes keep" : "empty";
        // Sorted, so that groups with the same remedy have the same words for it.
        String start = "Start " + String.join(", ", new TreeSet<>(absent));
        String accept =
                "idgraph accept-loss" + (absent.isEmpty() ? "" : " --gone " + String.join(",", absent)) + " --yes";
        String giveUp = group == 0
                ? "stop all nodes, run idgraph mark-restored --data DIR --token WORD on each directory, and start them"
                : "run " + accept;
        return switch (cause) {
            case ABSENT_NODES ->
                "too few of its nodes answer. " + start
                        + ", or repair their disks if they run and report disk_failed. Use an empty directory only for a disk that is lost for good";
            case UNPROVEN_DISKS ->
                "%s rebooted, and cannot rule out an old disk alone. %s; or, if no disk was restored, run idgraph vouch %s"
                        .formatted(String.join(", ", unproven), start, String.join(" ", unproven));
            case ABSENT_WITNESS ->
                "%s left a parting word with a node that does not answer, and vouch cannot take it back. %s, with an empty directory if the disk is lost%s"
                        .formatted(
                                String.join(", ", unproven),
                                start,
                                group == 0
                                        ? ""
                                        : "; or, if it will never return and the control group serves, " + giveUp);
            case LOST_DISKS ->
                "acknowledged events may be missing (empty, damaged or old disks: %s). %s, or %s"
                        .formatted(
                                forgetful.isEmpty() ? "checkpoints" : String.join(", ", forgetful),
                                absent.isEmpty() ? "Bring back a current disk" : start,
                                giveUp);
            case NO_COPY ->
                "no copy of it is left on the nodes that answer. %s, or, to let it start %s, %s"
                        .formatted(absent.isEmpty() ? "Bring back one of its disks" : start, afresh, giveUp);
            case RESTORE_WAITS ->
                absent.isEmpty()
                        ? "the restore needs three nodes. Start more on empty directories, with a marked node among their seeds"
                        : "the restore waits for %s. Mark each with the same token and start it, or give it up with %s"
                                .formatted(String.join(", ", absent), accept);
            case TERM_NOT_OPEN ->
                best
                        + " was elected, but no follower stores its entries. Their disks may be full or failing; see their logs";
            case REOPENING -> "the loss was accepted, and it is reopening from the copy on " + best;
        };
    }

    public static Stall read(ByteReader in) {
        return new Stall(
                in.smallVarint(),
                in.constant(Cause.values()),
                in.string(),
                in.list(ByteReader::string),
                in.list(ByteReader::string),
                in.list(ByteReader::string));
    }

    public void write(ByteWriter out) {
        out.varint(group)
                .constant(cause)
                .string(best)
                .strings(absent)
                .strings(forgetful)
                .strings(unproven);
    }
}
