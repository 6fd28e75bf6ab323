package io.idgraph.graph.answer;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;

/** The largest profiles and the busiest hubs, each list greatest first. */
public record Hotspots(long asOf, List<LargeProfile> largestProfiles, List<Hub> busiestHubs) {
    /** A profile's ID and size, as in its {@link ProfileView}. */
    public record LargeProfile(String id, int size) {}

    /** An identifier, and how many others it has ever been paired with. */
    public record Hub(Identifier identifier, long partners, boolean blocked) {}

    public static Hotspots read(ByteReader in) {
        return new Hotspots(
                in.varint(),
                in.list(_ -> new LargeProfile(in.string(), in.smallVarint())),
                in.list(_ -> new Hub(Identifier.read(in), in.varint(), in.bool())));
    }

    public void writeTo(ByteWriter out) {
        out.varint(asOf);
        out.list(largestProfiles, (profile, _) -> out.string(profile.id).varint(profile.size));
        out.list(
                busiestHubs,
                (hub, _) ->
                        out.raw(hub.identifier.packed()).varint(hub.partners).bool(hub.blocked));
    }
}
