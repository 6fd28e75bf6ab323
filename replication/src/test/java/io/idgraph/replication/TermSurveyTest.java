package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.replication.model.Message;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At first "a" leads. All times are simulated. */
class TermSurveyTest {
    private final TestCluster cluster = TestCluster.ofThree(ReplicationSettings.defaults());
    private final List<String> asked = new ArrayList<>();

    @Test
    void oneMessageProvesAllOfALeadersGroups() {
        int other = cluster.addGroup();
        cluster.await("a to lead both", () -> {
            cluster.group(cluster.awaitLeader(other), other).transferLeadership("a");
            return cluster.leaders(other).equals(List.of("a"));
        });
        noteRequests();

        TermSurvey survey = survey("a", 0, other);
        cluster.world.await(cluster.group("a", 0).claim().thenCompose(survey::confirm), 2);
        cluster.world.await(cluster.group("a", other).claim().thenCompose(survey::confirm), 2);

        assertThat(asked).hasSize(1);
    }

    @Test
    void aVoterIsItsOwnWitness() {
        noteRequests();

        assertThat(cluster.group("a", 0).claim().thenCompose(survey("b", 0)::confirm))
                .isCompleted();
        cluster.world.runFor(2);
        assertThat(asked).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"b", "c"})
    void aSilentVoterDelaysOneSurveyAtMost(String silent) {
        cluster.machine(silent).pause();

        cluster.world.await(cluster.group("a", 0).claim().thenCompose(survey("a", 0)::confirm), 10);
        cluster.world.await(cluster.group("a", 0).claim().thenCompose(survey("a", 0)::confirm), 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b"})
    void nobodyConfirmsTheClaimOfADeposedLeader(String reader) {
        LeaderClaim claim = cluster.group("a", 0).claim().join();
        cluster.machine("a").pause();
        cluster.write(1);
        cluster.machine("a").resume();

        CompletableFuture<Void> confirmed = survey(reader, 0).confirm(claim);
        cluster.await("an answer", confirmed::isDone);

        assertThat(confirmed).isCompletedExceptionally();
    }

    @Test
    void anAnswerCountsOnlyForItsOwnSurvey() {
        LeaderClaim claim = cluster.group("a", 0).claim().join();
        CompletableFuture<Void> first = survey("a", 0).confirm(claim);
        cluster.drop((_, message) -> message instanceof Message.TermsRequest);
        CompletableFuture<Void> second = survey("a", 0).confirm(claim);

        cluster.await("an answer", second::isDone);

        assertThat(first).isCompleted();
        assertThat(second).isCompletedExceptionally();
    }

    @Test
    void aVoterThatMayHaveForgottenItsTermIsNoWitness() {
        LeaderClaim claim = cluster.group("a", 0).claim().join();
        cluster.machine("c").pause();
        cluster.host("b").giveUpProof();

        CompletableFuture<Void> confirmed = survey("a", 0).confirm(claim);
        cluster.await("an answer", confirmed::isDone);

        assertThat(confirmed).isCompletedExceptionally();
    }

    private TermSurvey survey(String reader, Integer... groups) {
        return cluster.host(reader)
                .surveyTerms(List.of(groups).stream()
                        .map(group -> new TermSurvey.Subject(group, "a", TestCluster.ABC))
                        .toList());
    }

    private void noteRequests() {
        cluster.drop((to, message) -> {
            if (message instanceof Message.TermsRequest) {
                asked.add(to);
            }
            return false;
        });
    }
}
