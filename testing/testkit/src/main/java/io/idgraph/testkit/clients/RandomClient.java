package io.idgraph.testkit.clients;

import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Policy;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Picks calls at random, as a mix of producers, applications and operators would. */
final class RandomClient {
    private static final int IDS_REMEMBERED = 64;
    private static final int LOOKUP_IDENTIFIERS_MAX = 24;
    private static final int WRITES_PER_POLICY_CHANGE = 200;
    private static final int READS_PER_EXPORT = 500;

    private final RecordingClient client;
    private final Subject subject;
    private final Script.Part part;
    private final SplittableRandom random;
    private final List<String> seenIds = new ArrayList<>();
    private List<Event> unanswered = List.of();

    RandomClient(RecordingClient client, Subject subject, int number) {
        this.client = client;
        this.subject = subject;
        this.part = subject.script().partOf(number);
        this.random = new SplittableRandom(subject.tenant().hashCode() + number);
    }

    /** Sends one request, and returns how many events were acknowledged. */
    int write(URI node, boolean asCollector) throws IOException {
        List<Policy> policies = subject.script().policies();
        if (policies.size() > 1 && random.nextInt(WRITES_PER_POLICY_CHANGE) == 0) {
            client.changePolicy(node, policies.get(random.nextInt(policies.size())), subject.partitions());
        }
        // Some requests are given up, so that a 429 which saved something cannot hide behind the retry.
        boolean retry = !unanswered.isEmpty() && random.nextInt(4) > 0;
        List<Event> events = retry ? unanswered : part.events(client.newestPosition());
        boolean answered = (asCollector ? client.collect(node, events) : client.write(node, events)).isPresent();
        unanswered = answered ? List.of() : events;
        return answered ? events.size() : 0;
    }

    /** Makes one read of any kind, and tells whether it was answered. */
    boolean read(URI node) throws IOException {
        if (random.nextInt(READS_PER_EXPORT) == 0 && subject.script() instanceof TinyScript) {
            return client.export(node).isPresent();
        }
        long atLeast = random.nextInt(3) == 0 ? client.newestPosition() : Read.LATEST;
        int dice = random.nextInt(100);
        if (dice < 4) {
            return client.counts(node).isPresent();
        }
        if (dice < 10) {
            return client.explain(node, part.identifier(), part.identifier()).isPresent();
        }
        if (dice < 35 && !seenIds.isEmpty()) {
            return client.profile(node, seenIds.get(random.nextInt(seenIds.size())), atLeast)
                    .isPresent();
        }
        return resolve(node, atLeast);
    }

    /** Makes a read that any replica may answer, and that does nothing to push a stale one forward. */
    boolean readFromAnyReplica(URI node) throws IOException {
        return resolve(node, client.newestPosition());
    }

    private boolean resolve(URI node, long atLeast) throws IOException {
        boolean members = random.nextInt(4) > 0;
        List<String> identifiers = Stream.generate(part::identifier)
                .limit(1 + random.nextInt(LOOKUP_IDENTIFIERS_MAX))
                .toList();
        Optional<Read.Resolved> answer = random.nextBoolean()
                ? client.resolve(node, identifiers.getFirst(), members, atLeast)
                : client.resolveAll(node, identifiers, members, atLeast);
        answer.map(resolved -> resolved.profiles().getFirst())
                .map(ProfileView::id)
                .ifPresent(this::remember);
        return answer.isPresent();
    }

    private void remember(String id) {
        if (seenIds.size() < IDS_REMEMBERED) {
            seenIds.add(id);
        } else {
            seenIds.set(random.nextInt(IDS_REMEMBERED), id);
        }
    }
}
