package io.idgraph.cluster.shard;

import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.state.CountedLookups;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.cluster.state.OwnershipClaim;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The bodies of commands that have no type elsewhere, each named after its {@link Command.Kind}. They are stored. */
public final class Commands {
    private Commands() {}

    /**
     * It is void unless the shard is still as the census saw it.
     *
     * @param epochOwed that of the write set which takes the slice's last range, if it is to count as having that. Otherwise 0
     */
    public record Yield(long lastMoveSeen, long epochSeen, OwnershipClaim winner, long epochOwed) {
        /** Takes the rest of the reader. */
        public static Yield read(ByteReader in) {
            return new Yield(in.varint(), in.varint(), OwnershipClaim.read(in), in.hasMore() ? in.varint() : 0);
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(Command.Kind.YIELD, tenant, writeTo(new ByteWriter()));
        }

        public ByteWriter writeTo(ByteWriter out) {
            out.varint(lastMoveSeen).varint(epochSeen).add(winner::writeTo);
            return epochOwed == 0 ? out : out.varint(epochOwed);
        }
    }

    /** For {@code REPLAY}: a record of another tenant's log, and the position that it follows. */
    public record ReplayRecord(long after, HistoryRecord record) {
        public static ReplayRecord read(ByteReader in) {
            return new ReplayRecord(in.varint(), HistoryRecord.read(in));
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(
                    Command.Kind.REPLAY, tenant, new ByteWriter().varint(after).add(record::writeTo));
        }
    }

    /** For {@code DIGEST}. */
    record DigestRange(long round, long from, long to) {
        static DigestRange read(ByteReader in) {
            return new DigestRange(in.i64(), in.varint(), in.varint());
        }

        Command commandFor(TenantRef tenant) {
            return Command.of(
                    Command.Kind.DIGEST,
                    tenant,
                    new ByteWriter().i64(round).varint(from).varint(to));
        }
    }

    public record AdoptAt(long secondsSince2025, Chunk chunk) {
        public static AdoptAt read(ByteReader in) {
            return new AdoptAt(in.varint(), Chunk.read(in));
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(
                    Command.Kind.ADOPT_AT,
                    tenant,
                    new ByteWriter().varint(secondsSince2025).add(chunk::writeTo));
        }
    }

    public record ForgetEpochs(long through) {
        public static ForgetEpochs read(ByteReader in) {
            return new ForgetEpochs(in.varint());
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(Command.Kind.FORGET_EPOCHS, tenant, new ByteWriter().varint(through));
        }
    }

    /** For {@code POLICY}: a change, the position that its sender saw, and perhaps the leap that a new tenant begins with. */
    public record SetPolicy(
            PolicyChange change,
            long positionSeen,
            @Nullable CounterJump leap,
            Dating dating) {
        /** Version 1 has no position, and an upgrade needs none. */
        public static final long NO_POSITION = Long.MAX_VALUE;

        /** No change of policy begins with this byte. */
        private static final int HAS_DATING = 100;

        /** What the home does with the time in the change's origin. */
        public enum Dating {
            /** Nothing. */
            NONE,
            /** It keeps it. */
            FRESH,
            /** The same, but it refuses the change if the last one has a later time. */
            LATE
        }

        public SetPolicy(PolicyChange change, long positionSeen, @Nullable CounterJump leap) {
            this(change, positionSeen, leap, Dating.NONE);
        }

        public SetPolicy under(Edition edition) {
            return new SetPolicy(change.under(edition), positionSeen, leap, dating);
        }

        public static SetPolicy read(ByteReader in) {
            Dating dating = in.skipIf(HAS_DATING) ? in.constant(Dating.values()) : Dating.NONE;
            return new SetPolicy(
                    PolicyChange.read(in),
                    in.hasMore() ? in.varint() : NO_POSITION,
                    in.hasMore() ? CounterJump.read(in) : null,
                    dating);
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(Command.Kind.POLICY, tenant, new ByteWriter().add(this::writeTo));
        }

        public void writeTo(ByteWriter out) {
            if (dating != Dating.NONE) {
                out.u8(HAS_DATING).constant(dating);
            }
            change.writeTo(out);
            if (leap != null) {
                leap.writeTo(out.varint(positionSeen));
            } else if (positionSeen != NO_POSITION) {
                out.varint(positionSeen);
            }
        }
    }

    public record Forget(int move) {
        public static Forget read(ByteReader in) {
            return new Forget(in.smallVarint());
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(Command.Kind.FORGET, tenant, new ByteWriter().varint(move));
        }
    }

    public record MoveGiantLine(int size) {
        public static MoveGiantLine read(ByteReader in) {
            return new MoveGiantLine(in.smallVarint());
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(Command.Kind.MOVE_GIANT_LINE, tenant, new ByteWriter().varint(size));
        }
    }

    public record RepairedBefore(long position) {
        public static RepairedBefore read(ByteReader in) {
            return new RepairedBefore(in.varint());
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(Command.Kind.REPAIRED_BEFORE, tenant, new ByteWriter().varint(position));
        }
    }

    public record Concealed(long through) {
        public static Concealed read(ByteReader in) {
            return new Concealed(in.varint());
        }

        public Command commandFor(TenantRef tenant) {
            return Command.of(Command.Kind.CONCEALED, tenant, new ByteWriter().varint(through));
        }
    }

    /** The plain count is of those that were reported without numbers, as all are before level 3. */
    public record CountLookups(long lookups, List<CountedLookups.Range> ranges) {
        public static CountLookups read(ByteReader in) {
            return new CountLookups(in.varint(), in.hasMore() ? in.list(CountedLookups.Range::read) : List.of());
        }

        public Command commandFor(TenantRef tenant) {
            var body = new ByteWriter(Long.BYTES).varint(lookups);
            return Command.of(
                    Command.Kind.COUNT_LOOKUPS,
                    tenant,
                    ranges.isEmpty() ? body : body.list(ranges, CountedLookups.Range::writeTo));
        }
    }

    /** Only a lost home's policy is given. */
    record SetAside(String cause, @Nullable Policy policy) {
        static SetAside read(ByteReader in) {
            return new SetAside(in.string(), in.hasMore() ? Policy.read(in) : null);
        }

        Command commandFor(TenantRef tenant) {
            var body = new ByteWriter().string(cause);
            return Command.of(Command.Kind.SET_ASIDE, tenant, policy == null ? body : body.add(policy::writeTo));
        }
    }
}
