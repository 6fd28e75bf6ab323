package io.idgraph.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.GroupCommit;
import io.idgraph.platform.Network;
import io.idgraph.replication.model.Envelope;
import io.idgraph.replication.model.Message;
import io.idgraph.replication.model.Run;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Simulated nodes a, b, c and so on. Every group is founded on the first three, or on all if there are fewer. */
final class TestCluster {
    static final List<String> ABC = List.of("a", "b", "c");

    final World world;

    /** The nodes that do not hear of accepted losses. */
    final Set<String> unawareOfLosses = new HashSet<>();

    /** By group, the generations that a control group would have on record. */
    private final Map<Integer, Long> granted = new HashMap<>();

    final List<String> nodes = new ArrayList<>();

    /** These found no group for now, as when a node has not heard from the control group. */
    final Set<String> unawareOfGroups = new HashSet<>();

    /** What each node's copy of the directory says of every group. */
    final Map<String, Hint> hints = new TreeMap<>();

    /** These have not yet asked their peers for a newer copy. */
    final Set<String> uninformed = new HashSet<>();

    /** Whether nodes that a backup lacks have had time to show themselves. */
    boolean mayGoOnInDoubt = true;

    /** Runs in the middle of a node's task, whenever that reads its directory. */
    Consumer<String> onHint = _ -> {};

    private final ReplicationSettings settings;
    private final Map<Integer, List<Member>> laterFounders = new TreeMap<>();
    private final List<History> histories = new ArrayList<>();
    private final Map<String, ReplicaHost> hosts = new TreeMap<>();
    private final Map<String, Ledger> ledgers = new TreeMap<>();
    private final Map<String, Run> runs = new TreeMap<>();
    private final Map<String, GroupCommit> beats = new TreeMap<>();
    private Restart restart;
    private long lastValue;

    TestCluster(long seed, int nodeCount, int groups, ReplicationSettings settings) {
        this.world = new World(seed);
        this.settings = settings;
        for (int i = 0; i < groups; i++) {
            histories.add(new History());
        }
        for (int i = 0; i < nodeCount; i++) {
            nodes.add(String.valueOf((char) ('a' + i)));
            Machine machine = world.addMachine(nodes.getLast());
            world.await(ReplicaHost.format(machine.start().disk()), 1000);
            machine.kill();
        }
        drop((_, _) -> false);
        nodes.forEach(this::start);
    }

    /** Three nodes with one group, led by a, that holds a few values. */
    static TestCluster ofThree(ReplicationSettings settings) {
        return ofThree(1, settings);
    }

    static TestCluster ofThree(long seed, ReplicationSettings settings) {
        TestCluster cluster = new TestCluster(seed, 3, 1, settings);
        cluster.write(5);
        cluster.lead("a");
        cluster.awaitAgreement();
        return cluster;
    }

    void start(String node) {
        start(node, settings);
    }

    void start(String node, ReplicationSettings its) {
        var platform = machine(node).start();
        ReplicaHost host = new ReplicaHost(platform, its, id -> {
            Ledger ledger = new Ledger(world, histories.get(id));
            ledgers.put(node + id, ledger);
            return ledger;
        });
        host.setHousekeeping((_, _) -> false);
        hosts.put(node, host);
        beats.put(node, platform.beat());
        host.consult(new Guide() {
            @Override
            public Hint hintFor(int group) {
                onHint.accept(node);
                Hint hint = hints.getOrDefault(node, Hint.NONE);
                return new Hint(
                        Math.max(
                                hint.generation(),
                                unawareOfLosses.contains(node) ? 0 : granted.getOrDefault(group, 0L)),
                        hint.version(),
                        hint.voters(),
                        hint.others());
            }

            @Override
            public CompletableFuture<Boolean> decideLoss(int group, long before, long generation, List<String> voters) {
                boolean isFirst = before >= granted.getOrDefault(group, 0L);
                if (isFirst) {
                    granted.put(group, generation);
                }
                return CompletableFuture.completedFuture(isFirst);
            }

            @Override
            public boolean hasSpareNode() {
                return nodes.size() > ABC.size();
            }

            @Override
            public boolean maySendFramesAhead() {
                return true;
            }

            @Override
            public boolean mayTellOfStarving() {
                return true;
            }

            @Override
            public boolean mayLogCopies() {
                return true;
            }

            @Override
            public boolean hasAskedAround() {
                return !uninformed.contains(node);
            }

            @Override
            public Restart restartOf(int group) {
                return restart;
            }

            @Override
            public boolean mayGoOnInDoubt(int group) {
                return mayGoOnInDoubt;
            }
        });
        host.start();
        List<Member> founders = nodes.stream()
                .limit(3)
                .map(name -> new Member(name, Member.FOUNDER))
                .toList();
        platform.loop().every(100, () -> {
            for (int id = 0; id < histories.size(); id++) {
                if (!unawareOfGroups.contains(node)) {
                    host.found(id, laterFounders.getOrDefault(id, founders));
                }
            }
        });
    }

