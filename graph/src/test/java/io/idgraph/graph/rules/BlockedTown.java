package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.event;
import static java.util.stream.Collectors.toSet;

import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.profile.ProfileView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/**
 * People whose true identifiers are known, around blocks that are right and blocks that are wrong. The rules cannot
 * know which is which: the first kind must free people, and the second must hand nobody over.
 */
final class BlockedTown {
    /**
     * @param merged people who share a profile with somebody else's login, email, phone or card
     * @param split people whose own lie in several profiles, apart from those who are blocked themselves
     */
    record Score(int people, int merged, int split) {}

    private static final long NOW = 1_767_268_800_000L;

    private final LocalTenant tenant = new LocalTenant();
    private final Map<Identifier, Person> owners = new HashMap<>();
    private final Set<Person> blocked = new HashSet<>();
    private final Random random;
    private int people;
    private long ts = NOW;

    private final class Person {
        final int number = people++;
        final String login = own("login:u" + number);
        final String email = own("email:u" + number + "@example.com");
        final String phone = own("phone:+1415" + (2_000_000 + number));
        final String card = own("loyalty:" + number);
        final String browser = (number % 2 == 0 ? "cookie:" : "anonymous_id:") + number;

        private String own(String identifier) {
            owners.put(LocalTenant.identifier(identifier), this);
            return identifier;
        }
    }

    BlockedTown(long seed, PolicyChange policy) {
        random = new Random(seed);
        tenant.home.changePolicy(policy);
    }

    /**
     * A customer's login or email is blocked, and somebody else goes on using her tablet, signed in or as a guest.
     *
     * @param newPhones the share of customers who give a phone on the tablet while they are blocked
     */
    void household(double newPhones) {
        Person her = new Person();
        Person other = new Person();
        String tablet = "device:tablet" + her.number;
        link(her.login, her.email, her.browser);
        link(her.login, tablet);
        for (int visits = random.nextInt(4); visits > 0; visits--) {
            link(maybe(0.5, her.login), anyOf(her.email, her.phone, her.card), anyOf(tablet, her.browser));
        }
        for (int browsers = random.nextInt(10) == 0 ? 80 : 0; browsers > 0; browsers--) {
            link(her.login, "cookie:old" + her.number + "-" + browsers);
        }
        String claim = anyOf(other.login, other.email);
        link(claim, other.browser);
        link(maybe(0.5, claim), tablet);

        block(anyOf(her.login, her.login, her.email));
        blocked.add(her);

        boolean sheIsFirst = random.nextBoolean();
        link(sheIsFirst ? null : claim, tablet);
        link(her.login, maybe(newPhones, her.phone), tablet);
        link(claim, tablet);
    }

    /** Visitors come under a placeholder login, a placeholder email or both, and get accounts after the block. */
    void placeholder(int visitors) {
        int kind = random.nextInt(3);
        String login = kind == 1 ? null : "login:guest" + people;
        String email = kind == 0 ? null : "email:till" + people + "@example.com";
        List<Person> crowd = Stream.generate(Person::new).limit(visitors).toList();
        for (Person visitor : crowd) {
            String given = maybe(0.3, anyOf(visitor.email, visitor.phone, visitor.card));
            link(login, email, given, visitor.browser);
        }
        Stream.of(login, email).filter(Objects::nonNull).forEach(this::block);
        crowd.forEach(this::signUp);
    }

    /** One customer signs in at a kiosk, and guests leave their phones there. */
    void kiosk() {
        String kiosk = "device:kiosk" + people;
        List<Person> crowd = Stream.generate(Person::new).limit(8).toList();
        link(crowd.getFirst().login, kiosk);
        crowd.forEach(guest -> link(guest.phone, kiosk));
        block(kiosk);
        crowd.forEach(guest -> link(guest.login, guest.phone));
    }

    Score score() {
        Set<Person> known = new HashSet<>();
        Set<Person> merged = new HashSet<>();
        Set<Person> split = new HashSet<>();
        for (ProfileView profile : tenant.export()) {
            Set<Person> inside = profile.members().stream()
                    .map(owners::get)
                    .filter(Objects::nonNull)
                    .collect(toSet());
            merged.addAll(inside.size() > 1 ? inside : Set.of());
            inside.stream().filter(person -> !known.add(person)).forEach(split::add);
        }
        split.removeAll(blocked);
        tenant.close();
        return new Score(people, merged.size(), split.size());
    }

    private void signUp(Person visitor) {
        link(maybe(0.3, anyOf(visitor.email, visitor.phone)), visitor.browser);
        link(visitor.login, maybe(0.5, visitor.email), visitor.browser);
    }

    private void block(String identifier) {
        tenant.apply(event(Op.BLOCK, "b", ts++, identifier));
        tenant.repair();
    }

    private void link(String... identifiers) {
        List<String> given = new ArrayList<>();
        Stream.of(identifiers).filter(Objects::nonNull).forEach(given::add);
        tenant.apply(LocalTenant.link(ts++, given.toArray(String[]::new)));
        tenant.repair();
    }

    private String maybe(double share, String identifier) {
        return random.nextDouble() < share ? identifier : null;
    }

    private String anyOf(String... identifiers) {
        return identifiers[random.nextInt(identifiers.length)];
    }
}
