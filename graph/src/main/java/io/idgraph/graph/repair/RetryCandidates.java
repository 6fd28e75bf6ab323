package io.idgraph.graph.repair;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.query.Addresses;
import io.idgraph.graph.query.Finder;
import io.idgraph.graph.query.Finding;
import io.idgraph.graph.query.Pair;
import io.idgraph.graph.query.ProfileTally;
import io.idgraph.graph.query.ReadOp;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.query.RepairBacklog;
import io.idgraph.graph.query.Rounds;
import io.idgraph.graph.query.Target;
import io.idgraph.graph.result.Hold;
import io.idgraph.graph.result.HoldReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Picks out the held pairs that could link now. This only keeps useless retries out of the log: the rules judge each
 * retry again, so in doubt a pair is picked.
 */
final class RetryCandidates {
    static final long ANY_SPLIT = 0;

    private final Rounds rounds;
    private final RepairBacklog backlog;
    private final Limits limits;
    /** Each pair, and the position from which one of its profiles must have been split for it to count. */
    private final TreeMap<Pair, Long> candidates = new TreeMap<>();

    private final Map<Identifier, Finding<ProfileTally>> profiles = new HashMap<>();
    private final Set<Identifier> blocked = new HashSet<>();

    RetryCandidates(Rounds rounds, RepairBacklog backlog) {
        this.rounds = rounds;
        this.backlog = backlog;
        limits = new Limits(backlog.policy());
    }

    void add(Pair pair, long splitFrom) {
        candidates.merge(pair, splitFrom, Math::min);
    }

    int size() {
        return candidates.size();
    }

    /** Hands over the pairs, strongest first and each with its mark, once the slices have answered. */
    void findLinkable(Consumer<SortedMap<Pair, Long>> taker) {
        findWithinLimits(holds -> leaveWhatWaitsForARejoin(holds, retries -> handOver(retries, taker)));
    }

    void findWithinLimits(Consumer<List<Hold>> taker) {
        List<Hold> holds = new ArrayList<>();
        rounds.whenAnswered(() -> taker.accept(holds));
        rounds.whenAnswered(() ->
                candidates.keySet().stream().filter(this::couldLink).forEach(pair -> pair.ifHeld(rounds, holds::add)));
        List<String> types = new ArrayList<>(List.of(Kind.LOGIN.type(), Kind.EMAIL.type()));
        types.addAll(backlog.policy().limits().keySet());
        byte[] arguments = ProfileTally.question(types, limits.matchesHashes());
        Finder<ProfileTally> finder = new Finder<>(rounds, Detail.TALLY, arguments, in -> ProfileTally.read(in, types));
        for (Pair pair : candidates.keySet()) {
            profiles.computeIfAbsent(pair.a(), end -> lookUp(finder, end));
            profiles.computeIfAbsent(pair.b(), end -> lookUp(finder, end));
        }
    }

    /**
     * What a block cut or held waits for a rejoin, so that it does not matter how soon an unblock follows. Nor may a
     * rival take its place: an end whose cut pair could link again is left alone.
     */
    private void leaveWhatWaitsForARejoin(List<Hold> holds, Consumer<List<Hold>> taker) {
        List<Hold> retries = new ArrayList<>(holds);
        retries.removeIf(hold -> hold.pair().reason() == HoldReason.BLOCKED || awaitsConfirmation(hold));
        CutPairs.sift(retries, rounds, backlog, taker);
    }

    private void handOver(List<Hold> holds, Consumer<SortedMap<Pair, Long>> taker) {
        Addresses.find(rounds, holds, addresses -> {
            SortedMap<Pair, Long> marks = new TreeMap<>();
            for (Hold hold : addresses.respelt()) {
                marks.put(Pair.of(hold.pair().a(), hold.pair().b()), Objects.requireNonNullElse(hold.ts(), 0L));
            }
            taker.accept(marks);
        });
    }

    private Finding<ProfileTally> lookUp(Finder<ProfileTally> finder, Identifier end) {
        end.writeTo(rounds.ask(Placement.HOME, ReadOp.IS_BLOCKED, (in, _) -> {
            if (in.bool()) {
                blocked.add(end);
            }
        }));
        return finder.find(Target.of(rounds.keys, end));
    }

    private boolean couldLink(Pair pair) {
        if (blocked.contains(pair.a()) || blocked.contains(pair.b())) {
            return false;
        }
        ProfileTally a = Objects.requireNonNull(profiles.get(pair.a())).detail();
        ProfileTally b = Objects.requireNonNull(profiles.get(pair.b())).detail();
        if (a == null || b == null) {
            return true;
        }
        if (Math.max(a.splitAt(), b.splitAt()) < Objects.requireNonNull(candidates.get(pair))) {
            return false;
        }
        boolean weakEnd =
                limits.isWeak(pair.a().packed(), 0) || limits.isWeak(pair.b().packed(), 0);
        return a.id() == b.id() ? limits.reasonWithin(a) == null : limits.reasonBetween(a, b, weakEnd) == null;
    }

    /** A pair from before doubts were kept may be a gift's, if it has an email. */
    private boolean awaitsConfirmation(Hold hold) {
        Identifier a = hold.pair().a();
        Identifier b = hold.pair().b();
        if (hold.pair().reason() == HoldReason.UNCONFIRMED) {
            return true;
        }
        boolean hasEmail = a.countsAs() == Kind.EMAIL || b.countsAs() == Kind.EMAIL;
        return limits.confirmsEmails()
                && switch (hold.trust()) {
                    case UNKNOWN -> hasEmail;
                    case DOUBTED -> true;
                    case PLAIN -> !hold.wasLinked() && (isSecondEmail(a, b) || isSecondEmail(b, a));
                    case CONFIRMED -> false;
                };
    }

    private boolean isSecondEmail(Identifier end, Identifier other) {
        ProfileTally own = Objects.requireNonNull(profiles.get(end)).detail();
        ProfileTally joined = Objects.requireNonNull(profiles.get(other)).detail();
        return own != null
                && joined != null
                && own.id() != joined.id()
                && limits.isSecondEmail(end.packed(), 0, joined);
    }
}
