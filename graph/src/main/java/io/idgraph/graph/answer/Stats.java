package io.idgraph.graph.answer;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.result.HoldReason;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The counts of a tenant, or of a part of it. No count is 0. */
public final class Stats {
    /** Senders can make up types without end. Those that sort first are listed, so parts add up to the same list. */
    public static final int OWN_TYPES_MAX = 1_000;

    /** Stands for the rest, and is no type's name. */
    public static final String UNLISTED_TYPES = "*";

    private static final Set<String> ALWAYS_LISTED = Arrays.stream(Kind.values())
            .filter(kind -> kind != Kind.OTHER)
            .map(Kind::type)
            .collect(Collectors.toSet());

    private final SortedMap<String, Long> ofBuiltInTypes = new TreeMap<>();
    private final NavigableMap<String, Long> ofOwnTypes = new TreeMap<>();
    private final long[] bySizeBit = new long[Integer.SIZE];
    private final long[] byReason = new long[HoldReason.values().length];

    public static Stats read(ByteReader in) {
        var stats = new Stats();
        for (int left = in.count(); left > 0; left--) {
            stats.addIdentifiers(in.string(), in.varint());
        }
        Arrays.setAll(stats.bySizeBit, _ -> in.varint());
        for (int left = in.count(); left > 0; left--) {
            stats.byReason[in.constant(HoldReason.values()).ordinal()] = in.varint();
        }
        return stats;
    }

    public void writeTo(ByteWriter out) {
        out.list(
                List.copyOf(identifiersByType().entrySet()),
                (type, to) -> to.string(type.getKey()).varint(type.getValue()));
        Arrays.stream(bySizeBit).forEach(out::varint);
        out.list(
                List.copyOf(heldByReason().entrySet()),
                (reason, to) -> to.constant(reason.getKey()).varint(reason.getValue()));
    }

    public SortedMap<String, Long> identifiersByType() {
        SortedMap<String, Long> all = new TreeMap<>(ofBuiltInTypes);
        all.putAll(ofOwnTypes);
        return all;
    }

    /** By the power of two at or below the size. */
    public SortedMap<Integer, Long> profilesBySize() {
        SortedMap<Integer, Long> counts = new TreeMap<>();
        for (int bit = 0; bit < bySizeBit.length; bit++) {
            if (bySizeBit[bit] > 0) {
                counts.put(1 << bit, bySizeBit[bit]);
            }
        }
        return counts;
    }

    public SortedMap<HoldReason, Long> heldByReason() {
        SortedMap<HoldReason, Long> counts = new TreeMap<>();
        for (HoldReason reason : HoldReason.values()) {
            if (byReason[reason.ordinal()] > 0) {
                counts.put(reason, byReason[reason.ordinal()]);
            }
        }
        return counts;
    }

    public void addIdentifiers(String type, long count) {
        boolean isAlwaysListed = ALWAYS_LISTED.contains(type) || type.equals(UNLISTED_TYPES);
        (isAlwaysListed ? ofBuiltInTypes : ofOwnTypes).merge(type, count, Long::sum);
        if (ofOwnTypes.size() > OWN_TYPES_MAX) {
            Map.Entry<String, Long> last = ofOwnTypes.pollLastEntry();
            addIdentifiers(UNLISTED_TYPES, last.getValue());
        }
    }

    public void addProfile(int size) {
        bySizeBit[Integer.SIZE - 1 - Integer.numberOfLeadingZeros(size)]++;
    }

    public void addHeldPair(HoldReason reason) {
        byReason[reason.ordinal()]++;
    }

    public Stats add(Stats other) {
        other.identifiersByType().forEach(this::addIdentifiers);
        Arrays.setAll(bySizeBit, bit -> bySizeBit[bit] + other.bySizeBit[bit]);
        Arrays.setAll(byReason, reason -> byReason[reason] + other.byReason[reason]);
        return this;
    }
}
