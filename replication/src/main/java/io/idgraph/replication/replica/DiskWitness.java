package io.idgraph.replication.replica;

import io.idgraph.replication.log.DiskHistory;
import io.idgraph.replication.log.LastWitnesses;
import io.idgraph.replication.log.NodeStore;
import io.idgraph.replication.model.DiskMark;
import io.idgraph.replication.model.Doubt;
import io.idgraph.replication.model.Message.Marks;
import io.idgraph.replication.node.NodeContext;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Catches a disk that has gone back in time. The disk's mark rises every heartbeat, and the nodes that share a group
 * with it keep the mark on their own disks. It rises when idle too, so that an old copy differs from what a peer last
 * heard even if all the writes came after that peer left.
 *
 * <p>It also keeps the disk's {@link LastWitnesses}: the nodes that lately quoted a fresh mark.
 */
public final class DiskWitness {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWitness.class);

    private static final int FRESH_MARKS = 4;

    private final NodeContext context;
    private final NodeStore store;
    private final DiskHistory history;
    private final Runnable onDistrust;
    private final Map<String, DiskMark> checked = new TreeMap<>();
    private final Map<String, Long> inTouchAtMillis = new TreeMap<>();

    private Set<String> groupMates = new TreeSet<>();
    private boolean saving;

    public DiskWitness(NodeContext context, Runnable onDistrust) {
        this.context = context;
        this.store = context.store();
        this.history = store.history();
        this.onDistrust = onDistrust;
    }

    /** Once every replica is admitted, each has heard from all its voters, and no other witness could know more. */
    public void heartbeat(boolean allAdmitted) {
        if (allAdmitted) {
            stopAwaiting();
        }
        updateWitnesses();
        if (!saving) {
            saving = true;
            store.saveNextMark(this::announce);
        }
    }

    public void receive(String node, Marks marks) {
        check(node, marks.yours());
        if (marks.yours().isSameRun(history.mark())
                && history.mark().count() - marks.yours().count() <= FRESH_MARKS) {
            inTouch(node);
        }
        DiskMark known = history.markOf(node);
        DiskMark claimed = marks.mine();
        // The old mark is the evidence, so one from another run replaces it only once its owner has faced it.
        boolean supersedes = claimed.isSameRun(known)
                ? claimed.count() > known.count()
                : claimed.generation() > known.generation() || marks.checked().equals(known);
        if (supersedes) {
            history.remember(node, claimed, groupMates);
        }
    }

    /** Holds this disk against what another node remembers of it. */
    public void check(String node, DiskMark remembered) {
        if (!history.accountsFor(remembered)) {
            LOG.warn("{} remembers more than this disk does, so the disk is out of date", node);
            store.distrust(Doubt.OLD, remembered.generation() + 1);
            onDistrust.run();
        } else if (remembered.generation() == history.mark().generation()) {
            checked.put(node, remembered);
            if (history.witnesses().nodes().contains(node)) {
                stopAwaiting();
            }
        }
    }

    private void stopAwaiting() {
        store.saveWitnesses(new LastWitnesses(history.witnesses().nodes(), false));
    }

    /** The last run's witnesses get as long as any to be heard from again. */
    private void inTouch(String node) {
        if (inTouchAtMillis.isEmpty()) {
            history.witnesses().nodes().forEach(earlier -> inTouchAtMillis.put(earlier, context.now()));
        }
        inTouchAtMillis.put(node, context.now());
    }

    private void updateWitnesses() {
        if (!inTouchAtMillis.isEmpty()) {
            long latest = Collections.max(inTouchAtMillis.values());
            inTouchAtMillis
                    .values()
                    .removeIf(at -> latest - at > context.settings().silenceMillis());
            if (!history.witnesses().awaited()) {
                store.saveWitnesses(new LastWitnesses(List.copyOf(inTouchAtMillis.keySet()), false));
            }
        }
    }

    private void announce(DiskMark durable) {
        saving = false;
        groupMates = new TreeSet<>();
        store.groups().forEach(group -> groupMates.addAll(group.members().nodes()));
        groupMates.remove(context.self());
        checked.keySet().retainAll(groupMates);
        for (String node : groupMates) {
            context.send(node, 0, new Marks(durable, history.markOf(node), checked.getOrDefault(node, DiskMark.NONE)));
        }
    }
}
