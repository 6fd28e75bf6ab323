package io.idgraph.testkit.history;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Outcome;
import io.idgraph.testkit.model.Pair;
import io.idgraph.testkit.model.Profile;
import io.idgraph.testkit.model.Status;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Walks the model along a log, and compares answers with the model as it stands at that point. */
public final class Replay {
    private final Model model = new Model();
    private final Violations violations;
    private final IdNames names;
    private long position;

    public Replay(Violations violations) {
        this(violations, new IdNames(violations));
    }

    Replay(Violations violations, IdNames names) {
        this.violations = violations;
        this.names = names;
    }

    public Model model() {
        return model;
    }

    public List<String> idsSeen() {
        return names.all();
    }

    /** Takes the next entry. {@code told} is what its sender was told, if anyone was. */
    public void apply(LogEntry next, @Nullable Result told) {
        if (next.position() <= position) {
            violations.add(Promise.PREFIX, next + " comes after position " + position);
        }
        position = next.position();
        Outcome outcome = model.apply(position, next.entry());
        if (told == null) {
            return;
        }
        Outcome expected = told.forWriteKey() ? outcome.forWriteKey() : outcome;
        Outcome reported = told.outcome();
        if (reported.equals(expected)) {
            return;
        }
        boolean aboutRepeats = isRepeat(expected) || isRepeat(reported);
        violations.add(
                aboutRepeats ? Promise.ONCE : Promise.EXPLICIT,
                next + " was answered " + reported + " but should be " + expected);
    }

    /** Compares an answer whose {@code as_of} is the prefix applied so far. */
    public void verify(Read.Answer answer) {
        switch (answer) {
            case Read.Resolved resolved -> verifyResolved(resolved);
            case Read.ById byId -> verifyById(byId);
            case Read.Counts counts -> verifyCounts(counts);
            case Read.Held held -> verifyHeld(held);
            case Read.Stats stats -> verifyStats(stats);
            case Read.Export export -> verifyExport(export);
            case Read.Explained explained -> verifyPath(explained);
        }
    }

    private static boolean isRepeat(Outcome outcome) {
        return outcome.status() == Status.DUPLICATE || outcome.status() == Status.STALE;
    }

    private void verifyResolved(Read.Resolved resolved) {
        if (resolved.profiles().size() != resolved.identifiers().size()) {
            fail(Promise.PREFIX, "a lookup has the wrong number of answers: " + resolved);
            return;
        }
        for (int i = 0; i < resolved.identifiers().size(); i++) {
            String identifier = resolved.identifiers().get(i);
            compare(
                    Promise.PREFIX,
                    identifier,
                    model.resolve(identifier),
                    resolved.profiles().get(i));
        }
    }

    private void verifyById(Read.ById byId) {
        Long number = names.numberOf(byId.id());
        Profile expected = number == null ? null : model.profile(number);
        compare(Promise.STABLE, "ID " + byId.id(), expected, byId.profile());
        if (number == null || expected == null) {
            return;
        }
        String redirectedFrom = expected.id() == number ? null : byId.id();
        if (!Objects.equals(redirectedFrom, byId.redirectedFrom())) {
            fail(Promise.STABLE, byId + " should have redirected_from " + redirectedFrom);
        }
    }

    private void verifyCounts(Read.Counts counts) {
        var expected = new Read.Counts(model.identifierCount(), model.profiles().size(), model.heldCount());
        if (!counts.equals(expected)) {
            fail(Promise.PREFIX, counts + " should be " + expected);
        }
    }

    private void verifyHeld(Read.Held held) {
        var differences = new HashSet<>(model.heldPairs().entrySet());
        held.pairs().entrySet().stream()
                .filter(hold -> !differences.remove(hold))
                .toList()
                .forEach(differences::add);
        if (!differences.isEmpty()) {
            fail(Promise.EXPLICIT, "the list of held pairs is wrong about " + differences);
        }
    }

    private void verifyStats(Read.Stats stats) {
        var expected = new Read.Stats(
                model.profiles().stream()
                        .flatMap(profile -> profile.members().stream())
                        .collect(groupingBy(member -> member.substring(0, member.indexOf(':')), counting())),
                model.profiles().stream()
                        .collect(groupingBy(
                                profile ->
                                        Integer.highestOneBit(profile.members().size()),
                                counting())),
                model.heldPairs().values().stream().collect(groupingBy(reason -> reason, counting())));
        if (!stats.equals(expected)) {
            fail(Promise.PREFIX, "the stats are " + stats + ", and not " + expected);
        }
    }

    private void verifyExport(Read.Export export) {
        var ids = new HashSet<String>();
        for (ProfileView view : export.profiles()) {
            List<String> members = view.members();
            if (members == null || members.isEmpty() || !ids.add(view.id())) {
                fail(Promise.PREFIX, "an export has " + view + " twice or without members");
            } else {
                compare(Promise.PREFIX, "exported " + members.getFirst(), model.resolve(members.getFirst()), view);
            }
        }
        if (ids.size() != model.profiles().size()) {
            fail(
                    Promise.PREFIX,
                    "an export has " + ids.size() + " profiles of "
                            + model.profiles().size());
        }
    }

    private void verifyPath(Read.Explained explained) {
        OptionalInt distance = model.distance(explained.from(), explained.to());
        List<String> path = explained.path();
        boolean right = path == null
                ? distance.isEmpty()
                : distance.isPresent()
                        && path.size() == distance.getAsInt() + 1
                        && path.getFirst().equals(model.shown(explained.from()))
                        && path.getLast().equals(model.shown(explained.to()))
                        && isChain(path);
        if (!right) {
            fail(Promise.PREFIX, explained + " is no shortest chain; the distance is " + distance);
        }
    }

    private boolean isChain(List<String> path) {
        for (int i = 1; i < path.size(); i++) {
            if (!model.isLinked(Pair.of(path.get(i - 1), path.get(i)))) {
                return false;
            }
        }
        return true;
    }

    private void compare(Promise promise, String subject, @Nullable Profile expected, @Nullable ProfileView seen) {
        if (expected == null && seen == null) {
            return;
        }
        if (expected != null && seen != null && matches(expected, seen)) {
            names.bind(expected.id(), seen.id(), position);
            return;
        }
        String right = expected == null ? "unknown" : "version " + expected.version() + " of " + expected.members();
        fail(promise, subject + " gave " + seen + " but should be " + right);
    }

    private static boolean matches(Profile expected, ProfileView seen) {
        List<String> members = seen.members();
        return seen.version() == expected.version()
                && seen.size() == expected.members().size()
                && (members == null
                        || (members.size() == seen.size() && new HashSet<>(members).containsAll(expected.members())));
    }

    private void fail(Promise promise, String description) {
        violations.add(promise, "at " + position + " " + description);
    }
}
