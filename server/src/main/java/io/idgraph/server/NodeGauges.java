package io.idgraph.server;

import io.idgraph.control.api.ClusterView;
import io.idgraph.node.Node;
import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.server.api.Metrics;
import io.idgraph.server.http.HttpListener;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** What a node reports of its own state. */
final class NodeGauges {
    private NodeGauges() {}

    static void register(Metrics metrics, Node node) {
        Replicas replicas = node.replicas();
        metrics.busiestTenants(node.metering());
        metrics.reportActivity(node.metering());
        metrics.gauge("idgraph.loops", "Protocol threads, each with its own replicas and log", () -> 1);
        metrics.gauge("idgraph.ready", "1 while /readyz answers 200", Math::min, () -> node.isReady() ? 1 : 0);
        metrics.gauge(
                "idgraph.disk.writable",
                "0 while the disk is full or failing",
                Math::min,
                () -> replicas.canWrite() ? 1 : 0);
        metrics.countsByKind(
                "idgraph.problems",
                "What status lists for this node",
                () -> node.problems().stream().map(Problem::kind).toList());
        metrics.gauge("idgraph.replicas", "Raft groups with a replica here", () -> count(replicas, _ -> true));
        metrics.gauge("idgraph.replicas.leading", "Raft groups led from here", () -> count(replicas, Group::isLeader));
        metrics.gauge(
                "idgraph.replicas.leaderless",
                "Replicas here that know no leader",
                () -> count(replicas, group -> group.leader() == null));
        metrics.gauge(
                "idgraph.replicas.behind",
                "Replicas here that are more than a few seconds behind their leader",
                () -> count(replicas, group -> !group.isCaughtUp()));
        metrics.gauge(
                "idgraph.nodes.down",
                "Nodes of the cluster that were down at this node's last heartbeat",
                Math::max,
                () -> nodesDown(node.administration().cachedCluster()).size());
        metrics.gauge(
                "idgraph.shards.degraded",
                "Shards of the cluster with a replica on such a node",
                Math::max,
                () -> degradedShards(node.administration().cachedCluster()));
        metrics.counter(
                "idgraph.write.parts.together",
                "Parts of collectors' requests sent in one call for their shard",
                node::partsSentTogether);
        metrics.counter(
                "idgraph.write.parts.alone",
                "Parts sent, or asked for again, in a call of their own",
                node::partsSentAlone);
        metrics.counter(
                "idgraph.lookups.windows.borrowed",
                "How often one loop has opened a replica for the lookups of another",
                node::windowsBorrowed);
        metrics.gauge(
                "idgraph.graph.bytes", "Memory held or reserved by tenants' graphs", Math::max, node::graphBudgetTaken);
        metrics.gauge("idgraph.graph.limit.bytes", "The most that they may hold", Math::max, node::graphBytesMax);
        metrics.counter(
                "idgraph.lookups.waited",
                "Lookups with at_least that needed another node or a wait",
                node::lookupsWaited);
        metrics.counter(
                "idgraph.lookups.questions", "Questions to homes that reads have shared", node::sharedQuestions);
        metrics.counter(
                "idgraph.sweeps.finished",
                "Sweeps for expiry or after erasures that this node has led to their end",
                node.sweeps()::sweepsFinished);
        metrics.counter(
                "idgraph.sweeps.identifiers",
                "Identifiers that those sweeps' entries have named",
                node.sweeps()::identifiersNamed);
        metrics.counter(
                "idgraph.sweeps.hurried.steps",
                "Their steps that came early, to keep up with new identifiers",
                node.sweeps()::hurriedSteps);

        metrics.counter("idgraph.repeats.hinted", "Repeated links that the cache of repeats knew", node::hintedRepeats);
        metrics.counter(
                "idgraph.repeats.unhinted",
                "Repeated links that found their profile in the index",
                node::unhintedRepeats);
        metrics.counter(
                "idgraph.parts.joined",
                "Parts of requests that ran with an earlier one of their tenant",
                node::joinedParts);
        var epochs = node.epochCounts();
        metrics.counter("idgraph.epochs", "Epochs of events that this node has drafted", epochs::epochs);
        metrics.counter("idgraph.epochs.gathered", "Those whose writes waited for a tick", epochs::gathered);
        metrics.counter("idgraph.epochs.early", "Those drafted before the last had been delivered", epochs::early);
        metrics.counter("idgraph.epochs.caught.up", "Those that the leader caught up for all", epochs::caughtUp);
        metrics.counter("idgraph.epochs.events", "Events in the epochs that it has proposed", epochs::events);
        metrics.counter("idgraph.epochs.repeats", "Those events that skip the rules", epochs::settledRepeats);
        metrics.counter("idgraph.epochs.repeats.known", "Repeats that no slice was asked about", epochs::knownRepeats);
        metrics.counter("idgraph.epochs.sent.early", "Epochs sent before the last was delivered", epochs::sentEarly);
    }

    static void register(Metrics metrics, HttpListener listener) {
        metrics.counter(
                "idgraph.internal.errors",
                "Unexpected exceptions since the start; the log has each",
                InternalErrors::count);
        metrics.gauge("idgraph.http.connections", "Open client connections", listener::connectionCount);
        metrics.gauge("idgraph.http.in.flight.bytes", "Memory held by requests and answers", listener::inFlightBytes);
    }

    private static Set<String> nodesDown(ClusterView cluster) {
        return cluster.nodes().stream()
                .filter(ClusterView.Node::isDown)
                .map(ClusterView.Node::id)
                .collect(Collectors.toSet());
    }

    private static long degradedShards(ClusterView cluster) {
        Set<String> down = nodesDown(cluster);
        return cluster.shards().stream()
                .filter(shard -> shard.replicas().stream().anyMatch(down::contains))
                .count();
    }

    private static long count(Replicas replicas, Predicate<Group> test) {
        return replicas.groups().stream().filter(test).count();
    }
}
