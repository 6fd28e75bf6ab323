package io.idgraph.graph.policy;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A tenant's settings. Values from outside come in through {@link PolicyChange}, which checks them. */
public record Policy(
        int maxProfileSize,
        Map<String, Integer> limits,
        List<String> weakTypes,
        boolean autoRepair,
        @Nullable String phoneRegion,
        int partitions) {

    public static final Policy DEFAULT = new Policy(
            1000, Map.of("login", 1, "email", 5, "phone", 5), List.of("phone", "device", "cookie"), true, null, 1);

    public Policy {
        limits = Collections.unmodifiableMap(new TreeMap<>(limits));
        weakTypes = List.copyOf(weakTypes);
    }

    public static Policy read(ByteReader in) {
        return new Policy(
                in.smallVarint(),
                readLimits(in),
                in.list(ByteReader::string),
                in.bool(),
                in.optional(ByteReader::string),
                in.smallVarint());
    }

    public void writeTo(ByteWriter out) {
        out.varint(maxProfileSize).varint(limits.size());
        limits.forEach((type, limit) -> out.string(type).varint(limit));
        out.strings(weakTypes);
        out.bool(autoRepair).optionalString(phoneRegion).varint(partitions);
    }

    private static Map<String, Integer> readLimits(ByteReader in) {
        Map<String, Integer> limits = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            limits.put(in.string(), in.smallVarint());
        }
        return limits;
    }
}
