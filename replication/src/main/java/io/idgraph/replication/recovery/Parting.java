package io.idgraph.replication.recovery;

import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.model.Membership;
import io.idgraph.replication.model.Message.Word;
import io.idgraph.replication.model.Message.WordRequest;
import io.idgraph.replication.model.PartingWord;
import io.idgraph.replication.model.Trust;
import io.idgraph.replication.node.NodeContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a replica that stops beside a dead voter count again without that voter. It asks the third, its witness, for a
 * random word, stops, and saves the word. A disk with the word thus has all that was promised before. Nothing has been
 * promised since if the witness still has the word too, because the replica needs the witness's answer to count again,
 * and the witness erases the word before it answers. See journal/parting-word.md.
 */
public final class Parting {
    private static final Logger LOG = LoggerFactory.getLogger(Parting.class);

    /** Parting makes the witness indispensable, which is a bad trade for a voter that is only slow. */
    private static final int DEAD_SILENCES = 5;

    private record Asked(String witness, WordRequest request, CompletableFuture<Void> done) {}

    /** Kept so that a lost message can be sent again. */
    private record Told(String node, Word word) {
        boolean answers(String asker, long nonce) {
            return node.equals(asker) && word.nonce() == nonce;
        }
    }

    private final NodeContext context;
    private final GroupStore store;
    private final Runnable stopReplica;
    private @Nullable Asked asked;
    private @Nullable Told told;
    private boolean hasLeft;

    Parting(NodeContext context, GroupStore store, Runnable stopReplica) {
        this.context = context;
        this.store = store;
        this.stopReplica = stopReplica;
    }

    /**
     * Completes once the word is saved, or none is needed or given.
     *
     * @param leader is asked if both others seem alive, since it alone hears of a stuck disk
     */
    public CompletableFuture<Void> begin(@Nullable String leader) {
        List<String> living =
                otherVoters().stream().filter(voter -> !isDead(voter)).toList();
        if (leader != null && living.contains(leader)) {
            living = List.of(leader);
        }
        if (isUnderWay() || context.settings().trustsDisk() || !isSettledVoter() || living.size() != 1) {
            return CompletableFuture.completedFuture(null);
        }
        var request = new WordRequest(
                context.loop().random().nextLong(), store.members().voters());
        var done = new CompletableFuture<Void>();
        asked = new Asked(living.getFirst(), request, done);
        heartbeat();
        return done;
    }

    /** A roll call would now erase the word. */
    boolean isUnderWay() {
        return asked != null || hasLeft;
    }

    void heartbeat() {
        if (asked != null) {
            context.send(asked.witness(), store.id(), asked.request());
        }
    }

    /** The witness draws the word, so that no late request can bring back one that was erased. */
    public void requested(String node, WordRequest request) {
        if (told == null || !told.answers(node, request.nonce())) {
            if (!mayWitness(node, request)) {
                context.send(node, store.id(), new Word(request.nonce(), PartingWord.NONE));
                return;
            }
            long value = context.loop().random().nextLong(PartingWord.NONE + 1, Long.MAX_VALUE);
            store.witness(new PartingWord(node, value));
            told = new Told(node, new Word(request.nonce(), value));
        }
        send(told);
    }

    /** Takes the witness's answer to {@link #begin}. */
    void given(String node, Word word) {
        Asked open = asked;
        if (open == null || !open.witness().equals(node) || open.request().nonce() != word.nonce()) {
            return;
        }
        asked = null;
        if (word.value() != PartingWord.NONE && hasVoters(open.request().voters())) {
            LOG.info("Group {} lacks a voter, so this node leaves its parting word with {}", store.id(), node);
            hasLeft = true;
            stopReplica.run();
            // A snapshot may keep a write that a power loss drops. The disk must then still know whom to wait for.
            store.part(new PartingWord(node, PartingWord.NONE));
            context.store().log().afterSync(() -> {
                store.part(new PartingWord(node, word.value()));
                finishOnceSynced(open);
            });
        } else {
            finishOnceSynced(open);
        }
    }

    private void finishOnceSynced(Asked open) {
        context.store().log().afterSync(() -> open.done().complete(null));
    }

    /** The first roll call of the node that parted uses its word up, and no other is told of it. */
    void called(String node, long nonce) {
        PartingWord word = store.witnessedWord();
        if (word != null && word.peer().equals(node)) {
            store.eraseWitnessedWord();
            told = new Told(node, new Word(nonce, word.value()));
        }
        if (told != null && told.answers(node, nonce)) {
            send(told);
        }
    }

    private void send(Told what) {
        context.send(what.node(), store.id(), what.word());
    }

    /** Two that stop together must not both give up their proof. */
    private boolean mayWitness(String node, WordRequest request) {
        return !context.availability().isRetiring()
                && hasVoters(request.voters())
                && request.voters().contains(node)
                && otherVoters().stream().anyMatch(this::isDead);
    }

    private boolean hasVoters(List<String> voters) {
        return isSettledVoter() && store.members().voters().equals(voters);
    }

    /** Of three voters, no majority can remove the witness behind the backs of both. */
    private boolean isSettledVoter() {
        List<String> voters = store.members().voters();
        return store.trust() == Trust.PROVEN
                && voters.size() == Membership.VOTERS
                && voters.contains(context.self())
                && voters.equals(store.committed().members().voters());
    }

    private List<String> otherVoters() {
        return store.members().voters().stream()
                .filter(voter -> !voter.equals(context.self()))
                .toList();
    }

    /** One whose disk is stuck still answers probes, but no roll call. */
    private boolean isDead(String node) {
        long deadMillis = DEAD_SILENCES * context.settings().silenceMillis();
        long since = context.now() - deadMillis;
        return !context.surroundings().hasHeardSince(node, since)
                || context.surroundings().syncMillisOf(node, since) >= deadMillis;
    }
}
