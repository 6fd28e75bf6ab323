package io.idgraph.control.leader;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.NodeEntry;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.Report;
import io.idgraph.control.placement.Efforts;
import io.idgraph.control.placement.Health;
import io.idgraph.control.placement.Observations;
import io.idgraph.control.placement.Observations.Leadership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;

/** The newest heartbeat of each node, and so the failure detector. It is never logged: a new leader starts afresh. */
final class Reports {
    private static final int BEATS_MISSED_WHEN_LATE = 4;
    private static final int BEATS_MISSED_WHEN_DOWN = 20;

    private final ControlSettings settings;
    private final Catalog catalog;
    private final Loads loads = new Loads();
    private final Efforts efforts = new Efforts();

    /** Oldest first, so that of two nodes that claim a shard the later has the last word. */
    private final SequencedMap<String, Heard> heard = new LinkedHashMap<>();

    private long listeningSince;
    private long lastAwake;

    Reports(ControlSettings settings, Catalog catalog, long now) {
        this.settings = settings;
        this.catalog = catalog;
        listeningSince = now;
        lastAwake = now;
    }

    void take(Report report, long now) {
        heard.putLast(report.info().id(), new Heard(report.withLoad(null), now));
        if (report.load() != null) {
            loads.take(report.info().id(), report.load(), now);
            efforts.take(
                    report.info().id(),
                    report.load().busyPercent() / 100.0,
                    report.load().stolenPercent() / 100.0,
                    now);
        }
    }

    /** To be called regularly. If this node was itself paused, the others' silence proves nothing. */
    void stillListening(long now) {
        if (now - lastAwake > lateAfterMillis()) {
            listeningSince = now;
        }
        lastAwake = now;
    }

    void balanced(long now) {
        efforts.rest(now);
    }

    boolean isNews(Report report) {
        return joining(report).isPresent()
                || report.leads().stream().anyMatch(lead -> moved(lead).isPresent());
    }

    /** The facts that the reports show and the catalog lacks. */
    List<Change> unrecorded(long now) {
        List<Change> changes = new ArrayList<>();
        Map<Integer, Report.Lead> leads = new TreeMap<>();
        for (Report report : recent(now)) {
            joining(report).ifPresent(changes::add);
            report.leads().forEach(lead -> leads.put(lead.group(), lead));
        }
        leads.values().forEach(lead -> moved(lead).ifPresent(changes::add));
        changes.addAll(loads.movedHomes(catalog));
        return changes;
    }

    Observations observe(long now) {
        Observations nodes = observeNodes(now);
        return new Observations(
                nodes.health(), nodes.leaders(), loads.shardBytes(), loads.tenants(now), efforts.all(now));
    }

    /** Costs nothing for each tenant. */
    Observations observeShards(long now) {
        Observations nodes = observeNodes(now);
        return new Observations(nodes.health(), nodes.leaders(), loads.shardBytes(), Map.of(), efforts.all(now));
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
            report.leads()
                    .forEach(lead -> leaders.put(
                            lead.group(), new Leadership(report.info().id(), lead.settled())));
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

    private Health healthOf(String node, long now) {
        Heard last = heard.get(node);
        if (last != null && isRecent(last, now)) {
            return last.report().healthy() ? Health.UP : Health.RECOVERING;
        }
        long silence = now - (last == null ? listeningSince : Math.max(listeningSince, last.millis()));
        if (silence <= lateAfterMillis()) {
            return Health.UNHEARD;
        }
        if (silence >= settings.rebuildAfterMillis()) {
            return Health.GONE;
        }
        return silence > BEATS_MISSED_WHEN_DOWN * beatMillis() ? Health.DOWN : Health.LATE;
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
        long incarnation = report.incarnation().orElse(known == null ? NodeEntry.NO_DISK : known.incarnation());
        boolean same = known != null && known.info().equals(report.info()) && known.incarnation() == incarnation;
        return same ? Optional.empty() : Optional.of(new Change.NodeJoined(report.info(), incarnation));
    }

    /** A move passes through two or four voters, which is not worth recording. */
    private Optional<Change> moved(Report.Lead lead) {
        ShardEntry known = catalog.group(lead.group());
        boolean differs = known != null && !(known.open() && known.replicas().equals(lead.voters()));
        return differs && lead.voters().size() == ShardEntry.REPLICAS
                ? Optional.of(new Change.ReplicasSeen(lead.group(), lead.voters()))
                : Optional.empty();
    }

    private record Heard(Report report, long millis) {}
}
