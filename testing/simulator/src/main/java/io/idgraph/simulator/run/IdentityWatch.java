package io.idgraph.simulator.run;

import io.idgraph.control.identity.ClusterId;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.Network.Lane;
import io.idgraph.simulated.Message;
import java.util.HashMap;
import java.util.Map;

/** Fails a run in which a node changes clusters on the same disk, or two clusters talk. */
final class IdentityWatch {
    private record Seen(int disks, ClusterId cluster) {}

    private final Observer observer;
    private final Map<String, Seen> seen = new HashMap<>();
    private final Map<String, ClusterId> onEarlierDisk = new HashMap<>();

    IdentityWatch(Observer observer) {
        this.observer = observer;
    }

    void look(SimulatedNode node) {
        for (int loop = 0; loop < node.loops(); loop++) {
            look(node, loop);
        }
    }

    private void look(SimulatedNode node, int loop) {
        ClusterId now = node.cluster(loop);
        Seen before = now == null ? null : seen.put(LoopIds.of(node.name(), loop), new Seen(node.disks(), now));
        if (loop == 0 && before != null && before.disks() != node.disks()) {
            onEarlierDisk.put(node.name(), before.cluster());
        }
        if (now != null
                && before != null
                && before.disks() == node.disks()
                && !before.cluster().agreesWith(now)
                && !(before.cluster().isDrawnAgainFor(now) && wasOnEarlierDisk(node, now))) {
            observer.fail(
                    "a promise was broken: " + node.name() + " went from cluster " + before.cluster() + " to " + now
                            + " unasked",
                    null);
        }
    }

    /** A founder that went back to before its first start may return to its cluster. */
    private boolean wasOnEarlierDisk(SimulatedNode node, ClusterId cluster) {
        ClusterId earlier = onEarlierDisk.get(node.name());
        return earlier != null && earlier.agreesWith(cluster);
    }

    boolean hasSeen(SimulatedNode node) {
        return seen.containsKey(node.name());
    }

    void delivered(SimulatedNode from, SimulatedNode to, Message message) {
        ClusterId sender = from.cluster(LoopIds.indexOf(message.from()));
        ClusterId receiver = to.cluster(LoopIds.indexOf(message.to()));
        if (message.lane() != Lane.RESTORE && sender != null && receiver != null && !sender.agreesWith(receiver)) {
            observer.fail(
                    "a promise was broken: " + to.name() + " of cluster " + receiver + " took a message from "
                            + from.name() + " of " + sender,
                    null);
        }
    }
}
