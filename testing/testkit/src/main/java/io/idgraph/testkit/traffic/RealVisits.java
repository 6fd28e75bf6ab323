package io.idgraph.testkit.traffic;

import io.idgraph.testkit.traffic.Visit.Kind;
import java.util.SplittableRandom;

/**
 * Draws the visits of {@link FieldTraffic.Mix#REAL}. Two in five have one event, and the others' lengths follow Pareto's
 * law, so that the mean is still ten.
 */
final class RealVisits {
    private static final int SINGLE_EVENT_PERCENT = 40;
    private static final double PARETO_SHAPE = 0.9;
    private static final int EVENTS_MAX = 500;
    private static final int ANONYMOUS_PERCENT = 30;
    private static final int LATE_SIGN_IN_PERCENT = 25;
    private static final int EVENTS_BEFORE_SIGN_IN_MAX = 4;
    private static final int EMAIL_PERCENT = 35;
    private static final int PHONE_TOO_PERCENT = 10;
    private static final int COOKIE_ALONE_PERCENT = 20;

    private RealVisits() {}

    /** @param isUnderWay for the visits with which a run begins. Most of those are long, as at any later moment */
    static Visit draw(Visitor visitor, boolean isUnderWay, SplittableRandom dice) {
        int events = length(dice);
        while (isUnderWay && dice.nextInt(EVENTS_MAX) >= events) {
            events = length(dice);
        }
        int left = isUnderWay ? 1 + dice.nextInt(events) : events;
        if (dice.nextInt(100) < ANONYMOUS_PERCENT) {
            return new Visit(visitor, Kind.ANONYMOUS, 0, left, true);
        }
        boolean late = dice.nextInt(100) < LATE_SIGN_IN_PERCENT;
        int contact = dice.nextInt(100);
        Kind kind = contact < PHONE_TOO_PERCENT
                ? Kind.GIVES_PHONE
                : contact < EMAIL_PERCENT ? Kind.GIVES_EMAIL : Kind.SIGNS_IN;
        return new Visit(visitor, kind, late ? 1 + dice.nextInt(EVENTS_BEFORE_SIGN_IN_MAX) : 0, left, true);
    }

    /** Whether the next event names only the cookie, as from a page that does not know who has signed in. */
    static boolean namesCookieAlone(SplittableRandom dice) {
        return dice.nextInt(100) < COOKIE_ALONE_PERCENT;
    }

    /** Each browser of the backfill has signed in, and names an email or a phone as often as a visit does. */
    static Visit.Step stepOfBackfill(Visitor visitor) {
        int contact = Math.floorMod(visitor.browser(), 100);
        return contact < PHONE_TOO_PERCENT
                ? Visit.Step.TYPED_EMAIL_AND_PHONE
                : contact < EMAIL_PERCENT ? Visit.Step.TYPED_EMAIL : Visit.Step.LOGIN;
    }

    private static int length(SplittableRandom dice) {
        return dice.nextInt(100) < SINGLE_EVENT_PERCENT
                ? 1
                : (int) Math.min(EVENTS_MAX, 2 * Math.pow(1 - dice.nextDouble(), -1 / PARETO_SHAPE));
    }
}
