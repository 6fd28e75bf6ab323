package io.idgraph.replication.replica;

import io.idgraph.platform.Loop;
import io.idgraph.replication.LeaderClaim;
import io.idgraph.replication.NotLeaderException;
import io.idgraph.replication.TermSurvey;
import io.idgraph.replication.TermSurvey.Subject;
import io.idgraph.replication.model.EntryId;
import io.idgraph.replication.model.Message.Term;
import io.idgraph.replication.model.Message.Terms;
import io.idgraph.replication.model.Message.TermsRequest;
import io.idgraph.replication.node.NodeContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** One node's {@link TermSurvey}s, and its answers to those of others. */
final class TermSurveys {
    /** A survey asks one voter besides each leader, and the others only if that one takes this long. */
    private static final int SECOND_OPINION_MILLIS = 3;

    private static final int MILLIS_MAX = 250;

    private final NodeContext context;
    private final IntFunction<@Nullable Term> ownTerms;
    private final Map<Long, Survey> open = new HashMap<>();

    /** The nodes that have kept a survey waiting, and have not been heard from since. */
    private final Set<String> late = new HashSet<>();

    private long lastNumber;

    private record Heard(String node, Term term) {}

    private record Waiting(LeaderClaim claim, CompletableFuture<Void> confirmed) {}

    /** @param ownTerms gives null for a group in which this node's word does not count */
    TermSurveys(NodeContext context, IntFunction<@Nullable Term> ownTerms) {
        this.context = context;
        this.ownTerms = ownTerms;
    }

    TermSurvey begin(List<Subject> subjects) {
        // A random start keeps a late answer to this node's previous life from matching a new survey.
        lastNumber = lastNumber == 0 ? context.loop().random().nextLong() : lastNumber + 1;
        var survey = new Survey(lastNumber);
        open.put(lastNumber, survey);
        chooseWitnesses(subjects).forEach(survey::ask);
        return survey;
    }

    void asked(String node, int group, TermsRequest request) {
        List<Term> terms = new ArrayList<>(request.groups().size());
        for (int asked : request.groups()) {
            Term term = ownTerms.apply(asked);
            if (term != null) {
                terms.add(term);
            }
        }
        context.send(node, group, new Terms(request.survey(), terms));
    }

    void answered(String node, Terms answer) {
        Survey survey = open.get(answer.survey());
        if (survey != null) {
            answer.terms().forEach(term -> survey.heard.add(new Heard(node, term)));
            survey.awaited.remove(node);
            survey.releaseConfirmed();
        }
    }

    void heardFrom(String node) {
        if (!late.isEmpty()) {
            late.remove(node);
        }
    }

    /** A packet costs far more than its contents. So it prefers the nodes that get one anyway, and then those in many groups. */
    private Map<String, List<Integer>> chooseWitnesses(List<Subject> subjects) {
        Map<String, Integer> worth = new HashMap<>();
        List<Subject> unwitnessed = new ArrayList<>(subjects.size());
        for (Subject subject : subjects) {
            worth.merge(subject.leader(), 2 * subjects.size(), Integer::sum);
            if (subject.leader().equals(context.self()) || !subject.voters().contains(context.self())) {
                unwitnessed.add(subject);
                subject.voters().forEach(voter -> worth.merge(voter, 1, Integer::sum));
            }
        }
        late.forEach(node -> worth.put(node, 0));
        Map<String, List<Integer>> groupsByNode = new LinkedHashMap<>();
        for (Subject subject : unwitnessed) {
            String best = null;
            for (String voter : subject.voters()) {
                if (!voter.equals(subject.leader())
                        && (best == null || worth.getOrDefault(voter, 0) > worth.getOrDefault(best, 0))) {
                    best = voter;
                }
            }
            if (best != null) {
                worth.merge(best, subjects.size(), Integer::sum);
                groupsByNode.computeIfAbsent(best, _ -> new ArrayList<>()).add(subject.group());
            }
        }
        return groupsByNode;
    }

    private final class Survey implements TermSurvey {
        final List<Heard> heard = new ArrayList<>();
        final Set<String> awaited = new HashSet<>();

        private final long number;
        private final List<Waiting> waiting = new ArrayList<>();
        private Loop.Timer timer;
        private boolean asksAll;
        private boolean isClosed;

        Survey(long number) {
            this.number = number;
            timer = context.loop().schedule(SECOND_OPINION_MILLIS, this::askAll);
        }

        @Override
        public CompletableFuture<Void> confirm(LeaderClaim claim) {
            if (isConfirmed(claim)) {
                return CompletableFuture.completedFuture(null);
            }
            if (isClosed) {
                return CompletableFuture.failedFuture(new NotLeaderException());
            }
            var confirmed = new CompletableFuture<Void>();
            waiting.add(new Waiting(claim, confirmed));
            if (asksAll) {
                askVotersOf(List.of(waiting.getLast()));
            }
            return confirmed;
        }

        @Override
        public void close() {
            isClosed = true;
            timer.cancel();
            open.remove(number);
            List<Waiting> unconfirmed = List.copyOf(waiting);
            waiting.clear();
            unconfirmed.forEach(each -> each.confirmed.completeExceptionally(new NotLeaderException()));
        }

        void ask(String node, List<Integer> groups) {
            awaited.add(node);
            context.send(node, groups.getFirst(), new TermsRequest(number, groups));
        }

        void releaseConfirmed() {
            List<Waiting> confirmed = new ArrayList<>(waiting.size());
            waiting.removeIf(each -> isConfirmed(each.claim) && confirmed.add(each));
            confirmed.forEach(each -> each.confirmed.complete(null));
        }

        private void askAll() {
            asksAll = true;
            late.addAll(awaited);
            timer = context.loop().schedule(MILLIS_MAX, this::close);
            askVotersOf(waiting);
        }

        private void askVotersOf(List<Waiting> claims) {
            Map<String, List<Integer>> groupsByNode = new LinkedHashMap<>();
            for (Waiting each : claims) {
                for (String voter : each.claim.voters()) {
                    if (!voter.equals(each.claim.leader()) && !voter.equals(context.self())) {
                        groupsByNode
                                .computeIfAbsent(voter, _ -> new ArrayList<>())
                                .add(each.claim.group());
                    }
                }
            }
            groupsByNode.forEach(this::ask);
        }

        private boolean isConfirmed(LeaderClaim claim) {
            int witnesses = 0;
            for (String voter : claim.voters()) {
                witnesses += voter.equals(claim.leader()) || bearsOut(voter, claim) ? 1 : 0;
            }
            return 2 * witnesses > claim.voters().size();
        }

        private boolean bearsOut(String voter, LeaderClaim claim) {
            if (voter.equals(context.self())) {
                return agrees(ownTerms.apply(claim.group()), claim);
            }
            for (Heard each : heard) {
                if (each.term.group() == claim.group() && each.node.equals(voter) && agrees(each.term, claim)) {
                    return true;
                }
            }
            return false;
        }

        /** A history that was reopened without the leader may reach the same term. */
        private static boolean agrees(@Nullable Term term, LeaderClaim claim) {
            return term != null
                    && term.term() == claim.term()
                    && !EntryId.isFarBehind(claim.commitIndex(), term.commitIndex());
        }
    }
}
