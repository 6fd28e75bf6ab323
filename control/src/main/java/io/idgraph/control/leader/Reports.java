package io.idgraph.control.leader;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Footprint;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.Report;
import io.idgraph.control.placement.Efforts;
import io.idgraph.control.placement.Health;
import io.idgraph.control.placement.Observations;
import io.idgraph.control.placement.Observations.Leadership;
import io.idgraph.platform.LoopIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest heartbeat of each node, and so the failure detector. It is never logged. */
final class Reports {
    private static final int BEATS_MISSED_WHEN_LATE = 4;
    private static final int BEATS_MISSED_WHEN_DOWN = 20;

    private final ControlSettings settings;
    private final Catalog catalog;
    private final Outages outages;
    private final Loads loads;
    private final Efforts efforts = new Efforts();

    /** Oldest first, so that of two nodes that claim a shard the later has the last word. */
    private final SequencedMap<String, Heard> heard = new LinkedHashMap<>();

    /** By group, as its latest leader has them. */
    private final Map<Integer, List<String>> members = new HashMap<>();

    private final Map<String, Long> diskFailedSince = new HashMap<>();
    private long listeningSince;
    private long lastAwake;

    Reports(ControlSettings settings, Catalog catalog, Outages outages, long now) {
        this.outages = outages;
        this.settings = settings;
        this.catalog = catalog;
        loads = new Loads(catalog);
        listeningSince = now;
        lastAwake = now;
    }

    /** @param isInStep whether the node's copy of the catalog is from this history, so that it has nothing untold */
    void take(Report report, boolean isInStep, long now) {
        heard.putLast(report.info().id(), new Heard(report.withLoad(null), isInStep, now));
        outages.noteHeard(report.info().id());
        if (report.hasFailedDisk()) {
            diskFailedSince.putIfAbsent(report.info().id(), now);
        } else {
            diskFailedSince.remove(report.info().id());
        }

        leadsOf(report).forEach(lead -> members.put(lead.group(), lead.members()));
        if (report.load() != null) {
            loads.take(report.info().id(), report.load(), now);
            ledShards(report).forEach(loads::noteMeasured);
            efforts.take(report.info().id(), report.load().busyPercent() / 100.0, now);
            if (report.load().starved()) {
                efforts.noteStarved(report.info().id(), now);
            }
            efforts.recallStarved(report.info().id(), report.load().starvedSeconds(), now);
        }
    }

    boolean lacksLoadsOf(Report report) {
        return !loads.knows(report.info().id(), ledShards(report));
    }

    /** A node is given nothing before its loads have come, so a new leader's first choices would be poor ones. */
    boolean awaitsFirstLoads(long now) {
        return now - listeningSince < settings.balanceMillis()
                && recent(now).stream()
                        .anyMatch(report -> !loads.knows(report.info().id(), Stream.empty()));
    }

    /** To be called regularly. If this node was itself paused, the others' silence proves nothing. */
    void stillListening(long now) {
        if (now - lastAwake > lateAfterMillis()) {
            listeningSince = now;
            outages.forget();
        }
        lastAwake = now;
    }

    void balanced(long now) {
        efforts.rest(now);
    }

    boolean isNews(Report report) {
        return joining(report).isPresent()
                || leadsOf(report).anyMatch(lead -> moved(lead).isPresent());
    }

    /** Whether every node has said all that it knows, or has been silent for too long. */
    boolean hasHeardAll(long now) {
        return catalog.nodes().stream()
                        .noneMatch(node -> !node.isRetired() && healthOf(node.id(), now) == Health.UNHEARD)
                && heard.values().stream().noneMatch(last -> isRecent(last, now) && !last.isInStep());
    }