    /** Starts these nodes afresh, and has group 0 go on among them from the log of the first, as a restore's plan does. */
    void restore(List<String> members) {
        nodes.forEach(node -> machine(node).kill());
        nodes.forEach(node -> world.network().isolate(List.of(node)));
        members.forEach(this::start);
        await(
                "the disks to be read",
                () -> members.stream().allMatch(node -> host(node).holdings() != null));
        int seconds = Counters.secondsSince2025(machine("a").wallMillis());
        var planned = new Restart(seconds, seconds, members);
        members.forEach(node -> world.await(host(node).prepareRestarts(new TreeMap<>(Map.of(0, planned))), 10_000));
        restart = planned;
        members.forEach(node -> hints.put(node, new Hint(planned.generation(), 0, members, List.of())));
        world.network().heal();
    }

    /** As on SIGTERM. */
    void stop(String node) {
        host(node).retire();
        world.runFor(250);
        machine(node).kill();
    }

    Machine machine(String node) {
        return world.machine(node);
    }

    Drive drive(String node) {
        return machine(node).drive();
    }

    ReplicaHost host(String node) {
        return hosts.get(node);
    }

    GroupCommit beat(String node) {
        return beats.get(node);
    }

    History history(int id) {
        return histories.get(id);
    }

    Ledger ledger(String node, int id) {
        return ledgers.get(node + id);
    }

    /** Null unless the node is running and its replica may answer. */
    Group group(String node, int id) {
        return machine(node).isRunning() && !machine(node).isPaused()
                ? host(node).group(id)
                : null;
    }

    List<String> leaders(int id) {
        return nodes.stream()
                .filter(node -> group(node, id) != null && group(node, id).isLeader())
                .toList();
    }

    String awaitLeader(int id) {
        await("a leader", () -> leaders(id).size() == 1);
        return leaders(id).getFirst();
    }

    void lead(String node) {
        for (int i = 0; i < 20 && !awaitLeader(0).equals(node); i++) {
            group(awaitLeader(0), 0).transferLeadership(node);
            world.runFor(250);
        }
        assertThat(awaitLeader(0)).isEqualTo(node);
    }

    CompletableFuture<Object> propose(String node, int id, int padding) {
        return group(node, id).propose(Ledger.entry(++lastValue, padding));
    }

    void write(int count) {
        write(0, count, 100);
    }

    /** Returns once that many values are acknowledged, one after another. */
    void write(int id, int count, int padding) {
        long deadline = world.millis() + 30_000 + 100L * count;
        for (int done = 0; done < count; ) {
            assertThat(world.millis()).as("time for the writes").isLessThan(deadline);
            CompletableFuture<Object> result = propose(awaitLeader(id), id, padding);
            await("an answer to a proposal", result::isDone);
            if (result.isCompletedExceptionally()) {
                world.runFor(10);
            } else {
                done++;
            }
        }
    }

    /** Waits until every voter of every group answers, with every value. */
    void awaitAgreement() {
        for (int id = 0; id < histories.size(); id++) {
            awaitAgreement(id);
        }
    }

    void awaitAgreement(int id) {
        await(
                "agreement in group " + id,
                () -> leaders(id).size() == 1
                        && group(leaders(id).getFirst(), id).voters().stream()
                                .allMatch(node -> group(node, id) != null
                                        && ledger(node, id).size()
                                                == history(id).size()));
    }

    /** Repeats the request, as the cluster does, until the group is settled on these nodes. */
    void move(int id, List<String> wanted) {
        for (int i = 0; i < 300; i++) {
            Group leader = group(awaitLeader(id), id);
            leader.moveTo(wanted);
            if (leader.isSettled() && leader.voters().containsAll(wanted)) {
                return;
            }
            world.runFor(200);
        }
        throw new AssertionError("group " + id + " never settled on " + wanted);
    }

    void awaitSameValues(String one, String other) {
        await("the same values", () -> ledger(one, 0).size() == ledger(other, 0).size());
    }

