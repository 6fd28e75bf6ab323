package io.idgraph.testkit.traffic;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Identifiers that many strangers share. Their visitors first browse there unknown, too few to pass a threshold. The
 * tenant's {@link Backfill} then gives all those cookies to whoever signs in first, and holds them from their own
 * people. Only when visitors sign in at the hub itself can the system tell.
 */
public final class Hubs {
    /** What the hubs are. */
    public enum Kind {
        KIOSK("device:kiosk-%d"),
        /** A default address that is on no list of placeholders. */
        PLACEHOLDER("email:walk-in-%d@shop.example");

        private final String spelling;

        Kind(String spelling) {
            this.spelling = spelling;
        }

        public String hub(int number) {
            return spelling.formatted(number);
        }
    }

    private static final int VISITORS_PER_HUB = 400;
    private static final int SIGN_INS_PER_HUB = 25;
    private static final int PEOPLE_PER_HUB = 5000;
    private static final int COOKIES_OF_A_KEEN_SHOPPER = 150;
    private static final int FAMILY_SIZE = 6;
    private static final String FAMILY_TABLET = "device:family-tablet";
    private static final String KEEN_SHOPPER = "login:keen-shopper";

    private final Tenant tenant;
    private final Kind kind;
    private final int hubCount;
    private final List<Person> visitors;

    public Hubs(Tenant tenant, Kind kind) {
        this.tenant = tenant;
        this.kind = kind;
        this.hubCount = Math.ceilDiv(tenant.people(), PEOPLE_PER_HUB);
        // For these people there is no doubt what a whole profile is.
        this.visitors = IntStream.range(0, tenant.people())
                .mapToObj(tenant::person)
                .filter(person -> !person.isGuest() && !person.sharesTablet())
                .limit((long) hubCount * VISITORS_PER_HUB)
                .toList();
    }

    public List<String> hubs() {
        return IntStream.range(0, hubCount).mapToObj(kind::hub).toList();
    }

    /** Also a family's tablet and a person with 150 cookies, which look a little like hubs and are not. */
    public Batch anonymousVisits() {
        var writer = new BatchWriter(tenant, visitors.size());
        for (int i = 0; i < visitors.size(); i++) {
            writer.link(i, Backfill.FIRST_TS - 1, hubOf(i), identifierOf(i, Person.FIRST_COOKIE));
        }
        for (int i = 0; i < FAMILY_SIZE; i++) {
            writer.link(i, Backfill.FIRST_TS, FAMILY_TABLET, "login:family-" + i);
        }
        for (int i = 0; i < COOKIES_OF_A_KEEN_SHOPPER; i++) {
            writer.link(i, Backfill.FIRST_TS, KEEN_SHOPPER, "cookie:keen-" + i);
        }
        return writer.finish();
    }

    /** Takes every hub past its threshold of 20 logins. */
    public Batch signIns() {
        var writer = new BatchWriter(tenant, hubCount * SIGN_INS_PER_HUB);
        for (int i = 0; i < hubCount * SIGN_INS_PER_HUB; i++) {
            writer.link(i, Backfill.FIRST_TS, hubOf(i), identifierOf(i, Person.LOGIN));
        }
        return writer.finish();
    }

    /** All the identifiers of each person whom a hub has caught. */
    public List<List<String>> caughtPeople() {
        var people = new ArrayList<List<String>>();
        for (Person person : visitors) {
            var identifiers = new TreeSet<String>();
            for (int visit = 0; visit < Person.VISITS; visit++) {
                for (int slots = person.slotsOf(visit); slots != 0; slots &= slots - 1) {
                    identifiers.add(tenant.identifier(person.number(), Integer.numberOfTrailingZeros(slots)));
                }
            }
            people.add(List.copyOf(identifiers));
        }
        return people;
    }

    /** Each of the {@link #caughtPeople} has one login. */
    public static int placeOfLogin(List<String> person) {
        return IntStream.range(0, person.size())
                .filter(i -> person.get(i).startsWith("login:"))
                .findFirst()
                .orElseThrow();
    }

    /** Whether the tenant's truth knows this identifier. Hubs and their lookalikes are spelled by hand. */
    public static boolean isGenerated(String identifier) {
        return !identifier.matches("\\w+:(kiosk|walk-in|family|keen)-.*");
    }

    private String hubOf(int visitor) {
        return kind.hub(visitor % hubCount);
    }

    private String identifierOf(int visitor, int slot) {
        return tenant.identifier(visitors.get(visitor).number(), slot);
    }
}
