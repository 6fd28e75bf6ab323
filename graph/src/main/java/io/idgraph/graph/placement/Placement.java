package io.idgraph.graph.placement;

import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which shard holds each range of a tenant's points. Immutable. */
public final class Placement {
    /** Stands for the tenant's home where a shard is expected. */
    public static final int HOME = -1;

    /** A share within this fraction of its due is left alone, which keeps ranges from being cut ever finer. */
    private static final int TOLERANCE_DIVISOR = 64;

    /** Lends its arrays to every placement of one range, since each whole tenant has its own. */
    private static final Placement WHOLE = new Placement(new long[] {0}, new int[] {0});

    private final long[] starts;
    private final long[] ends;
    private final int[] owners;
    private final List<Integer> shards;
    /** For each range, its owner's index in {@link #shards}. */
    private final int[] ownerIndexes;
    /** For the top bits of a point, the first range that can hold it. */
    private final int[] firstRanges;

    private final int shift;

    private Placement(long[] starts, int[] owners) {
        this.starts = starts;
        this.owners = owners;
        ends = Arrays.copyOfRange(starts, 1, starts.length + 1);
        ends[starts.length - 1] = Keys.POINTS;
        int[] distinct = Arrays.stream(owners).distinct().sorted().toArray();
        shards = Arrays.stream(distinct).boxed().toList();
        ownerIndexes = Arrays.stream(owners)
                .map(owner -> Arrays.binarySearch(distinct, owner))
                .toArray();
        firstRanges = new int[Integer.highestOneBit(starts.length) * 4];
        shift = Integer.SIZE - Integer.numberOfTrailingZeros(firstRanges.length);
        for (int i = 1; i < firstRanges.length; i++) {
            firstRanges[i] = rangeFrom(firstRanges[i - 1], (long) i << shift);
        }
    }

    private Placement(int shard) {
        starts = WHOLE.starts;
        ends = WHOLE.ends;
        ownerIndexes = WHOLE.ownerIndexes;
        firstRanges = WHOLE.firstRanges;
        shift = WHOLE.shift;
        owners = new int[] {shard};
        shards = List.of(shard);
    }

    public static Placement single(int shard) {
        return new Placement(shard);
    }

    /** One equal range for each. */
    public static Placement even(List<Integer> shards) {
        long[] starts = new long[shards.size()];
        Arrays.setAll(starts, i -> Keys.POINTS * i / starts.length);
        return new Placement(
                starts, shards.stream().sorted().mapToInt(shard -> shard).toArray());
    }

    /** The same ranges, on as many other shards. */
    public Placement on(List<Integer> others) {
        return new Placement(
                starts, Arrays.stream(ownerIndexes).map(others::get).toArray());
    }

    /** The shards that hold any range, in rising order. */
    public List<Integer> shards() {
        return shards;
    }

    public int shardOf(long point) {
        return owners[rangeOf(point)];
    }

    public int shardOfKey(long key) {
        return shardOf(Keys.point(key));
    }

    /** The end of the range that holds this point. */
    public long rangeEnd(long point) {
        return end(rangeOf(point));
    }

    /** The index in {@link #shards} of the shard that holds this key. */
    public int shardIndexOfKey(long key) {
        return ownerIndexes[rangeOf(Keys.point(key))];
    }

    /**
     * The next step towards equal shares on these shards, or null if they have them. Points only ever go from a shard
     * with too many to one with too few. After any first part of a move is done, the next move is the rest of it.
     */
    public @Nullable RangeMove nextMove(List<Integer> wantedShards) {
        SortedMap<Integer, Long> surplus = surpluses(wantedShards);
        long tolerance = Keys.POINTS / wantedShards.size() / TOLERANCE_DIVISOR;
        boolean settled = wantedShards.containsAll(shards)
                && surplus.values().stream().allMatch(points -> Math.abs(points) <= tolerance);
        if (settled) {
            return null;
        }
        int from = surplus.keySet().stream()
                .filter(shard -> surplus.getOrDefault(shard, 0L) > 0)
                .findFirst()
                .orElseThrow();
        int to = surplus.keySet().stream()
                .filter(shard -> surplus.getOrDefault(shard, 0L) < 0)
                .findFirst()
                .orElseThrow();
        int range = rangeToGive(from, to);
        long points = Math.min(surplus.getOrDefault(from, 0L), -surplus.getOrDefault(to, 0L));
        return new RangeMove(starts[range], Math.min(end(range), starts[range] + points), from, to);
    }

