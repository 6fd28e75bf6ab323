package io.idgraph.simulator.run;

import io.idgraph.control.identity.ClusterId;
import io.idgraph.platform.Network.Lane;
import java.util.HashMap;
import java.util.Map;

/** Fails a run in which a node changes clusters on the same disk, or two clusters talk. */
final class IdentityWatch {
    private record Seen(int disks, ClusterId cluster) {}

    private final Observer observer;
    private final Map<String, Seen> seen = new HashMap<>();

    IdentityWatch(Observer observer) {
        this.observer = observer;
    }

    void look(SimulatedNode node) {
        ClusterId now = node.cluster();
        Seen before = now == null ? null : seen.put(node.name(), new Seen(node.disks(), now));
        if (now != null
                && before != null
                && before.disks() == node.disks()
                && !before.cluster().agreesWith(now)) {
            observer.fail(
                    "a promise was broken: " + node.name() + " went from cluster " + before.cluster() + " to " + now
                            + " unasked",
                    null);
        }
    }

    boolean hasSeen(SimulatedNode node) {
        return seen.containsKey(node.name());
    }

    void delivered(SimulatedNode from, SimulatedNode to, Lane lane) {
        ClusterId sender = from.cluster();
        ClusterId receiver = to.cluster();
        if (lane != Lane.RESTORE && sender != null && receiver != null && !sender.agreesWith(receiver)) {
            observer.fail(
                    "a promise was broken: " + to.name() + " of cluster " + receiver + " took a message from "
                            + from.name() + " of " + sender,
                    null);
        }
    }
}
