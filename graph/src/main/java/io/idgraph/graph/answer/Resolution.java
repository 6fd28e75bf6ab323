package io.idgraph.graph.answer;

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
    // Each identifier has one of these codes, or else FIRST_EARLIER plus the place of one with the same profile.
    private static final int UNKNOWN = 0;
    private static final int NEW = 1;
    private static final int FIRST_EARLIER = 2;

    public static Resolution read(ByteReader in) {
        long asOf = in.varint();
        int count = in.count();
        List<@Nullable ProfileView> profiles = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            int code = in.smallVarint();
            profiles.add(
                    switch (code) {
                        case UNKNOWN -> null;
                        case NEW -> ProfileView.read(in);
                        default -> profiles.get(code - FIRST_EARLIER);
                    });
        }
        return new Resolution(asOf, profiles);
    }

    /** Writes each profile once, however many of the identifiers are in it. */
    public void writeTo(ByteWriter out) {
        out.varint(asOf).varint(profiles.size());
        Map<String, Integer> places = new HashMap<>();
        for (int i = 0; i < profiles.size(); i++) {
            ProfileView profile = profiles.get(i);
            if (profile == null) {
                out.varint(UNKNOWN);
                continue;
            }
            Integer earlier = places.putIfAbsent(profile.id(), i);
            if (earlier == null) {
                profile.writeTo(out.varint(NEW));
            } else {
                out.varint(FIRST_EARLIER + earlier);
            }
        }
    }
}
