package io.idgraph.graph.profile;

/** When a member was last seen, for expiry. */
public final class Sightings {
    private Sightings() {}

    /** For a profile with seen times. The marks count too, since earlier editions counted an unsure link as seen earlier. */
    public static boolean isLastSeenBefore(Profile profile, int member, long ts) {
        if (profile.seen(member) >= ts) {
            return false;
        }
        Neighbours neighbours = profile.edges().neighbours();
        int i = 0;
        while (i < neighbours.degree(member) && profile.edges().mark(neighbours.edge(member, i)) < ts) {
            i++;
        }
        return i == neighbours.degree(member);
    }
}
