package io.idgraph.testkit.people;

import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.model.Identifiers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A year of one shop's events, day by day, and who truly owns each login, email and phone. No link is sent as confirmed. */
public final class ShopYear {
    public static final int DAYS = 365;

    private static final long FIRST_TS = 1_735_689_600_000L;
    private static final long DAY_MILLIS = 86_400_000;
    private static final double VISITS_A_YEAR = 20;
    private static final double CLICKS_A_YEAR = 4;
    private static final double ORDERS_PER_VISIT = 0.12;
    private static final double LOGGED_IN = 0.6;
    private static final double EMAIL_WITH_LOGIN = 0.5;
    private static final double ON_TABLET = 0.25;
    private static final double COOKIE_CLEARED = 0.08;
    private static final double MORE_GIFTS_TO_A_FAVOURITE = 5;

    /** Of friends, those who are the shop's customers too. */
    private static final double FRIENDS_WHO_SHOP = 0.3;

    /** Of typos, those that are somebody else's address. */
    private static final double TYPOS_THAT_EXIST = 0.05;

    private final Habits habits;
    private final SplittableRandom random;
    private final List<Shopper> shoppers = new ArrayList<>();
    private final Map<String, Integer> owners = new HashMap<>();
    private final Map<String, Integer> phoneOwners = new HashMap<>();
    private List<Event> events = new ArrayList<>();
    private int outsiders;
    private int day;

    public ShopYear(long seed, int people, Habits habits) {
        this.habits = habits;
        random = new SplittableRandom(seed);
        boolean household = false;
        for (int number = 0; number < people; number++) {
            household = number % 2 == 0 ? happens(habits.households()) : household;
            var shopper = new Shopper(number, household, habits, random);
            shoppers.add(shopper);
            if (shopper.phone != null) {
                phoneOwners.put(shopper.phone, number);
            }
        }
        shoppers.forEach(shopper -> shopper.favourite = happens(habits.favourites()) ? friendOf(shopper) : null);
    }

    public int people() {
        return shoppers.size();
    }

    /** The person whose login, address or hash this is. From {@link #people} on they are not customers. */
    public @Nullable Integer ownerOf(String identifier) {
        return owners.get(identifier);
    }

    public @Nullable Integer ownerOfPhone(String identifier) {
        return phoneOwners.get(identifier);
    }

    /** Call it {@link #DAYS} times. */
    public List<Event> nextDay() {
        events = new ArrayList<>();
        for (Shopper shopper : shoppers) {
            changeAccount(shopper);
            if (happens(VISITS_A_YEAR / DAYS)) {
                visit(shopper);
            }
            if (shopper.getsNewsletter && happens(CLICKS_A_YEAR / DAYS)) {
                click(shopper);
            }
        }
        day++;
        return events;
    }

    private void changeAccount(Shopper shopper) {
        boolean second = day == shopper.secondAccountDay;
        if (day == shopper.emailChangeDay || (second && happens(0.5))) {
            shopper.email = shopper.address("since" + day);
        }
        if (day == shopper.signUpDay || second) {
            shopper.login = owned("login:u" + shopper.number + "-" + day, shopper);
            shopper.getsNewsletter = true;
        }
        if (day == shopper.signUpDay || second || day == shopper.emailChangeDay) {
            link(shopper.login, besideLogin(shopper, owned(shopper.email, shopper)), shopper.phone, browserOf(shopper));
        }
    }

    private void visit(Shopper shopper) {
        String cookie = browserOf(shopper);
        boolean loggedIn = shopper.login != null && happens(LOGGED_IN);
        link(
                loggedIn ? shopper.login : null,
                loggedIn && happens(EMAIL_WITH_LOGIN) ? besideLogin(shopper, shopper.email) : null,
                cookie);
        if (!happens(ORDERS_PER_VISIT)) {
            return;
        }
        if (!loggedIn) {
            link(
                    emailTyped(shopper),
                    shopper.phone,
                    happens(habits.guests()) ? browserOf(customerBeside(shopper)) : cookie);
            shopper.getsNewsletter = true;
        } else if (happens(habits.gifts() * (shopper.favourite == null ? 1 : MORE_GIFTS_TO_A_FAVOURITE))) {
            Shopper recipient = shopper.favourite == null ? friendOf(shopper) : shopper.favourite;
            link(shopper.login, besideLogin(shopper, owned(recipient.email, recipient)), cookie);
        } else {
            link(shopper.login, besideLogin(shopper, shopper.email), shopper.phone, cookie);
        }
    }

    private static @Nullable String besideLogin(Shopper shopper, String email) {
        return shopper.hasBareAccount ? null : email;
    }

    /** A typo that is nobody's address has no owner. */
    private String emailTyped(Shopper shopper) {
        if (!happens(habits.typos())) {
            return owned(Objects.requireNonNullElse(shopper.otherEmail, shopper.email), shopper);
        }
        Shopper other = shoppers.get(random.nextInt(people()));
        return happens(TYPOS_THAT_EXIST) ? owned(other.email, other) : shopper.address("typo" + day);
    }

    private void click(Shopper subscriber) {
        String address =
                subscriber.login == null && subscriber.otherEmail != null ? subscriber.otherEmail : subscriber.email;
        String email = happens(habits.hashedEmails()) ? Identifiers.hashed(address) : address;
        link(owned(email, subscriber), browserOf(happens(habits.forwards()) ? friendOf(subscriber) : subscriber));
    }

    private Shopper friendOf(Shopper shopper) {
        return happens(FRIENDS_WHO_SHOP)
                ? customerBeside(shopper)
                : new Shopper(people() + outsiders++, false, habits, random);
    }

    private Shopper customerBeside(Shopper shopper) {
        return shoppers.get((shopper.number + 1 + random.nextInt(people() - 1)) % people());
    }

    private String browserOf(Shopper shopper) {
        if (shopper.tablet != null && happens(ON_TABLET)) {
            return shopper.tablet;
        }
        int browser = random.nextInt(2);
        if (happens(COOKIE_CLEARED)) {
            shopper.clearCookie(browser);
        }
        return shopper.cookie(browser);
    }

    private String owned(String identifier, Shopper owner) {
        owners.put(identifier, owner.number);
        return identifier;
    }

    private void link(@Nullable String... identifiers) {
        String[] given = Stream.of(identifiers).filter(Objects::nonNull).toArray(String[]::new);
        events.add(Event.link(FIRST_TS + day * DAY_MILLIS + events.size(), given));
    }

    private boolean happens(double share) {
        return random.nextDouble() < share;
    }
}
