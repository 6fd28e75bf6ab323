package io.idgraph.checks.faults;

import io.idgraph.testkit.clients.Exercise;
import io.idgraph.testkit.clients.Subject;
import io.idgraph.testkit.clients.Trial;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Verdict;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.nodes.Nodes;
import io.idgraph.testkit.nodes.Switchboard;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Inflicts faults one after another on the same cluster. Each fault has four new tenants and a verdict
 * of its own, so a failure names its cause, and the earlier tenants must come through it unchanged.
 */
public final class FaultRunner {
    private static final Subject.Shoppers SHOPPERS = new Subject.Shoppers(5000, 100, Long.MAX_VALUE);
    private static final Exercise.Crowd CROWD = new Exercise.Crowd(4, Duration.ofMillis(10));

    private record Fingerprint(long position, long digest) {}

    private final Cluster cluster;
    private final Switchboard network;
    private final SplittableRandom random;
    private final Path histories;
    private final Map<String, Fingerprint> earlierTenants = new LinkedHashMap<>();
    private int runs;

    /** The nodes must advertise the switchboard's addresses. The histories of a failed run are saved in a directory. */
    public FaultRunner(Nodes nodes, Switchboard network, Api api, long seed, Path histories) {
        this.cluster = new Cluster(nodes, api);
        this.network = network;
        this.random = new SplittableRandom(seed);
        this.histories = histories;
    }

    /** Returns the verdicts by tenant. It throws if the cluster does not serve when it should, or does not recover. */
    public Map<String, Verdict> run(Fault fault) throws IOException {
        cluster.awaitHealthy();
        List<Subject> subjects = Subject.usual(++runs + "-" + fault + "-", random.nextInt(), SHOPPERS, Long.MAX_VALUE);
        try (Trial trial = Trial.start(cluster.api(), subjects, CROWD)) {
            var stage = new Stage(cluster, network, trial, random);
            fault.inflict(stage);
            cluster.awaitHealthy();
            stage.expectService();
            trial.stop();
            Map<String, Verdict> verdicts = trial.finish();
            if (!verdicts.values().stream().allMatch(Verdict::passed)) {
                trial.saveHistories(histories);
            }
            requireUnchanged(verdicts.keySet());
            return verdicts;
        }
    }

    /**
     * A request that a client gave up on, or a repair, may still add to an idle tenant, but nothing may take from it.
     */
    private void requireUnchanged(Set<String> newTenants) throws IOException {
        for (var earlier : earlierTenants.entrySet()) {
            Fingerprint before = earlier.getValue();
            Fingerprint now = fingerprint(earlier.getKey());
            if (now.position() <= before.position() && !now.equals(before)) {
                throw new IOException("the idle tenant " + earlier.getKey() + " changed from " + before + " to " + now);
            }
            earlier.setValue(now);
        }
        for (String tenant : newTenants) {
            earlierTenants.put(tenant, fingerprint(tenant));
        }
    }

    private Fingerprint fingerprint(String tenant) throws IOException {
        var export = Answers.export(cluster.api().require(Request.export(tenant)));
        long digest = 0;
        for (ProfileView profile : export.answer().profiles()) {
            digest += Objects.hash(
                    profile.id(), profile.version(), Set.copyOf(Objects.requireNonNull(profile.members())));
        }
        return new Fingerprint(export.asOf(), digest);
    }
}
