package io.idgraph.control.catalog;

import io.idgraph.control.api.BackupSetting;
import io.idgraph.control.api.CensusResult;
import io.idgraph.control.api.Deletion;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.Rollback;
import io.idgraph.control.api.Verdict;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.List;

/**
 * One step of the catalog's history: the unit both of the control group's log and of the deltas sent to every node.
 * A change that no longer makes sense when it is applied does nothing, so any of them may be proposed twice.
 */
public sealed interface Change {
    /** A node is new, or has another address, size or disk. */
    record NodeJoined(NodeInfo info, long incarnation) implements Change {}

    /** A node that was retired without ever naming a disk is back, as a process that has started since. */
    record NodeRejoined(NodeInfo info, long incarnation) implements Change {}

    record NodeDraining(String node) implements Change {}

    /** Up to release 0.4.0 no node had to confirm it, by a {@link NodeLeft}. */
    record NodeRetired(String node, boolean mustConfirm) implements Change {
        public NodeRetired(String node) {
            this(node, true);
        }
    }

    /** A retired node has shown that it knows, or an operator has declared it dead. */
    record NodeLeft(String node) implements Change {}

    record ShardCreated(ShardEntry shard) implements Change {}

    /** Ends a shard for good, unless it has opened. */
    record ShardGivenUp(int shard) implements Change {}

    /** A shard's leader has reported these voters. */
    record ReplicasSeen(int shard, List<String> nodes, long generation, long seenAt) implements Change {
        public ReplicasSeen(int shard, List<String> nodes) {
            this(shard, nodes, 0, 0);
        }
    }

    record ReplicasWanted(int shard, List<String> nodes) implements Change {}

    /** Creates the tenant if it is new. Otherwise only {@code partitions} counts, and only upwards. */
    record TenantAsked(String name, long seed, int home, int partitions) implements Change {
        static TenantAsked read(ByteReader in) {
            return new TenantAsked(in.string(), in.i64(), in.smallVarint(), in.smallVarint());
        }

        void writeFields(ByteWriter out) {
            out.string(name).i64(seed).varint(home).varint(partitions);
        }
    }

    /** As logged up to release 0.4.0, like the next. They did nothing beyond that release's lower limits. */
    record OldTenantAsked(TenantAsked asked) implements Change {}

    record OldKeyCreated(KeyEntry key) implements Change {}

    /** By number, so that it makes no tenant of a name that has just been deleted. */
    record PartitionsAsked(int tenant, int partitions) implements Change {}

    record QuotaSet(int tenant, Quota change) implements Change {}

    record HomeSeen(int tenant, int home, int homeMoves) implements Change {}

    record PlacementWanted(int tenant, int home, List<Integer> shards) implements Change {}

    /** Makes a stand-in for the tenant, if the one that it has is {@code inPlaceOf}, or if it has none and that is 0. */
    record StandInAsked(int tenant, int inPlaceOf) implements Change {}

    /** The tenant ends, and its stand-in takes its name. */
    record TenantReplaced(int tenant, int standIn) implements Change {}

    /** Ends any other stand-in for the name, which must belong to {@code replaces}, or be free if that is 0. */
    record StandInMade(TenantRecord standIn, int replaces) implements Change {}

    /** The stand-in takes the name, on the same condition, and these keys are made. */
    record StandInOpened(int standIn, int replaces, boolean keepsReplaced, int partitions, List<KeyEntry> keys)
            implements Change {}

    record StandInGivenUp(int standIn) implements Change {}

    record TenantDeleted(Deletion deletion) implements Change {}

    record CellAssigned(int cell, List<String> nodes, List<Integer> shards) implements Change {}

    record KeyCreated(KeyEntry key) implements Change {}

    /** From the second level. It does nothing unless the tenant with this number has the key's name. */
    record TenantKeyCreated(int tenant, KeyEntry key) implements Change {}

    record KeyRevoked(KeyHash hash) implements Change {}

    /** Made only by release 0.4.0, like the next two: see {@link OldSuccessions}. */
    record TenantRecalled(TenantRecord tenant, int inPlaceOf) implements Change {}

    record TenantGivenUp(int tenant, long seed) implements Change {}

    record TenantReinstated(TenantRecord tenant, int inPlaceOf) implements Change {}

