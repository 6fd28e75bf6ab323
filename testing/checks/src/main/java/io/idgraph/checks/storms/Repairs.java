package io.idgraph.checks.storms;

import static java.util.function.Predicate.not;

import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.model.HoldReason;
import io.idgraph.testkit.model.Model;
import io.idgraph.testkit.model.Pair;
import io.idgraph.testkit.model.Profile;
import io.idgraph.testkit.traffic.Accuracy;
import io.idgraph.testkit.traffic.Backfill;
import io.idgraph.testkit.traffic.Flood;
import io.idgraph.testkit.traffic.Hubs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Hubs that catch people, and the time that automatic repair takes to block them and set the people free. */
final class Repairs {
    private static final double SECONDS_ALLOWED = 10;
    private static final double WRONGLY_MERGED_PERCENT_ALLOWED = 0.2;
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final Duration POLL_PERIOD = Duration.ofMillis(100);
    private static final int PEOPLE_PER_LOOKUP = 90;

    private final Scene scene;
    private final Hubs.Kind kind;
    private final Hubs hubs;
    private final Set<String> deserveBlocks;
    /** Learnt before the clock starts, so that asking is not counted as time to repair. */
    private final Set<String> unconfirmed = new HashSet<>();

    private interface Condition {
        boolean holds() throws IOException;
    }

    Repairs(Scene scene, Hubs.Kind kind) {
        this.scene = scene;
        this.kind = kind;
        this.hubs = new Hubs(scene.tenant(), kind);
        this.deserveBlocks = new HashSet<>(hubs.hubs());
    }

    void ofHubs() throws IOException {
        scene.rage(this::catchAndFree);
        judge();
    }

    /** The repair then has to find its pairs among millions that are held for good. */
    void afterFlood() throws IOException {
        String flooded = kind.hub(hubs.hubs().size());
        deserveBlocks.add(flooded);
        scene.rage(() -> {
            Floods.send(scene, Flood.atHub(scene.tenant(), scene.strength().flood(), flooded));
            catchAndFree();
        });
        judge();
    }

    private void catchAndFree() throws IOException {
        scene.send(hubs.anonymousVisits());
        scene.send(new Backfill(scene.population(), 500));
        List<List<String>> caught = notWhole(hubs.caughtPeople());
        scene.report(Figure.atLeast("people_caught", caught.size(), 1));
        long start = System.nanoTime();
        scene.send(hubs.signIns());
        long blocked = when(() -> blocked().containsAll(deserveBlocks));
        scene.report(Figure.atMost("seconds_until_blocked", (blocked - start) / 1e9, SECONDS_ALLOWED));
        long whole = when(() -> dropThoseWhole(caught));
        scene.report(Figure.atMost("seconds_more_until_whole", (whole - blocked) / 1e9, SECONDS_ALLOWED));
        unconfirmed.clear();
        scene.report(Figure.atMost(
                "people_still_caught", notWhole(hubs.caughtPeople()).size(), 0));
    }

    private void judge() throws IOException {
        Model model = scene.record().verify();
        long innocent = model.blocked().stream()
                .filter(identifier -> !deserveBlocks.contains(identifier))
                .count();
        scene.report(Figure.atMost("wrongly_blocked", innocent, 0));
        countEmailsApart(model);
        Accuracy accuracy = Accuracy.of(
                scene.tenant(),
                model.profiles().stream()
                        .map(profile -> profile.members().stream()
                                .filter(Hubs::isGenerated)
                                .toList())
                        .toList());
        scene.report(Figure.atMost(
                "wrongly_merged_percent", accuracy.wronglyMergedPercent(), WRONGLY_MERGED_PERCENT_ALLOWED));
        scene.report(Figure.of("wrongly_split_percent", accuracy.splitPercent()));
    }

    private Set<String> blocked() throws IOException {
        return Set.copyOf(Answers.blocked(
                scene.api().require(Request.blocked(scene.tenant().name()))));
    }

    /** Stops at the first lookup that finds somebody still caught, so that watching adds little load. */
    private boolean dropThoseWhole(List<List<String>> people) throws IOException {
        while (!people.isEmpty()) {
            List<List<String>> some = people.subList(0, Math.min(PEOPLE_PER_LOOKUP, people.size()));
            if (!notWhole(some).isEmpty()) {
                return false;
            }
            some.clear();
        }
        return true;
    }

    private List<List<String>> notWhole(List<List<String>> people) throws IOException {
        var found = new ArrayList<List<String>>();
        for (var some :
                people.stream().gather(Gatherers.windowFixed(PEOPLE_PER_LOOKUP)).toList()) {
            var profiles =
                    scene.resolve(some.stream().flatMap(List::stream).toList()).profiles();
            int next = 0;
            for (List<String> person : some) {
                if (!isOwnAndWhole(person, profiles.subList(next, next + person.size()))) {
                    found.add(person);
                }
                next += person.size();
            }
        }
        return found;
    }

    /** Nobody here confirms a second email, so one may be alone, if its pair with the login is held for that reason. */
    private boolean isOwnAndWhole(List<String> person, List<@Nullable ProfileView> profiles) throws IOException {
        int login = Hubs.placeOfLogin(person);
        ProfileView own = profiles.get(login);
        int apart = 0;
        for (int i = 0; i < person.size(); i++) {
            ProfileView profile = profiles.get(i);
            boolean isAlone = i != login && profile != null && profile.size() == 1;
            apart += isAlone && isUnconfirmed(person.get(login), person.get(i)) ? 1 : 0;
        }
        int together = Collections.frequency(profiles, own);
        return own != null && own.size() == together && together + apart == person.size();
    }

    private boolean isUnconfirmed(String login, String identifier) throws IOException {
        if (identifier.startsWith("email:") && !unconfirmed.contains(identifier)) {
            Response page = scene.api().require(Request.heldOf(scene.tenant().name(), identifier));
            if (Answers.held(page).get(Pair.of(login, identifier)) == HoldReason.UNCONFIRMED) {
                unconfirmed.add(identifier);
            }
        }
        return unconfirmed.contains(identifier);
    }

    /** Only the first to sign in at a placeholder has it for an email, which puts all their own in doubt. */
    private void countEmailsApart(Model model) {
        long apart = 0;
        long withoutAny = 0;
        for (List<String> person : hubs.caughtPeople()) {
            Profile own = Objects.requireNonNull(model.resolve(person.get(Hubs.placeOfLogin(person))));
            List<String> emails =
                    person.stream().filter(each -> each.startsWith("email:")).toList();
            long missing = emails.stream().filter(not(own.members()::contains)).count();
            apart += missing;
            withoutAny += missing > 0 && missing == emails.size() ? 1 : 0;
        }
        scene.report(Figure.of("emails_held_as_unconfirmed", apart));
        int excused = kind == Hubs.Kind.PLACEHOLDER ? hubs.hubs().size() : 0;
        scene.report(Figure.atMost("people_apart_from_all_their_emails", withoutAny, excused));
    }

    /** The time at which the condition was seen to hold, or at which patience ran out. */
    private static long when(Condition condition) throws IOException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (!condition.holds() && System.nanoTime() < deadline) {
            LockSupport.parkNanos(POLL_PERIOD.toNanos());
        }
        return System.nanoTime();
    }
}
