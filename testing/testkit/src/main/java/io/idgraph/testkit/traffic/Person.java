package io.idgraph.testkit.traffic;

/**
 * One shopper's habits. A person has up to eleven lasting identifiers, in numbered slots, and up to
 * thirteen kinds of visit, each showing a fixed set of those slots. On average that is five identifiers.
 *
 * @param traits random bits that decide everything else
 * @param sharesTablet whether this person and the neighbouring number are a household with one tablet
 */
record Person(int number, long traits, boolean sharesTablet) {
    static final int LOGIN = 0;
    static final int EMAIL = 1;
    static final int SECOND_EMAIL = 2;
    static final int PHONE = 3;
    static final int FIRST_DEVICE = 4;
    static final int TABLET = 6;
    static final int FIRST_COOKIE = 7;
    static final int SLOTS = 11;

    static final int VISITS = 13;
    static final double MEAN_VISITS = 4.7;

    private static final int SIGN_UP = 0;
    private static final int ADD_EMAIL = 1;
    private static final int TABLET_VISIT = 2;
    private static final int FIRST_DEVICE_VISIT = 3;
    private static final int FIRST_COOKIE_VISIT = 5;
    private static final int FIRST_ANONYMOUS_VISIT = 9;

    boolean isGuest() {
        return trait(0) < 20;
    }

    /** The slot by which the shop knows this person, as a bit; 0 for a guest who never gave an email. */
    int name() {
        return isGuest() ? email() : bit(LOGIN);
    }

    /** The slots that one kind of visit shows, as bits; 0 if this person never makes it. */
    int slotsOf(int visit) {
        if (visit >= FIRST_ANONYMOUS_VISIT) {
            return anonymousVisit(visit - FIRST_ANONYMOUS_VISIT);
        }
        if (visit >= FIRST_COOKIE_VISIT) {
            int cookie = visit - FIRST_COOKIE_VISIT;
            return cookie < cookies() ? signedIn(visit) | bit(FIRST_COOKIE + cookie) : 0;
        }
        if (visit == TABLET_VISIT) {
            return sharesTablet && name() != 0 ? name() | bit(TABLET) : 0;
        }
        if (isGuest()) {
            return 0;
        }
        if (visit == SIGN_UP) {
            return bit(LOGIN) | email() | (trait(2) < 35 ? bit(PHONE) : 0);
        }
        if (visit == ADD_EMAIL) {
            return trait(3) < 5 ? bit(LOGIN) | bit(SECOND_EMAIL) : 0;
        }
        int device = visit - FIRST_DEVICE_VISIT;
        return device < trait(4) % 3 ? signedIn(visit) | bit(FIRST_DEVICE + device) : 0;
    }

    static int bit(int slot) {
        return 1 << slot;
    }

    private int anonymousVisit(int cookie) {
        boolean browsesFirst = name() != 0 && trait(FIRST_ANONYMOUS_VISIT + 10 + cookie) < 30;
        return cookie < cookies() && browsesFirst ? bit(FIRST_COOKIE + cookie) : 0;
    }

    private int signedIn(int visit) {
        return name() | (trait(10 + visit) < 50 ? email() : 0);
    }

    private int email() {
        return trait(1) < (isGuest() ? 30 : 90) ? bit(EMAIL) : 0;
    }

    private int cookies() {
        return 1 + trait(5) % (isGuest() ? 2 : 4);
    }

    /** A number from 0 to 99 that is fixed for this person and this question. */
    private int trait(int question) {
        return Math.floorMod(Scramble.mix(traits + question), 100);
    }
}
