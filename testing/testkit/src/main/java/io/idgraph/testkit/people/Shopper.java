package io.idgraph.testkit.people;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One person, as they are on some day of the year. Every login and email has the person's number in it. */
final class Shopper {
    static final int NEVER = Integer.MAX_VALUE;

    private static final double WITH_ACCOUNT = 0.7;
    private static final double WITH_PHONE = 0.4;

    final int number;
    final boolean hasBareAccount;
    final int signUpDay;
    final int secondAccountDay;
    final int emailChangeDay;
    final @Nullable String phone;
    final @Nullable String tablet;

    /** Null for whoever has only one address. */
    final @Nullable String otherEmail;

    @Nullable
    String login;

    /** Who gets all of this person's gifts, if anybody does. */
    @Nullable
    Shopper favourite;

    String email;
    boolean getsNewsletter;

    private final int[] cookiesCleared = new int[2];

    Shopper(int number, boolean sharesTablet, Habits habits, SplittableRandom random) {
        this.number = number;
        signUpDay = random.nextDouble() < WITH_ACCOUNT ? random.nextInt(ShopYear.DAYS / 2) : NEVER;
        hasBareAccount = random.nextDouble() < habits.bareAccounts();
        secondAccountDay = dayAfterSignUp(habits.secondAccounts(), random);
        emailChangeDay = dayAfterSignUp(habits.changedEmails(), random);
        phone = random.nextDouble() < WITH_PHONE ? "phone:+1415" + (2_000_000 + number) : null;
        tablet = sharesTablet ? "cookie:tablet-" + number / 2 : null;
        otherEmail = random.nextDouble() < habits.otherEmails() ? address("work") : null;
        email = address("home");
    }

    String address(String which) {
        return "email:p" + number + "." + which + "@example.com";
    }

    String cookie(int browser) {
        return "cookie:c" + number + "-" + browser + "-" + cookiesCleared[browser];
    }

    void clearCookie(int browser) {
        cookiesCleared[browser]++;
    }

    private int dayAfterSignUp(double share, SplittableRandom random) {
        return signUpDay != NEVER && random.nextDouble() < share ? random.nextInt(signUpDay + 1, ShopYear.DAYS) : NEVER;
    }
}
