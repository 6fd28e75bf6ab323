package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.LargeRecord;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A profile that can be changed. A small one is unpacked into a reusable instance for the length of an event; a big one
 * lives as an instance while the heap has room. Members are known by their numbers in {@link #members}.
 *
 * <p>Members that leave in a split leave holes, so a split costs only what the leaving side costs. Removing the holes
 * keeps the order of members and edges, and nothing that the rules decide depends on more than that order.
 *
 * <p>The members, edges and holds of one of two {@link Twins} include the other's. It {@link #has} only its own.
 */
public final class Profile implements LargeRecord, Tally {
    /** A profile with more members than this is always a giant: it stays at its tenant's home and never travels. */
    public static final int GIANT_ABOVE = 1024;

    private static final int FIRST_CAPACITY = 8;
    private static final int USUAL_IDENTIFIER_BYTES = 24;
    private static final int OBJECT_BYTES = 400;
    private static final long OWNS_LAST = 1L << 62;
    private static final int COMPACT_FOR_GUESTS_OF_ONE_IN = 8;
    private static final int HOLES_PER_MEMBER_OF_A_GIANT = 3;
    private static final int USUAL_BYTES_PER_ENTRY = 14;
    private static final int QUICKLY_UNPACKED_BYTES_MAX = 256 << 10;
    private static final int NO_OWNER = -1;

    private final IdentifierList members;
    private final TypeCounts types;
    private final Seniors seniors;
    private final Edges edges;
    private final Holds holds;
    private @Nullable Twins twins;
    private final MemberTimes times;
    private int owner = NO_OWNER;
    private long ownerRank = Long.MAX_VALUE;
    private long id;
    private long version;
    private long splitAt;
    private @Nullable Weighing weighing;

    public Profile(Keys keys) {
        this(keys, FIRST_CAPACITY, FIRST_CAPACITY * USUAL_IDENTIFIER_BYTES, FIRST_CAPACITY * 2);
    }

    private Profile(Keys keys, int memberCapacity, int byteCapacity, int edgeCapacity) {
        this(
                new IdentifierList(keys, memberCapacity, byteCapacity),
                new Edges(edgeCapacity),
                new Holds(),
                new MemberTimes(memberCapacity));
    }

    private Profile(IdentifierList members, Edges edges, Holds holds, MemberTimes times) {
        this.members = members;
        this.edges = edges;
        this.holds = holds;
        this.times = times;
        types = new TypeCounts(this);
        seniors = new Seniors(this);
    }

    /** Reads a record of either form. */
    public static Profile read(Keys keys, ByteReader in) {
        Profile profile = new Profile(keys);
        ProfileRecord.read(in, profile);
        return profile;
    }

    /** Writes the packed form if the profile fits it, and else the long form. */
    @Override
    public void writeTo(ByteWriter out) {
        ProfileRecord.write(hasHoles() && !isGiant() && twins == null ? copy() : this, out);
    }

    /** The counter behind the public ID; 0 until the event that made the profile ends. */
    public long id() {
        return id;
    }

    public void setId(long id) {
        this.id = id;
    }

    public long version() {
        return version;
    }

    public void setVersion(long version) {
        this.version = version;
    }

    /** The position of the last split that left this profile with held pairs, or 0. Members may have joined since. */
    public long splitAt() {
        return splitAt;
    }

    /** The position of the last split that left this member with held pairs, or 0. Automatic repair reads it. */
    public long splitAt(int member) {
        return holds.of(member).splitAt(splitAt);
    }

    public void setSplitAt(long position) {
        splitAt = position;
    }

    @Override
    public int size() {
        return twins == null ? members.size() : twins.size(this);
    }

    public boolean isGiant() {
        return size() > GIANT_ABOVE;
    }

    public IdentifierList members() {
        return members;
    }

    @Override
    public int linkedPairs() {
        return twins == null ? edges.size() : twins.linkedPairs(this);
    }

    @Override
    public int count(Kind kind) {
        return types.of(kind);
    }

    @Override
    public int countHashes(Kind kind) {
        return types.hashesOf(kind);
    }

    @Override
    public int countVendors(Kind kind) {
        return types.vendorsOf(kind);
    }

    @Override
    public int countOwnType(String type) {
        return types.ofOwnType(type);
    }

    @Override
    public @Nullable Set<Identifier> emailHashes() {
        return types.emailHashes();
    }

    /** Whether this number in {@link #members} is one of this profile's, and neither a hole nor its twin's. */
    public boolean has(int member) {
        return holderOf(member).equals(this) && !members.isHole(member);
    }

    /** The first that it {@link #has} from this number on, or else a number past all. */
    int nextMember(int from) {
        return twins == null ? members.skipHoles(from) : twins.nextMember(this, from);
    }

    /** This profile, or its twin if the member is that one's. */
    public Profile holderOf(int member) {
        return twins == null ? this : twins.holderOf(member);
    }

    public @Nullable Profile twin() {
        return twins == null ? null : twins.other(this);
    }

    /** Writes the identifiers end to end, without their count. */
    public void writeMembers(ByteWriter out) {
        if (twins == null) {
            members.writeTo(out);
        } else {
            twins.writeMembers(this, out);
        }
    }

    /** The held pairs that touch the profile, counting twice those with both ends in it. */
    public long heldEnds() {
        return twins == null || holds.heldEnds() == 0 ? holds.heldEnds() : holds.sum(MemberHolds::held, this::has);
    }

    /** Whether a member has a held pair that a block has cut. */
    public boolean hasCuts() {
        return holds.cutEnds() > 0
                && (twins == null
                        || holds.sum(
                                        each -> each instanceof Partners partners
                                                ? partners.get(Partners.Count.CUTS)
                                                : 0,
                                        this::has)
                                > 0);
    }

    public boolean mayHaveIntactCuts() {
        return holds.intactMembers() > 0;
    }

    public void endIntactCuts() {
        holds.endIntactCuts(this::has);
    }

    /** Links two members that are not linked yet. */
    public void link(int a, int b, long mark, int flags) {
        edges.add(a, b, mark, flags);
        if (twins != null) {
            twins.notePairs(this, 1);
        }
    }

    public Edges edges() {
        return edges;
    }

    public Holds holds() {
        return holds;
    }

    /** How many of the tenant's identifiers came into being before this member. */
    public long age(int member) {
        return times.age(member);
    }

    /** The highest sure time of a link or release that named this member, or {@link Marks#NONE} unless {@link #hasSeen}. */
    public long seen(int member) {
        return times.seen(member);
    }

    /** Whether the members have seen times. All do or none, and none until the tenant's upgrade. */
    public boolean hasSeen() {
        return seen(owner) != Marks.NONE;
    }

    public void raiseSeen(int member, long ts) {
        times.raiseSeen(member, ts);
    }

    public long history(int member) {
        return times.history(member);
    }

    public void setHistory(int member, long history) {
        times.setHistory(member, history);
    }

    public boolean isAlias(int member) {
        return History.is(history(member), History.ALIAS);
    }

    /** The aliases that are linked with this member. */
    public IntList aliasesOf(int member) {
        IntList found = new IntArrayList();
        Neighbours neighbours = edges.neighbours();
        for (int i = aliases() == 0 ? 0 : neighbours.degree(member); i > 0; i--) {
            if (isAlias(neighbours.neighbour(member, i - 1))) {
                found.add(neighbours.neighbour(member, i - 1));
            }
        }
        return found;
    }

    /** All members have one or none has. The links' flags and the holds' form go with that. */
    public boolean hasHistories() {
        return history(owner) != History.NONE;
    }

    /** Whether a confirmation of one of the member's pairs may call for automatic repair. */
    public boolean isWatched(int member) {
        return History.is(history(member), History.CROWDED) || needsParting(member);
    }

    public boolean needsParting(int member) {
        return History.is(history(member), History.CONTESTED)
                && !edges.provisionalNeighbours(member).isEmpty();
    }

    public FormerIds formerIds() {
        return times.formerIds;
    }

    public FormerHolders formerHolders() {
        return times.formerHolders;
    }

    public Seniors seniors() {
        return seniors;
    }

    /** The member with this age, which may be the twin's, or {@link IdentifierList#ABSENT}. */
    public int memberAged(long age) {
        if (age(owner) == age) {
            return owner;
        }
        for (int member = 0; member < members.slots(); member++) {
            if (age(member) == age && !members.isHole(member)) {
                return member;
            }
        }
        return IdentifierList.ABSENT;
    }

    /** The owner under the second and third editions. */
    public int owner() {
        return owner;
    }

    /** Of two members of these kinds, the one with the lower rank has the better claim to own. No two ranks are equal. */
    public long rank(int member, Kind kind) {
        return age(member) + (kind.ownsLast() ? OWNS_LAST : 0);
    }

    /** Adds a member, as yet without edges, and returns its number. */
    public int add(byte[] array, int offset, int length, long age) {
        return add(array, offset, length, age, History.NONE);
    }

    public int add(byte[] array, int offset, int length, long age, long history) {
        return enrol(members.add(array, offset, length), age, Marks.NONE, history);
    }

    /** Gives a member that was known by its hash its address. */
    public void respell(int member, byte[] array, int offset, int length) {
        types.count(member, -1);
        members.respell(member, array, offset, length);
        types.count(member, 1);
    }

    /** Takes in copies of all the members and edges of another profile, which must not be changed afterwards. */
    public void absorb(Profile other) {
        if (other.equals(twin())) {
            Absorption.keepSplitsOfTwin(this, other);
            takeBackTwin();
        } else {
            new Absorption(this, other).advance(Integer.MAX_VALUE);
        }
    }

    /** Makes these members, which no edge joins to the rest, this profile's twin. See {@link #countInTwin}. */
    public Profile splitOffTwin(BitSet leaving) {
        Profile twin = new Profile(members, edges, holds, times);
        twins = new Twins(this, twin, leaving);
        twin.twins = twins;
        twin.weighing = weighing;
        return twin;
    }

    /** Must be called for each member of a new twin. After that, both must find their owners anew. */
    public void countInTwin(int member) {
        types.count(member, -1);
        holderOf(member).types.count(member, 1);
    }

    /** Takes the twin's members. The twin must not be used afterwards. */
    public void takeBackTwin() {
        Profile twin = Objects.requireNonNull(twin());
        seniors.join(twin.seniors);
        twins = null;
        types.addAll(twin.types);
        considerAsOwner(twin.owner);
    }

    /**
     * Closes the holes in place, so that a large profile can use their room. Returns whether it did, which renumbers
     * the members. Growing or copying instead would, in a storm of cuts and joins, make enough long-lived garbage to
     * stop the node for full collections.
     */
    public boolean makeRoomFor(Profile guest) {
        if (!hasHoles() || twins != null || guest.size() < size() / COMPACT_FOR_GUESTS_OF_ONE_IN) {
            return false;
        }
        int[] numbers = members.compact();
        times.renumber(numbers);
        owner = numbers[owner];
        seniors.forget();
        edges.compact(numbers);
        holds.renumber(numbers);
        return true;
    }

    /** A copy without holes or slack, to be used in place of this one. */
    public Profile copy() {
        Profile copy = new Profile(members.keys(), size(), hasHoles() ? members.byteSize() / 2 : 0, edges.size());
        copy.absorb(this);
        copy.id = id;
        copy.version = version;
        return copy;
    }

    /**
     * Whether to replace this profile by its {@link #copy} before storing it. Only giants may keep holes among their
     * members, because raised marks reach the replicas of other profiles under member numbers.
     */
    public boolean needsCompacting() {
        if (twins != null) {
            return false;
        }
        int holes = members.slots() - size();
        return isGiant()
                ? holes > HOLES_PER_MEMBER_OF_A_GIANT * size()
                        || edges.holes() > HOLES_PER_MEMBER_OF_A_GIANT * edges.size()
                : holes > 0 || edges.holes() > edges.size();
    }

    public void clear() {
        members.clear();
        types.clear();
        seniors.forget();
        edges.clear();
        holds.clear();
        formerIds().lists.clear();
        formerHolders().lists.clear();
        twins = null;
        owner = NO_OWNER;
        ownerRank = Long.MAX_VALUE;
        id = 0;
        version = 0;
        splitAt = 0;
    }

    /** The heap that the profile holds, counting indexes that the next read will build. */
    @Override
    public long bytes() {
        return OBJECT_BYTES + members.heapBytes() + times.heapBytes() + edges.heapBytes() + holds.heapBytes();
    }

    @Override
    public long packedBytes() {
        return withoutHoles(members.byteSize())
                + (long) USUAL_BYTES_PER_ENTRY * (members.size() + edges.size())
                + holds.listBytes();
    }

    /** Unpacking closes the holes. Long identifiers count with their usual slack, or one link could take all the room. */
    @Override
    public long reservedBytes() {
        if (members.size() <= GIANT_ABOVE && packedBytes() <= QUICKLY_UNPACKED_BYTES_MAX) {
            return 0;
        }
        return withoutHoles(bytes() - members.array().length + Growth.withUsualSlack(members.byteSize()));
    }

    public Weighing weighing() {
        if (weighing == null) {
            weighing = new Weighing(members, edges);
        }
        return weighing;
    }

    /** Completes a member whose identifier is in the list already, and returns its number. */
    int enrol(int member, long age, long seen, long history) {
        times.set(member, age, seen, history);
        if (twins != null) {
            twins.noteMember(this, member);
        }
        types.count(member, 1);
        considerAsOwner(member);
        seniors.consider(member);
        return member;
    }

    /** Moves a member, without its edges, and returns its number there. Call {@link #replaceLostOwner} after. */
    int moveMember(int member, Profile target) {
        int number = target.addCopy(this, member);
        remove(member);
        return number;
    }

    /** Removes a member, but not its edges. Call {@link #replaceLostOwner} after. */
    public void remove(int member) {
        holds.take(member);
        formerIds().lists.take(member);
        formerHolders().lists.take(member);
        types.count(member, -1);
        members.remove(member);
    }

    /** Finds the owner anew if it has left. */
    public void replaceLostOwner() {
        if (hasLostOwner()) {
            findOwners(0, members.slots());
        }
    }

    public boolean hasLostOwner() {
        return owner == NO_OWNER || !has(owner);
    }

    /** One step of a pass, from number 0 to the last, that finds the owner and the {@link Seniors} anew. */
    public void findOwners(int from, int to) {
        if (from == 0) {
            ownerRank = Long.MAX_VALUE;
            seniors.forget();
        }
        for (int member = from; member < to; member++) {
            if (has(member)) {
                considerAsOwner(member);
                seniors.meet(member);
            }
        }
    }

    @Nullable
    Twins twins() {
        return twins;
    }

    boolean hasHoles() {
        return members.slots() > members.size();
    }

    int addCopy(Profile other, int member) {
        IdentifierList source = other.members;
        int number = members.add(source.array(), source.offset(member), source.length(member));
        holds.put(number, other.holds.stored(member));
        formerIds().lists.put(number, other.formerIds().of(member));
        formerHolders().lists.put(number, other.formerHolders().lists.of(member));
        return enrol(number, other.age(member), other.seen(member), other.history(member));
    }

    private long withoutHoles(long bytes) {
        return hasHoles() ? bytes * members.size() / members.slots() : bytes;
    }

    private void considerAsOwner(int member) {
        long rank = rank(member, members.countsAs(member));
        if (rank < ownerRank) {
            ownerRank = rank;
            owner = member;
        }
    }
}
