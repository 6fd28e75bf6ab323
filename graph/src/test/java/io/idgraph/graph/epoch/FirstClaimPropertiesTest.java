package io.idgraph.graph.epoch;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.result.Status;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Identifiers;
import io.idgraph.testkit.model.Op;
import io.idgraph.testkit.model.Pair;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** The judge knows only the events and the profiles, and none of the rules' records. */
class FirstClaimPropertiesTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60);

    private int contests;

    @Test
    void anEmailOrPhoneGoesUnconfirmedOnlyToTheEarliestClaimThatStands() {
        for (int seed = 0; seed < SEEDS * 3; seed++) {
            try (var story = new Story(seed)) {
                var judge = new Judge(story);
                for (int step = 0; step < 60; step++) {
                    if (story.random.nextInt(40) == 0) {
                        story.change(new PolicyChange(null, null, null, story.random.nextInt(3) > 0, null, null));
                    }
                    judge.send(story.next());
                    if (story.random.nextInt(1 + seed % 4) == 0) {
                        story.repair(judge::send);
                    }
                }
                story.requireSameTenants();
            }
        }
        assertThat(contests).isGreaterThan(SEEDS);
    }

    private final class Judge {
        private final Story story;

        /** Logins' pairs with the only email or phone that they have ever met, in the order in which they came. */
        private final Set<Pair> claims = new LinkedHashSet<>();

        /** By email or phone, the login from which only a block has parted it. */
        private final Map<String, String> suspended = new HashMap<>();

        /** Since when each login has named or had each email or phone, without an unlink of the two. */
        private final Map<Pair, Long> since = new HashMap<>();

        /** The emails and cards that each phone was last with, while it had no login. They bring it along. */
        private final Map<String, Set<String>> guestsByPhone = new HashMap<>();

        private final Set<Pair> met = new HashSet<>();
        private final Set<Pair> confirmed = new HashSet<>();
        private Map<String, Set<String>> profiles = Map.of();

        /** After any other cut a profile may hang together by browsers, which keep no claim. */
        private boolean hasOnlyBlocks = true;

        Judge(Story story) {
            this.story = story;
        }

        void send(Event event) {
            Map<String, Set<String>> before = profiles;
            Status status = story.send(event).outcomes().status(0);
            profiles = new HashMap<>();
            story.whole.export().forEach(profile -> {
                Set<String> members =
                        profile.members().stream().map(Identifier::toString).collect(Collectors.toSet());
                members.forEach(member -> profiles.put(member, members));
            });
            if (event.confirmed() || event.op() == Op.RELEASE) {
                confirmed.addAll(event.pairs());
            }
            if (status != Status.DUPLICATE) {
                follow(event);
            }
            profiles.forEach((login, members) -> members.stream()
                    .filter(member -> login.startsWith("login") && isContact(member))
                    .forEach(contact -> meet(Pair.of(login, contact))));
            claims.removeIf(claim -> !isTheOnlyOne(claim));
            profiles.keySet().stream().filter(Judge::isContact).forEach(contact -> judge(event, contact, before));
            since.keySet()
                    .removeIf(pair -> !profiles.containsKey(pair.stronger()) || !profiles.containsKey(pair.weaker()));
        }

        private void follow(Event event) {
            boolean isOfRevert = event.id() != null && event.id().startsWith("revert");
            if (event.op() == Op.UNLINK || isOfRevert) {
                event.pairs().forEach(claims::remove);
            }
            if (event.op() == Op.UNLINK) {
                event.pairs().forEach(since::remove);
            }
            if (Set.of(Op.UNLINK, Op.HOLD, Op.ERASE, Op.EXPIRE).contains(event.op())) {
                hasOnlyBlocks = false;
                suspended.clear();
            }
            for (Pair pair : event.op() == Op.LINK || event.op() == Op.RELEASE ? event.pairs() : List.<Pair>of()) {
                if (pair.stronger().startsWith("login") && isContact(pair.weaker())) {
                    meet(pair);
                    if (!isBlocked(pair.stronger())) {
                        claims.add(pair);
                    }
                }
            }
            Set<Pair> held = story.whole.held(null, 1000).stream()
                    .map(pair -> Pair.of(pair.a().toString(), pair.b().toString()))
                    .collect(Collectors.toSet());
            claims.removeIf(
                    claim -> !held.contains(claim) && !claim.stronger().equals(loginOf(claim.weaker(), profiles)));
        }

        private void judge(Event event, String contact, Map<String, Set<String>> before) {
            String was = loginOf(contact, before);
            String login = loginOf(contact, profiles);
            if (login == null) {
                noteGuest(contact);
                if (was != null && hasOnlyBlocks) {
                    suspended.put(contact, was);
                }
                contests += firstClaimTo(contact) != null && isNamedWithAnotherLogin(event, contact) ? 1 : 0;
                return;
            }
            long own = meet(Pair.of(login, contact));
            String first = firstClaimTo(contact);
            boolean isEarlier =
                    suspended.remove(contact) == null && first != null && own < meet(Pair.of(first, contact));
            boolean isConfirmedBesideAnother = before.getOrDefault(contact, Set.of()).stream()
                    .anyMatch(other ->
                            !other.equals(contact) && Identifiers.typeOf(other).equals(Identifiers.typeOf(contact)));
            if (was != null) {
                return;
            }
            if (isConfirmedBesideAnother || event.pairs().stream().anyMatch(confirmed::contains)) {
                since.put(Pair.of(login, contact), -story.whole.home.position()); // It now comes before all others.
                return;
            }
            boolean isAGuestsPhone =
                    !Collections.disjoint(guestsByPhone.getOrDefault(contact, Set.of()), profiles.get(contact));
            assertThat(first == null || first.equals(login) || isEarlier || isAGuestsPhone)
                    .as("%s took %s from %s in %s", login, contact, first, story)
                    .isTrue();
        }

        private void noteGuest(String phone) {
            Set<String> guest = profiles.get(phone).stream()
                    .filter(each -> each.matches("(email|crm).*"))
                    .collect(Collectors.toSet());
            if (phone.startsWith("phone") && !guest.isEmpty()) {
                guestsByPhone.put(phone, guest);
            }
        }

        private boolean isBlocked(String login) {
            return story.whole.home.blocklist().isBlocked(Identifier.of(login));
        }

        private long meet(Pair pair) {
            met.add(pair);
            return since.computeIfAbsent(pair, _ -> story.whole.home.position());
        }

        private boolean isNamedWithAnotherLogin(Event event, String contact) {
            String first =
                    event.identifiers().isEmpty() ? "" : event.identifiers().getFirst();
            return event.op() == Op.LINK
                    && event.identifiers().contains(contact)
                    && first.startsWith("login")
                    && !first.equals(firstClaimTo(contact));
        }

        private String firstClaimTo(String contact) {
            return suspended.getOrDefault(
                    contact,
                    claims.stream()
                            .filter(claim -> claim.weaker().equals(contact))
                            .map(Pair::stronger)
                            .findFirst()
                            .orElse(null));
        }

        private boolean isTheOnlyOne(Pair claim) {
            return met.stream()
                    .filter(pair -> pair.stronger().equals(claim.stronger()))
                    .filter(pair -> Identifiers.typeOf(pair.weaker()).equals(Identifiers.typeOf(claim.weaker())))
                    .allMatch(claim::equals);
        }

        private static String loginOf(String contact, Map<String, Set<String>> profiles) {
            return profiles.getOrDefault(contact, Set.of()).stream()
                    .filter(member -> member.startsWith("login"))
                    .sorted()
                    .findFirst()
                    .orElse(null);
        }

        private static boolean isContact(String identifier) {
            return identifier.matches("(email|phone):.*");
        }
    }
}