    /** Founds it on the disks that the first three nodes have now, and returns its ID. */
    int addGroup() {
        await(
                "the disks being read",
                () -> ABC.stream().allMatch(node -> host(node).self() != null));
        laterFounders.put(
                histories.size(), ABC.stream().map(node -> host(node).self()).toList());
        histories.add(new History());
        return histories.size() - 1;
    }

    List<String> running() {
        return nodes.stream().filter(node -> machine(node).isRunning()).toList();
    }

    void acceptLoss(List<String> gone) {
        List<Integer> all = IntStream.range(0, histories.size()).boxed().toList();
        running().stream()
                .filter(node -> !machine(node).isPaused())
                .forEach(node -> host(node).acceptLoss(all, gone));
    }

    /** Restarts the node on a copy of its disk that is a few writes old. */
    void restartOnOldCopy(String node) {
        Drive.Image old = drive(node).copy();
        write(0, 3, 10);
        machine(node).kill();
        drive(node).restore(old, false);
        start(node);
        world.runFor(3000);
    }

    /** Moves every node to a copy of its directory, and waits until group 0 is reopened. */
    void restoreAllFromCopies() {
        for (String node : nodes) {
            machine(node).kill();
            drive(node).restore(drive(node).copy(), false);
        }
        nodes.forEach(this::start);
        world.runFor(5000);
        acceptLoss(List.of());
        awaitLeader(0);
    }

    /** Its peers miss a run, and have to ask about the one that they knew. */
    void restartTwiceUnheard(String node) {
        for (int i = 0; i < 2; i++) {
            machine(node).kill();
            start(node);
            await("the disk being read", () -> host(node).self() != null);
        }
        world.runFor(1000);
    }

    void vouch() {
        await(
                "the disks being read",
                () -> running().stream().allMatch(node -> host(node).self() != null));
        running().forEach(node -> host(node).vouch());
    }

    List<Stall> stalls() {
        return running().stream()
                .filter(node -> !machine(node).isPaused())
                .flatMap(node -> host(node).stalls().stream())
                .toList();
    }

    /** Nothing on the disk or in the machine's memory shows this. */
    void rebootOnSnapshot(String node, Drive.Image snapshot) {
        machine(node).losePower();
        drive(node).restore(snapshot, true);
        start(node);
    }

    void assertServesNothing(String... these) {
        assertThat(world.runUntil(
                        () -> Stream.of(these).anyMatch(node -> leaders(0).contains(node)), 20_000))
                .as("leading")
                .isFalse();
    }

    /** As of its last message. */
    Run runOf(String node) {
        return runs.get(node);
    }

    /** Of the message being filtered. */
    String sender() {
        return world.currentMachine() == null ? "" : world.currentMachine().name();
    }

    /** For when b and c run, and only a is sure to hold every write. */
    void assertWaitsForAAndLosesNothing() {
        assertThat(world.runUntil(() -> !leaders(0).isEmpty() || group("b", 0) != null, 20_000))
                .as("serving without a")
                .isFalse();
        start("a");
        awaitAgreement();
        write(1);
    }

    /** Straight from the leader, or through the other follower. */
    static boolean isAppend(Message message) {
        return message instanceof Message.Append || message instanceof Message.Forwarded;
    }

    static boolean carriesEntries(Message message) {
        return isAppend(message) || message instanceof Message.Pulled;
    }

    /** Has a lead group 0 and replace c, which fails first, with d. Returns once the node knows of only two voters. */
    void replaceFailedVoterUntilTwoAreLeftOn(String node) {
        lead("a");
        machine("c").kill();
        world.runFor(1500);
        group("a", 0).moveTo(List.of("a", "b", "d"));
        await("two voters", () -> group(node, 0).voters().size() == 2);
    }

    /** Drops the messages that match, given their receiver. */
    void drop(BiPredicate<String, Message> unwanted) {
        filter(sent -> !unwanted.test(sent.to(), Envelope.decode(sent.bytes()).message()));
    }

    /** Drops the messages that do not match, and may change their bytes. */
    void filter(Predicate<io.idgraph.simulated.Message> passes) {
        world.network().setFilter(sent -> {
            runs.put(sent.from(), Envelope.decode(sent.bytes()).run());
            return passes.test(sent);
        });
    }

    /** Plays the part of a node that is down, for one message about group 0. */
    void sendAs(String from, String to, Message message) {
        machine(from)
                .start()
                .network()
                .send(to, Network.Lane.REPLICATION, new Envelope(0, runs.get(from), message).encode());
        machine(from).kill();
        world.runFor(100);
    }

    void await(String what, BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 30_000)).as(what).isTrue();
    }
}