    /** The facts that the reports show and the catalog lacks. */
    List<Change> unrecorded(long now) {
        List<Change> changes = new ArrayList<>();
        Map<Integer, Report.Lead> leads = new TreeMap<>();
        for (Report report : recent(now)) {
            joining(report).ifPresent(changes::add);
            leadsOf(report)
                    .forEach(lead -> leads.merge(
                            lead.group(), lead, (one, next) -> one.generation() > next.generation() ? one : next));
        }
        leads.values().forEach(lead -> moved(lead).ifPresent(changes::add));
        changes.addAll(loads.movedHomes(shard -> !leads.containsKey(shard) && hasHeardAll(now)));
        return changes;
    }

    /** As of now. The part that costs something for each tenant is left to the caller, on any thread. */
    Supplier<Observations> observeLater(long now) {
        Observations outline = observeShards(now);
        Supplier<Map<Integer, Observations.Usage>> tenants = loads.tenants(now);
        Map<Integer, Footprint> unlisted = loads.unlistedSizes();
        return () -> outline.withTenants(tenants.get(), unlisted);
    }

    /** Costs nothing for each tenant. */
    Observations observeShards(long now) {

        Observations nodes = observeNodes(now);
        return new Observations(
                nodes.health(),
                nodes.leaders(),
                loads.shardSizes(),
                Map.of(),
                Map.of(),
                efforts.all(now),
                loads.memories(),
                members.values().stream().flatMap(List::stream).collect(Collectors.toSet()),
                nodes.delays());
    }

    Observations observeNodes(long now) {
        Map<String, Health> health = new HashMap<>();
        catalog.nodes().forEach(node -> health.put(node.id(), healthOf(node.id(), now)));
        ShardEntry control = catalog.group(ShardEntry.CONTROL_GROUP);
        if (control != null) {
            control.replicas().stream()
                    .filter(founder -> !heard.containsKey(founder))
                    .forEach(founder -> health.put(founder, healthOf(founder, now)));
        }
        Map<Integer, Leadership> leaders = new HashMap<>();
        for (Report report : recent(now)) {
            leadsOf(report)
                    .forEach(lead -> leaders.put(
                            lead.group(),
                            new Leadership(report.info().id(), lead.settled(), lead.laggards(), isShortOfDisk(lead))));
        }
        return Observations.ofNodes(health, leaders);
    }

    List<ClusterView.NodeProblem> problems(long now) {
        return recent(now).stream()
                .sorted(Comparator.comparing(report -> report.info().id()))
                .flatMap(report -> report.problems().stream()
                        .map(problem ->
                                new ClusterView.NodeProblem(report.info().id(), problem)))
                .toList();
    }

    private boolean isShortOfDisk(Report.Lead lead) {
        return lead.voters().stream()
                        .map(heard::get)
                        .filter(last -> last != null && last.report().hasLowDisk())
                        .count()
                > 1;
    }

    /** Whether this loop's node has yet to hand on its audit entries, and may still do so. */
    boolean holdsAudit(String loop, long now) {
        String node = LoopIds.nodeOf(loop);
        Heard last = heard.get(node);
        Health health = healthOf(node, now);
        return last != null && last.report().holdsAudit() && health != Health.DOWN && health != Health.GONE;
    }

    private Health healthOf(String node, long now) {
        Heard last = heard.get(node);
        if (last != null && isRecent(last, now)) {
            if (hasLostDisk(node, now)) {
                return Health.GONE;
            }
            return last.report().healthy() ? Health.UP : Health.RECOVERING;
        }
        long silence = now - (last == null ? listeningSince : Math.max(listeningSince, last.millis()));
        if (silence <= lateAfterMillis()) {
            return Health.UNHEARD;
        }
        boolean isDown = silence > BEATS_MISSED_WHEN_DOWN * beatMillis();
        if ((isDown ? outages.noteDown(node, now - silence, now) : silence) >= settings.rebuildAfterMillis()) {
            return Health.GONE;
        }
        return isDown ? Health.DOWN : Health.LATE;
    }

