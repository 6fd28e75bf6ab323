package io.idgraph.replication.recovery;

import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message.Pledge;
import io.idgraph.replication.model.Message.PledgeRequest;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.node.NodeContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The survivors' word to one reopening. Its checkpoint will outrank every earlier log, however late it shows up, so it is
 * written only once no earlier history can acknowledge anything. A survivor pledges if its log is still the one that was
 * counted. It then counts again only when this heir has answered it, or when it has pledged to a later one.
 */
final class Pledges {
    /** So long it waits for a survivor that it can do without, which may be needed if another fails. */
    private static final int HEARTBEATS_FOR_ALL = 4;

    private static final int HEARTBEATS_MAX = 40;

    private final NodeContext context;
    private final int group;
    private final int term;
    private final Roster counted;
    private final Map<String, Long> nonces = new TreeMap<>();
    private int askedHeartbeats;
    private boolean isRefused;

    Pledges(NodeContext context, int group, int term, Roster counted) {
        this.context = context;
        this.group = group;
        this.term = term;
        this.counted = counted;
    }

    /** Also those that have pledged, since a restart gives them another roll call. */
    void ask() {
        askedHeartbeats++;
        for (String node : others()) {
            ReplicaState state = counted.states().get(node);
            context.send(node, group, new PledgeRequest(term, state == null ? EntryId.NONE : state.last()));
        }
    }

    void take(String node, Pledge pledge) {
        if (pledge.term() != term) {
            return;
        }
        if (pledge.granted()) {
            nonces.put(node, pledge.nonce());
        } else {
            isRefused |= wasCounted(node) && !suffice();
        }
    }

    boolean includes(String node, long nonce) {
        return Long.valueOf(nonce).equals(nonces.get(node));
    }

    /**
     * One member can acknowledge nothing alone, unless it is a witness, which can admit a snapshot of another. An absent
     * one's pledge may be that of an empty disk, so it is no help.
     */
    boolean suffice() {
        List<String> free = others().stream()
                .filter(node -> !wasCounted(node) || !nonces.containsKey(node))
                .toList();
        boolean canDoWithout = free.size() == 1
                && !isWitness(free.getFirst())
                && others().size() > 1
                && askedHeartbeats > HEARTBEATS_FOR_ALL;
        return !isRefused && (free.stream().noneMatch(this::wasCounted) || canDoWithout);
    }

    boolean haveFailed() {
        return isRefused || (askedHeartbeats > HEARTBEATS_MAX && !suffice());
    }

    private boolean isWitness(String node) {
        ReplicaState state = counted.states().get(node);
        return state != null && state.isWitness();
    }

    private boolean wasCounted(String node) {
        return counted.states().containsKey(node);
    }

    private List<String> others() {
        return counted.members().stream()
                .filter(node -> !node.equals(context.self()))
                .toList();
    }
}