    /**
     * A shard goes on from its heir's log, in a new generation. No log of an earlier one counts again. It opens a census,
     * and does nothing unless the catalog still has the generation before.
     */
    record LossAccepted(int shard, long generationBefore, long generation, String heir, List<String> voters)
            implements Change {
        static LossAccepted read(ByteReader in) {
            return new LossAccepted(in.smallVarint(), in.varint(), in.varint(), in.string(), Lists.readNodes(in));
        }

        void writeFields(ByteWriter out) {
            out.varint(shard)
                    .varint(generationBefore)
                    .varint(generation)
                    .string(heir)
                    .strings(voters);
        }
    }

    /** The control group has gone back, with these shards. All tenants and keys wait for a census. */
    record ClusterRestored(boolean keepsKeys, List<Integer> shards) implements Change {}

    record CensusAsked(int shard) implements Change {}

    record CensusEnded(CensusResult result) implements Change {}

    record KeysResumed() implements Change {}

    /** Moves the version forward, and the counters of IDs elsewhere. A number that is 0 changes nothing. */
    record Leapt(long version, int nextTenantId, int nextShardId, int lossSeconds) implements Change {}

    /** Does nothing unless every member supports the level. It is the last change of its entry. */
    record LevelRaised(int level) implements Change {}

    /** Does nothing unless the setting is still {@code before}. */
    record BackupSet(BackupSetting before, BackupSetting setting) implements Change {}

    /** The same, and a cluster that has written to no archive since its restore then takes a census. Since level 2. */
    record BackupSetWithCensus(BackupSetting before, BackupSetting setting) implements Change {}

    /** The operator's {@code backup off}, which other changes to a setting without an archive are not. Since level 3. */
    record BackupTurnedOff(BackupSetting before, BackupSetting setting) implements Change {}

    /** A handshake has shown that this node has another history. Since level 3. */
    record ForkMet(String node) implements Change {}

    /** The archive or the operator has cleared the doubt that arose at this version, and these nodes. Since level 3. */
    record HoldsLifted(long versionAtLoss, List<String> forkedNodes) implements Change {}

    /** Most clocks were set, so the times that they gave up to this one may be wrong. Since level 3. */
    record ClocksSet(long inDoubtUntil) implements Change {}

    /** A restore or recovery is about to take tenants there. Since level 2. */
    record EraClaimed(long era) implements Change {}

    /** A shard has found that it lacks what it once archived. Since level 2. */
    record ForkFound(int tenant, Verdict verdict) implements Change {}

    /**
     * The archive shows that the control group has gone back unmarked, so all is done as after a restore. It does nothing
     * unless the cluster still writes to that folder. Since level 2.
     */
    record RollbackFound(Rollback rollback) implements Change {}

    /** Does nothing if a change of the same {@link SettingDates subject} that was sent later has come first. From level 2. */
    record Dated(int subject, long sentAt, Change change) implements Change {}

    /** The first of these gives its ID to a cluster from before there were IDs, if it had no tenant to derive one from. */
    record Marked(long mark) implements Change {}

    default Change withoutDate() {
        return this instanceof Dated dated ? dated.change() : this;
    }

    /** False for the changes that come by the thousand, and call for no look at the other tenants. */
    default boolean mayAffectLayout() {
        return !(this instanceof KeyCreated
                || this instanceof TenantKeyCreated
                || this instanceof KeyRevoked
                || this instanceof QuotaSet
                || this instanceof ClocksSet
                || (this instanceof Dated dated && !dated.change().mayAffectLayout())
                || (this instanceof TenantAsked asked && asked.partitions() == 1));
    }

    /** The version that this change makes of another. */
    default long versionAfter(long before) {
        return Math.max(before + 1, this instanceof Leapt leapt ? leapt.version() : 0);
    }

