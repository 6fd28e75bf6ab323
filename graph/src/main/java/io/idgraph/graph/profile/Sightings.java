package io.idgraph.graph.profile;

/** When a member was last seen, for expiry and floors. */
public final class Sightings {
    private Sightings() {}

    /** For a profile with seen times. The marks count too, since earlier editions counted an unsure link as seen earlier. */
    public static boolean isLastSeenBefore(Profile profile, int member, long ts) {
        return profile.seen(member) < ts && last(profile, member) < ts;
    }

    /** For a profile with seen times. */
    public static long last(Profile profile, int member) {
        return Math.max(profile.seen(member), lastLink(profile, member));
    }

    /** The highest mark of its linked pairs. */
    public static long lastLink(Profile profile, int member) {
        long last = Long.MIN_VALUE;
        Neighbours neighbours = profile.edges().neighbours();
        for (int i = 0; i < neighbours.degree(member); i++) {
            last = Math.max(last, profile.edges().mark(neighbours.edge(member, i)));
        }
        return last;
    }
}