    /** A node's loops share its disk, and one without writes does not notice a failure. */
    private boolean hasLostDisk(String loop, long now) {
        return diskFailedSince.entrySet().stream()
                .anyMatch(failed -> LoopIds.shareNode(failed.getKey(), loop)
                        && now - failed.getValue() >= settings.rebuildAfterMillis());
    }

    private List<Report> recent(long now) {
        return heard.values().stream()
                .filter(last -> isRecent(last, now))
                .map(Heard::report)
                .toList();
    }

    private boolean isRecent(Heard last, long now) {
        return now - last.millis() <= lateAfterMillis();
    }

    private long lateAfterMillis() {
        return BEATS_MISSED_WHEN_LATE * beatMillis();
    }

    private long beatMillis() {
        return settings.beatMillis(catalog.nodes().size());
    }

    /** A node that cannot yet trust its disk is recorded all the same, so that its peers learn its address. */
    private Optional<Change> joining(Report report) {
        NodeEntry known = catalog.node(report.info().id());
        if (!LoopIds.isFirst(report.info().id())) {
            return joiningAsFurtherLoop(report, known);
        }
        if (known != null && known.isRetired() && report.activeAtStart() <= catalog.retiredAt(known.id())) {
            return Optional.empty(); // A damaged or copied disk has a new incarnation too, which would bring it back.
        }
        long incarnation = report.incarnation().orElse(known == null ? NodeEntry.NO_DISK : known.incarnation());
        if (known != null && known.isRetired() && known.namedNoDisk()) {
            if (report.startedAfterRetirement() && incarnation != NodeEntry.NO_DISK) {
                return Optional.of(new Change.NodeRejoined(report.info(), incarnation));
            }
            incarnation = NodeEntry.NO_DISK; // Or a new disk would pass for the one that was retired.
        }
        boolean same = known != null && known.is(report.info(), incarnation);
        return same ? Optional.empty() : Optional.of(new Change.NodeJoined(report.info(), incarnation));
    }

    /** Whether the node is a member is for its first loop to settle. */
    private Optional<Change> joiningAsFurtherLoop(Report report, @Nullable NodeEntry known) {
        NodeEntry first = catalog.node(LoopIds.nodeOf(report.info().id()));
        long incarnation = report.incarnation().orElse(known == null ? NodeEntry.NO_DISK : known.incarnation());
        boolean isNews = first != null
                && !first.isRetired()
                && (known == null || !known.is(report.info(), incarnation) || (first.isActive() && !known.isActive()));
        return isNews ? Optional.of(new Change.NodeJoined(report.info(), incarnation)) : Optional.empty();
    }

    private Stream<Integer> ledShards(Report report) {
        return leadsOf(report).map(Report.Lead::group).filter(group -> group != ShardEntry.CONTROL_GROUP);
    }

    /** Without those of groups that have since been reopened elsewhere, or given up. */
    private Stream<Report.Lead> leadsOf(Report report) {
        return report.leads().stream()
                .filter(lead ->
                        lead.generation() >= catalog.generationOf(lead.group()) && !catalog.hasGivenUp(lead.group()));
    }

    /** A move passes through two or four voters, which is not worth recording. An unknown shard was lost from the catalog. */
    private Optional<Change> moved(Report.Lead lead) {
        List<String> voters = lead.voters();
        ShardEntry known = catalog.group(lead.group());
        if (voters.size() != ShardEntry.REPLICAS || (known == null && lead.group() == ShardEntry.CONTROL_GROUP)) {
            return Optional.empty();
        }
        if (known == null) {
            return Optional.of(new Change.ShardCreated(new ShardEntry(
                    lead.group(), List.of(), true, voters, voters, lead.generation(), catalog.version())));
        }
        return known.open() && known.replicas().equals(voters) && known.generation() == lead.generation()
                ? Optional.empty()
                : Optional.of(new Change.ReplicasSeen(lead.group(), voters, lead.generation(), catalog.version()));
    }

    private record Heard(Report report, boolean isInStep, long millis) {}
}