    public Placement after(RangeMove move) {
        int range = rangeOf(move.firstPoint());
        if (owners[range] != move.from() || move.endPoint() > end(range)) {
            throw new IllegalArgumentException("shard " + move.from() + " does not hold the range to move");
        }
        SortedMap<Long, Integer> ownersByStart = new TreeMap<>();
        for (int i = 0; i < starts.length; i++) {
            ownersByStart.put(starts[i], owners[i]);
        }
        ownersByStart.put(move.firstPoint(), move.to());
        ownersByStart.putIfAbsent(move.endPoint(), move.from());
        LongArrayList newStarts = new LongArrayList();
        IntArrayList newOwners = new IntArrayList();
        ownersByStart.headMap(Keys.POINTS).forEach((start, owner) -> {
            if (newOwners.isEmpty() || newOwners.topInt() != owner) {
                newStarts.add(start.longValue());
                newOwners.add(owner.intValue());
            }
        });
        return new Placement(newStarts.toLongArray(), newOwners.toIntArray());
    }

    public void writeTo(ByteWriter out) {
        out.varint(starts.length);
        for (int i = 0; i < starts.length; i++) {
            out.varint(end(i) - starts[i]).varint(owners[i]);
        }
    }

    public static Placement read(ByteReader in) {
        long[] starts = new long[in.count()];
        int[] owners = new int[starts.length];
        long next = 0;
        for (int i = 0; i < starts.length; i++) {
            starts[i] = next;
            next += in.varint();
            owners[i] = in.smallVarint();
        }
        if (next != Keys.POINTS) {
            throw new MalformedException("a placement must cover every point");
        }
        return owners.length == 1 ? single(owners[0]) : new Placement(starts, owners);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Placement that
                && Arrays.equals(starts, that.starts)
                && Arrays.equals(owners, that.owners);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(starts) * 31 + Arrays.hashCode(owners);
    }

    @Override
    public String toString() {
        return starts.length + " ranges on shards " + shards;
    }

    /** How many points each shard holds beyond its due. They add up to zero. */
    private SortedMap<Integer, Long> surpluses(List<Integer> wantedShards) {
        SortedMap<Integer, Long> surplus = new TreeMap<>();
        List<Integer> wanted = wantedShards.stream().distinct().sorted().toList();
        for (int i = 0; i < wanted.size(); i++) {
            surplus.put(wanted.get(i), Keys.POINTS * i / wanted.size() - Keys.POINTS * (i + 1) / wanted.size());
        }
        for (int range = 0; range < starts.length; range++) {
            surplus.merge(owners[range], end(range) - starts[range], Long::sum);
        }
        return surplus;
    }

    /** Prefers a range that follows one of the receiver's, then the shortest: both keep ranges few. */
    private int rangeToGive(int from, int to) {
        int shortest = -1;
        for (int range = 0; range < starts.length; range++) {
            if (owners[range] == from) {
                if (range > 0 && owners[range - 1] == to) {
                    return range;
                }
                if (shortest < 0 || end(range) - starts[range] < end(shortest) - starts[shortest]) {
                    shortest = range;
                }
            }
        }
        return shortest;
    }

    private int rangeOf(long point) {
        return rangeFrom(firstRanges[(int) (point >>> shift)], point);
    }

    private int rangeFrom(int first, long point) {
        int range = first;
        while (end(range) <= point) {
            range++;
        }
        return range;
    }

    private long end(int range) {
        return ends[range];
    }
}
