package io.idgraph.replication.recovery;

import io.idgraph.replication.Hint;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message.Answer;
import io.idgraph.replication.model.Message.Call;
import io.idgraph.replication.model.ReplicaState;
import io.idgraph.replication.node.NodeContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One replica's questions to its peers, and their answers. Those count only if given since it may last have forgotten. */
final class RollCall {
    private record Heard(ReplicaState state, Hint hint, long atMillis) {}

    private final NodeContext context;
    private final int group;
    private final long nonce;
    private final Map<String, Heard> answers = new TreeMap<>();
    private final Set<String> contacts = new TreeSet<>();
    private final Map<String, Long> firstAskedMillis = new TreeMap<>();
    private boolean isReleased;

    RollCall(NodeContext context, int group) {
        this(context, group, context.loop().random().nextLong());
    }

    private RollCall(NodeContext context, int group, long nonce) {
        this.context = context;
        this.group = group;
        this.nonce = nonce;
    }

    long nonce() {
        return nonce;
    }

    RollCall withoutAnswers() {
        return new RollCall(context, group, nonce);
    }

    /** Notes a node that has spoken of the group, and says if it is new. The members on record may be long gone. */
    boolean addContact(String node) {
        return contacts.add(node);
    }

    void call(ReplicaState own) {
        for (String node : nodesToAsk(own)) {
            firstAskedMillis.putIfAbsent(node, context.now());
            context.send(node, group, new Call(nonce, own));
        }
    }

    boolean hasHadTimeToAnswer(String node) {
        return context.now() - firstAskedMillis.getOrDefault(node, context.now())
                >= context.settings().silenceMillis();
    }

    private List<String> nodesToAsk(ReplicaState own) {
        Set<String> nodes = new TreeSet<>(contacts);
        Roster roster = roster(own);
        nodes.addAll(roster.members());
        for (Hint hint : List.of(roster.hint(), context.guide().hintFor(group))) {
            nodes.addAll(hint.voters());
            nodes.addAll(hint.others());
        }
        nodes.remove(context.self());
        return List.copyOf(nodes);
    }

    /** Returns false if it answers an earlier call. */
    boolean record(String node, Answer answer) {
        if (answer.nonce() != nonce) {
            return false;
        }
        answers.put(node, new Heard(answer.state(), answer.hint(), context.now()));
        isReleased |= answer.releases();
        return true;
    }

    /** The log that this replica must have before it counts again, or null while that is unknown. */
    @Nullable
    EntryId target(ReplicaState own) {
        Roster roster = roster(own);
        boolean knowsWhomToAsk = context.guide().hasAskedAround() || !roster.mayHaveMoved();
        boolean isComplete = isReleased || (knowsWhomToAsk && roster.coversPromisesOf(context.self()));
        return isComplete && roster.members().contains(context.self()) ? roster.bestLog() : null;
    }

    boolean isReleased() {
        return isReleased;
    }

    /** The peers that last said that their logs reach this entry. */
    List<String> holdersOf(EntryId entry) {
        return answers.entrySet().stream()
                .filter(answer -> !answer.getValue().state().last().isBefore(entry))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The peers that have lately said that they have a state to give. */
    List<String> sourcesSince(long millis) {
        return answers.entrySet().stream()
                .filter(answer -> answer.getValue().atMillis() >= millis
                        && answer.getValue().state().isWhole())
                .map(Map.Entry::getKey)
                .toList();
    }

    Roster roster(ReplicaState own) {
        return rosterSince(Long.MIN_VALUE, own);
    }

    Roster rosterSince(long millis, ReplicaState own) {
        NavigableMap<String, ReplicaState> states = new TreeMap<>();
        List<Hint> hints = new ArrayList<>(List.of(context.guide().hintFor(group)));
        answers.forEach((node, heard) -> {
            if (heard.atMillis() >= millis) {
                states.put(node, heard.state());
                hints.add(heard.hint());
            }
        });
        states.put(context.self(), own);
        return new Roster(states, Collections.max(hints, Hint.OLDEST_FIRST));
    }
}