    static Change read(ByteReader in) {
        int tag = in.u8();
        return switch (tag) {
            case 0 -> new NodeJoined(NodeInfo.read(in), in.i64());
            case 1 -> new NodeDraining(in.string());
            case 2 -> new NodeRetired(in.string(), false);
            case 3 -> new ShardCreated(ShardEntry.readWithoutGeneration(in));
            case 4 -> new ReplicasSeen(in.smallVarint(), Lists.readNodes(in));
            case 5 -> new ReplicasWanted(in.smallVarint(), Lists.readNodes(in));
            case 6 -> new OldTenantAsked(TenantAsked.read(in));
            case 7 -> new HomeSeen(in.smallVarint(), in.smallVarint(), in.smallVarint());
            case 8 -> new PlacementWanted(in.smallVarint(), in.smallVarint(), Lists.readShards(in));
            case 9 -> new OldKeyCreated(KeyEntry.readUnnamed(in));
            case 10 -> new KeyRevoked(KeyHash.read(in));
            case 11 -> new OldKeyCreated(KeyEntry.read(in));
            case 13 -> TenantAsked.read(in);
            case 14 -> new KeyCreated(KeyEntry.read(in));
            case 20 -> new StandInAsked(in.smallVarint(), in.smallVarint());
            case 21 -> new TenantReplaced(in.smallVarint(), in.smallVarint());
            case 12 -> new CellAssigned(in.smallVarint(), Lists.readNodes(in), Lists.readShards(in));
            case 22 -> new ShardCreated(ShardEntry.read(in));
            case 23 -> new ReplicasSeen(in.smallVarint(), Lists.readNodes(in), in.varint(), in.varint());
            case 24 -> new TenantRecalled(TenantRecord.read(in), in.smallVarint());
            case 25 -> new Leapt(in.varint(), in.smallVarint(), in.smallVarint(), in.smallVarint());
            case 26 -> new TenantGivenUp(in.smallVarint(), in.i64());
            case 27 -> new TenantReinstated(TenantRecord.read(in), in.smallVarint());
            case 28 -> new NodeRejoined(NodeInfo.read(in), in.i64());
            case 40 -> new StandInMade(TenantRecord.read(in), in.smallVarint());
            case 41 ->
                new StandInOpened(
                        in.smallVarint(), in.smallVarint(), in.bool(), in.smallVarint(), in.list(KeyEntry::read));
            case 42 -> new StandInGivenUp(in.smallVarint());
            case 43 -> new TenantDeleted(Deletion.read(in));
            case 44 -> new PartitionsAsked(in.smallVarint(), in.smallVarint());
            case 45 -> new QuotaSet(in.smallVarint(), Quota.read(in));
            case 57 -> new ShardGivenUp(in.smallVarint());
            case 60 -> new BackupSet(BackupSetting.read(in), BackupSetting.read(in));
            case 67 -> new ForkFound(in.smallVarint(), Verdict.read(in));
            case 68 -> new RollbackFound(Rollback.read(in));
            case 66 -> new EraClaimed(in.varint());
            case 61 -> new BackupSetWithCensus(BackupSetting.read(in), BackupSetting.read(in));
            case 62 -> new BackupTurnedOff(BackupSetting.read(in), BackupSetting.read(in));
            case 63 -> new ForkMet(in.string());
            case 64 -> new HoldsLifted(in.varint(), Lists.readNodes(in));
            case 65 -> new ClocksSet(in.varint());
            case 85 -> new Dated(Math.toIntExact(in.zigzag()), in.zigzag(), read(in));
            case 70 -> new Marked(in.i64());
            case 71 -> new LevelRaised(in.smallVarint());
            case 50 -> new ClusterRestored(in.bool(), Lists.readShards(in));
            case 51 -> LossAccepted.read(in);
            case 52 -> new CensusAsked(in.smallVarint());
            case 53 -> new CensusEnded(CensusResult.read(in));
            case 54 -> new KeysResumed();
            case 55 -> new NodeRetired(in.string());
            case 56 -> new NodeLeft(in.string());
            case 80 -> new TenantKeyCreated(in.smallVarint(), KeyEntry.read(in));
            default -> throw new MalformedException("unknown catalog change " + tag);
        };
    }

