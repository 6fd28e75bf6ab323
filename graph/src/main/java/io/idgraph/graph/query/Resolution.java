package io.idgraph.graph.query;

import io.idgraph.graph.profile.ProfileView;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The profiles of some identifiers at one prefix of the log, in the order asked. An unknown identifier has null. */
public record Resolution(long asOf, List<@Nullable ProfileView> profiles) {
    private static final int UNKNOWN = 0;

    public static Resolution read(ByteReader in) {
        long asOf = in.varint();
        List<ProfileView> distinct = in.list(ProfileView::read);
        List<@Nullable ProfileView> profiles = new ArrayList<>();
        for (int left = in.count(); left > 0; left--) {
            int number = in.smallVarint();
            profiles.add(number == UNKNOWN ? null : distinct.get(number - 1));
        }
        return new Resolution(asOf, profiles);
    }

    /** Writes each profile once, however many of the identifiers are in it. */
    public void writeTo(ByteWriter out) {
        List<ProfileView> distinct = new ArrayList<>();
        Map<String, Integer> numbers = new HashMap<>();
        for (ProfileView profile : profiles) {
            if (profile != null && numbers.putIfAbsent(profile.id(), distinct.size() + 1) == null) {
                distinct.add(profile);
            }
        }
        out.varint(asOf).list(distinct, ProfileView::writeTo).varint(profiles.size());
        for (ProfileView profile : profiles) {
            out.varint(profile == null ? UNKNOWN : numbers.getOrDefault(profile.id(), UNKNOWN));
        }
    }
}
