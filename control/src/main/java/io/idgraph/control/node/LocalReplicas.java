package io.idgraph.control.node;

import io.idgraph.control.api.Levels;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.Report;
import io.idgraph.control.placement.LeaderTransfer;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Group;
import io.idgraph.replication.Member;
import io.idgraph.replication.Replicas;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** Reports on this node's replicas, and makes them follow the catalog. */
public final class LocalReplicas {

    /** Longer than the control leader takes to notice that a shard's leader has died. */
    private static final long BEHIND_MILLIS = 5_000;

    private static final Problem STARVED = new Problem(
            "starved",
            "something else has its CPU, so other nodes lead its shards and clients are sent elsewhere."
                    + " Look for steal time, swapping or another busy process, or replace the machine");

    private final NodeInfo self;
    private final List<String> seeds;
    private final Replicas replicas;
    private final ShardLoad.Source loads;
    private final CatalogCopy copy;

    public LocalReplicas(
            NodeInfo self, List<String> seeds, CatalogCopy copy, Replicas replicas, ShardLoad.Source loads) {
        this.self = self;
        this.seeds = seeds;
        this.copy = copy;
        this.replicas = replicas;
        this.loads = loads;
    }

    /**
     * Founds the groups that name this node and its present disk as a founder, even those about to leave it: until then
     * it is one of their three voters.
     */
    void foundGroups(Catalog catalog) {
        Member member = replicas.self();
        List<ShardEntry> groups = copy.ownGroups();
        if (catalog.group(ShardEntry.CONTROL_GROUP) == null && seeds.size() == ShardEntry.REPLICAS) {
            groups = List.of(ShardEntry.founding(seeds));
        }
        for (ShardEntry group : groups) {
            if (member != null
                    && replicas.group(group.id()) == null
                    && group.founders().contains(member)) {
                replicas.found(group.id(), group.founders());
            }
        }
    }

    /** @param steady whether the node has caught up since its start, and is not about to stop */
    Report report(
            boolean steady, boolean holdsAudit, List<Integer> coldCopies, IntPredicate isLed, List<Problem> problems) {
        Member member = replicas.self();
        // A replica that is to leave counts too, since it is one of the three until its successor has the data.
        boolean complete = copy.ownGroups().stream().allMatch(shard -> !shard.open() || isCaughtUp(shard.id(), isLed));
        return new Report(
                self,
                member == null ? OptionalLong.empty() : OptionalLong.of(member.incarnation()),
                copy.activeAtStart(),
                copy.startedAfterRetirement(),
                holdsAudit,
                coldCopies,
                steady
                        && member != null
                        && complete
                        && replicas.canWrite()
                        && !hasFailedDisk()
                        && !replicas.isRelievedForLong(),
                led().stream()
                        .map(group -> new Report.Lead(
                                group.id(),
                                group.generation(),
                                sorted(group.committedVoters()),
                                sorted(group.members()),
                                group.isSettled(),
                                group.laggards()))
                        .toList(),
                problems,
                copy.catalog().generationOf(ShardEntry.CONTROL_GROUP),
                null);
    }

    boolean isDiskInCatalog() {
        NodeEntry listed = copy.catalog().node(self.id());
        return listed != null && listed.member().equals(replicas.self());
    }

    boolean hasFailedDisk() {
        return replicas.hasFailedDisk();
    }

    List<Problem> problems() {
        List<Problem> ofDisk = DiskProblems.of(replicas);
        return replicas.isRelievedForLong()
                ? Stream.concat(ofDisk.stream(), Stream.of(STARVED)).toList()
                : ofDisk;
    }

    boolean isRelieved() {
        return replicas.isRelieved();
    }

    /** Whether the data is of the first level, at which no shard serves. */
    boolean awaitsFirstRaise() {
        return copy.catalog().version() > 0 && copy.catalog().level() == Levels.FIRST;
    }

    boolean hasCatalogAt(int level) {
        return copy.catalog().version() > 0 && copy.catalog().level() >= level;
    }

    boolean isLoading() {
        return replicas.isLoading();
    }

    /** Whether each shard that is to stay here is at most this far behind its leader, or loads while that serves. */
    boolean allWithin(long millis) {
        return keptShards().allMatch(shard -> isWithin(shard.id(), millis) || replicas.isLoading(shard.id()));
    }

    /** Whether one is, or this node is a member without any. */
    boolean anyWithin(long millis) {
        return keptShards().findAny().isEmpty()
                ? copy.catalog().node(self.id()) != null
                : keptShards().anyMatch(shard -> isWithin(shard.id(), millis));
    }

    List<ShardLoad> loadsOfLedShards() {
        List<Integer> led = led().stream().map(Group::id).toList();
        return loads.of(led::contains);
    }

    /** Only for a catalog fresh from the control leader: an old one would move replicas back. */
    void obey(Catalog catalog, List<LeaderTransfer> handovers) {
        for (Group group : led()) {
            ShardEntry shard = catalog.group(group.id());
            if (shard != null
                    && group.generation() >= shard.generation()
                    && !(group.isSettled() && shard.wanted().equals(sorted(group.voters())))) {
                group.moveTo(shard.wanted());
            }
        }
        for (LeaderTransfer handover : handovers) {
            Group group = replicas.group(handover.shard());
            if (group != null && group.isLeader()) {
                group.transferLeadership(handover.to());
            }
        }
    }

    /** A replica that hears no leader cannot tell an election from a broken link, but the control leader can. */
    private boolean isCaughtUp(int id, IntPredicate isLed) {
        Group group = replicas.group(id);
        return group != null
                && group.isCaughtUp()
                && (group.stalenessMillis() <= BEHIND_MILLIS || group.leader() != null || !isLed.test(id));
    }

    private Stream<ShardEntry> keptShards() {
        return copy.ownGroups().stream()
                .filter(group -> group.id() != ShardEntry.CONTROL_GROUP && group.open() && group.staysOn(self.id()));
    }

    private boolean isWithin(int shard, long millis) {
        Group group = replicas.group(shard);
        return group != null && group.stalenessMillis() <= millis;
    }

    private List<Group> led() {
        return replicas.groups().stream().filter(Group::isLeader).toList();
    }

    private static List<String> sorted(List<String> nodes) {
        return nodes.stream().sorted().toList();
    }
}