    default void writeTo(ByteWriter out) {
        switch (this) {
            case NodeJoined(var info, long incarnation) -> {
                info.writeTo(out.u8(0));
                out.i64(incarnation);
            }
            case NodeRejoined(var info, long incarnation) ->
                out.u8(28).add(info::writeTo).i64(incarnation);
            case Dated(int subject, long sentAt, var change) ->
                change.writeTo(out.u8(85).zigzag(subject).zigzag(sentAt));
            case Marked(long mark) -> out.u8(70).i64(mark);
            case LevelRaised(int level) -> out.u8(71).varint(level);
            case NodeDraining(var node) -> out.u8(1).string(node);
            case NodeRetired(var node, boolean mustConfirm) ->
                out.u8(mustConfirm ? 55 : 2).string(node);
            case NodeLeft(var node) -> out.u8(56).string(node);
            case ClusterRestored(boolean keepsKeys, var shards) ->
                Lists.writeShards(shards, out.u8(50).bool(keepsKeys));
            case LossAccepted loss -> loss.writeFields(out.u8(51));
            case CensusAsked(int shard) -> out.u8(52).varint(shard);
            case CensusEnded(var result) -> result.writeTo(out.u8(53));
            case KeysResumed _ -> out.u8(54);
            case ShardCreated(var shard) -> shard.writeTo(out.u8(22));
            case ReplicasSeen(int shard, var nodes, long generation, long seenAt) ->
                out.u8(23).varint(shard).strings(nodes).varint(generation).varint(seenAt);
            case TenantRecalled(var tenant, int inPlaceOf) ->
                out.u8(24).add(tenant::writeTo).varint(inPlaceOf);
            case TenantGivenUp(int tenant, long seed) ->
                out.u8(26).varint(tenant).i64(seed);
            case TenantReinstated(var tenant, int inPlaceOf) ->
                out.u8(27).add(tenant::writeTo).varint(inPlaceOf);
            case Leapt(long version, int nextTenantId, int nextShardId, int lossSeconds) ->
                out.u8(25)
                        .varint(version)
                        .varint(nextTenantId)
                        .varint(nextShardId)
                        .varint(lossSeconds);
            case ReplicasWanted(int shard, var nodes) ->
                Lists.writeNodes(nodes, out.u8(5).varint(shard));
            case TenantAsked asked -> asked.writeFields(out.u8(13));
            case OldTenantAsked(var asked) -> asked.writeFields(out.u8(6));
            case HomeSeen(int tenant, int home, int moves) ->
                out.u8(7).varint(tenant).varint(home).varint(moves);
            case PlacementWanted(int tenant, int home, var shards) ->
                Lists.writeShards(shards, out.u8(8).varint(tenant).varint(home));
            case CellAssigned(int cell, var nodes, var shards) ->
                Lists.writeShards(shards, out.u8(12).varint(cell).strings(nodes));
            case KeyCreated(var key) -> key.writeTo(out.u8(14));
            case TenantKeyCreated(int tenant, var key) -> key.writeTo(out.u8(80).varint(tenant));
            case OldKeyCreated(var key) -> key.writeTo(out.u8(11));
            case StandInAsked(int tenant, int inPlaceOf) ->
                out.u8(20).varint(tenant).varint(inPlaceOf);
            case TenantReplaced(int tenant, int standIn) ->
                out.u8(21).varint(tenant).varint(standIn);
            case StandInMade(var standIn, int replaces) ->
                out.u8(40).add(standIn::writeTo).varint(replaces);
            case StandInOpened(int standIn, int replaces, boolean keepsReplaced, int partitions, var keys) ->
                out.u8(41)
                        .varint(standIn)
                        .varint(replaces)
                        .bool(keepsReplaced)
                        .varint(partitions)
                        .list(keys, KeyEntry::writeTo);
            case StandInGivenUp(int standIn) -> out.u8(42).varint(standIn);
            case TenantDeleted(var deletion) -> deletion.writeTo(out.u8(43));
            case PartitionsAsked(int tenant, int partitions) ->
                out.u8(44).varint(tenant).varint(partitions);
            case QuotaSet(int tenant, var change) -> change.writeTo(out.u8(45).varint(tenant));
            case ShardGivenUp(int shard) -> out.u8(57).varint(shard);
            case BackupSet(var before, var setting) ->
                out.u8(60).add(before::writeTo).add(setting::writeTo);
            case ForkFound(int tenant, var verdict) ->
                verdict.writeTo(out.u8(67).varint(tenant));
            case RollbackFound(var rollback) -> rollback.writeTo(out.u8(68));
            case EraClaimed(long era) -> out.u8(66).varint(era);
            case BackupSetWithCensus(var before, var setting) ->
                out.u8(61).add(before::writeTo).add(setting::writeTo);
            case BackupTurnedOff(var before, var setting) ->
                out.u8(62).add(before::writeTo).add(setting::writeTo);
            case ClocksSet(long inDoubtUntil) -> out.u8(65).varint(inDoubtUntil);
            case ForkMet(var node) -> out.u8(63).string(node);
            case HoldsLifted(long versionAtLoss, var forkedNodes) ->
                Lists.writeNodes(forkedNodes, out.u8(64).varint(versionAtLoss));
            case KeyRevoked(var hash) -> hash.writeTo(out.u8(10));
        }
    }
}
