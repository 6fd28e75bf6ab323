package io.idgraph.node;

import static io.idgraph.cluster.api.IdentityService.LATEST;
import static io.idgraph.node.TestCluster.identifiers;
import static io.idgraph.node.TestCluster.link;
import static io.idgraph.node.TestCluster.operator;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.cluster.api.ChangeSurvey;
import io.idgraph.cluster.api.Comparison;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.api.Refusal;
import io.idgraph.cluster.api.RemainsPage;
import io.idgraph.cluster.api.SnapshotId;
import io.idgraph.cluster.deletion.HomeEnds;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.cluster.history.LogEntry;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.Outbox;
import io.idgraph.cluster.state.OwnershipClaim;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.cluster.transfer.Chunk;
import io.idgraph.cluster.transfer.Chunk.Ends;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.state.ErasureTombstone;
import io.idgraph.graph.state.Horizons;
import io.idgraph.graph.state.Tombstones;
import io.idgraph.graph.table.Fingerprint;
import io.idgraph.platform.GroupCommit;
import io.idgraph.replication.ReplicationSettings;
import io.idgraph.rpc.Method;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.Mutator;
import io.idgraph.wire.ByteWriter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends damaged copies of real calls to a live cluster. A copy may well be a sound request that changes a tenant, so
 * the test asks only that no node stops, hangs or fills its memory, then or on replay.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CallFuzzTest {
    private static final int MUTANTS_PER_METHOD = 100;
    private static final long ALLOCATED_BYTES_MAX = 64 << 20;
    private static final Set<Method> ANSWERS_FOR_CLIENTS = Set.of(
            Method.WRITE_EVENTS,
            Method.DESCRIBE_TENANT,
            Method.READ,
            Method.VIEW,
            Method.PUBLISH,
            Method.READ_HISTORY,
            Method.ASK_HOME,
            Method.OPEN_EXPORT,
            Method.PULL_EXPORT,
            Method.REFUSALS);

    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    /** Every question of an epoch is sent, so that there are samples of them. */
    private final TestCluster cluster = new TestCluster(new NodeSettings(
            ReplicationSettings.defaults(),
            ControlSettings.defaults(),
            ShardSettings.defaults().withLocalQuestionBytes(0),
            GroupCommit.Settings.DEFAULT));

    private final Map<Method, List<byte[]>> samples = new EnumMap<>(Method.class);
    private long clock;

    static LongStream seeds() {
        return LongStream.range(0, Mutator.EFFORT);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noRequestStopsANode(long seed) {
        collectSamples();
        assertThat(samples).containsOnlyKeys(Method.values());
        var peer = new FaultyPeer(cluster.world);
        var random = new SplittableRandom(seed);
        var mutator = new Mutator(random);

        for (int i = 0; i < MUTANTS_PER_METHOD; i++) {
            samples.forEach((method, bodies) -> {
                byte[] mutant = mutator.mutate(bodies.get(random.nextInt(bodies.size())));
                withinMemory(
                        method + " " + HexFormat.of().formatHex(mutant),
                        () -> peer.send(method, new ByteWriter().raw(mutant)));
            });
        }

        assertStillServesAfterARestart();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noAnswerToAGatewayStopsIt(long seed) {
        List<TenantEntry> tenants = List.of(cluster.put("whole", 1), cluster.put("spread", 4));
        var mutator = new Mutator(new SplittableRandom(seed));
        Set<Long> calls = new HashSet<>();
        int[] damaged = {0};
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            if (call.isRequest() && ANSWERS_FOR_CLIENTS.contains(call.method())) {
                calls.add(call.id());
            } else if (call.isCall() && calls.remove(call.id()) && call.isReplyWithBody()) {
                mutator.changeOneByte(sent.bytes(), SentCall.HEADER_BYTES);
                damaged[0]++;
            }
            return true;
        });

        for (int round = 0; round < 3; round++) {
            tenants.forEach(this::useEveryCall);
        }

        cluster.world.network().setFilter(_ -> true);
        assertThat(damaged[0]).isGreaterThan(100);
        assertStillServesAfterARestart();
    }

    private void collectSamples() {
        cluster.world.network().setFilter(sent -> {
            var call = new SentCall(sent);
            if (call.isRequest()) {
                add(call.method(), call.body());
            }
            return true;
        });
        TenantEntry whole = cluster.put("whole", 1);
        TenantEntry spread = cluster.put("spread", 4);
        useEveryCall(whole);
        useEveryCall(spread);
        cluster.world.network().setFilter(_ -> true);
        addRareCalls(spread);
        addCallsOfBackups(spread);
    }

    private void addCallsOfBackups(TenantEntry tenant) {
        var home = new Address(tenant.home(), tenant.id());
        add(Method.OPEN_SNAPSHOT, home.request());
        add(Method.PIN_SNAPSHOT, home.request().varint(0).varint(0));
        add(
                Method.UPLOAD_SNAPSHOT,
                new ByteWriter().i64(1).string("/archive").add(new SnapshotId(1, 1, 0, 5, 0)::writeTo));
        add(Method.CONFIRM_SNAPSHOT, new ByteWriter().add(new SnapshotId(1, 1, 0, 5, 0)::writeTo));
        for (Method load : List.of(Method.LOAD_RECORDS, Method.LOAD_HOME)) {
            ByteWriter standIn = new TenantRef(905, 7).writeTo(new ByteWriter().varint(tenant.home()));
            add(load, standIn.string("/archive").string("object").varint(100));
        }
        add(Method.ASK_RESTORE, new ByteWriter().string("n0-0000000000000001").varint(0));
        add(Method.KEEP_STAND_INS, new ByteWriter().varint(1).i64(1));
    }

    private void addRareCalls(TenantEntry tenant) {
        var home = new Address(tenant.home(), tenant.id());
        var resolve = Query.resolve(identifiers("cookie:1"), true);
        add(
                Method.BACKUP,
                new ByteWriter().u8(2).string("job").optionalString("/lone").optionalString("spread"));
        add(Method.CHECK_ARCHIVE, new ByteWriter().string("/archive").i64(1));
        add(Method.SURVEY_LOGS, new ByteWriter().varint(tenant.home()).i64(1));
        for (Method method : List.of(Method.COMPARE_REPLICAS, Method.ASK_DIGEST, Method.REBUILD_REPLICA)) {
            add(method, new ByteWriter().varint(tenant.home()).i64(1));
        }
        var different = new Comparison(tenant.home(), Comparison.State.DIFFERENT, List.of("n0"));
        add(Method.NOTE_DIFFERENCE, different.writeTo(new ByteWriter().i64(1)));
        add(Method.ASK_COLD_COPIED, new ByteWriter().varint(tenant.home()));
        add(Method.LIST_COLD_FILES, new ByteWriter().varint(tenant.home()).constant(HistoryRequest.Feed.CHANGES));
        add(
                Method.READ_COLD_FILE,
                new ByteWriter()
                        .varint(tenant.home())
                        .constant(HistoryRequest.Feed.CHANGES)
                        .varint(1)
                        .varint(0)
                        .varint(100));
        add(
                Method.LEASE_QUOTA,
                new ByteWriter()
                        .varint(tenant.home())
                        .varint(1)
                        .varint(tenant.id())
                        .u8(0)
                        .varint(100)
                        .varint(0)
                        .varint(1)
                        .varint(5)
                        .varint(9)
                        .bool(false));
        add(
                Method.REPORT_LOOKUPS,
                new ByteWriter()
                        .varint(tenant.home())
                        .i64(1)
                        .varint(tenant.id())
                        .varint(7));
        add(
                Method.REPORT_LOOKUP_RANGES,
                new ByteWriter()
                        .varint(tenant.home())
                        .varint(1)
                        .varint(tenant.id())
                        .i64(1)
                        .i64(2)
                        .varint(7));
        add(
                Method.SURVEY_USAGE,
                new ByteWriter().varint(tenant.home()).varint(1).varint(tenant.id()));
        add(Method.RANK_TENANTS, new ByteWriter().varint(tenant.home()));
        add(Method.NAME_LEADER, new ByteWriter().varint(tenant.home()));
        add(Method.READ_EXCLUSIVELY, home.request().add(resolve::writeTo));
        add(
                Method.READ_FORMER_HISTORY,
                new HistoryRequest(HistoryRequest.Feed.LOG, 0, 10)
                        .writeTo(home.request())
                        .varint(5));
        add(Method.ASK_HOME, home.request().varint(1).bool(true).bool(true).blob(new byte[] {3, 0, 1, 2}));
        add(
                Method.ASK_SLICE,
                home.request()
                        .varint(0)
                        .varint(99)
                        .varint(0)
                        .bool(true)
                        .bool(true)
                        .blob(new byte[] {0, 1, 0, 1, 'A'}));
        add(
                Method.CLAIM_VIEWS,
                home.writeTo(new ByteWriter().varint(1)).zigzag(-1).varint(1).i64(7));
        add(Method.PUBLISH, home.writeTo(new ByteWriter().varint(1)).zigzag(-1));
        // A tenant of their own, since one that is set aside would turn the other calls away unread.
        var spare = new TenantRef(900, 7);
        var policy = new HistoryRecord(
                900, 1, 1, LogEntry.encode(Policy.DEFAULT, false).reader());
        add(Method.REPORT_FOR_CENSUS, new ByteWriter().varint(tenant.home()));
        add(Method.LIST_POSITIONS_KEPT, new ByteWriter().varint(tenant.home()));
        add(Method.OPEN_SHARD, new ByteWriter().varint(tenant.home()).varint(1).varint(0));
        add(
                Method.OBEY_CENSUS,
                OwnershipClaim.without(9, 1, 0)
                        .writeTo(new TenantRef(905, 7)
                                .writeTo(new ByteWriter().varint(tenant.home()))
                                .bool(true)
                                .varint(0)
                                .varint(0)));
        add(Method.CONTROL_CHANGE, ControlRequest.DECOMMISSION.request(0).string("nobody"));
        add(Method.KEEP_EXPORT, new ByteWriter().varint(1).i64(1));
        add(
                Method.END_HOME,
                new HomeEnds.Order(spare.seed(), 1, true).writeTo(new Address(tenant.home(), spare.id()).request()));
        add(Method.STOP_HOME, new Address(tenant.home(), spare.id()).request().i64(spare.seed()));
        add(
                Method.REPLAY_RECORDS,
                new TenantRef(901, 7)
                        .writeTo(new ByteWriter().varint(tenant.home()))
                        .varint(1)
                        .varint(tenant.home())
                        .varint(1)
                        .add(policy::writeTo));
        add(
                Method.REPLAY_REPAIRS,
                new TenantRef(901, 7)
                        .writeTo(new ByteWriter().varint(tenant.home()))
                        .varint(1));
        add(Method.RECOVER, RecoveryRequest.EXACT.writeTo(new ByteWriter().string("nobody")));
        add(
                Method.PURGE_SHARD,
                new ByteWriter()
                        .varint(tenant.home())
                        .varint(1)
                        .varint(907)
                        .varint(3)
                        .varint(4));
        add(Method.AWAIT_REWRITES, new ByteWriter().varint(tenant.home()).varint(0));
        add(
                Method.WAVE_ENDED,
                new ByteWriter()
                        .varint(tenant.home())
                        .varint(1)
                        .varint(907)
                        .varint(3)
                        .varint(4));
        add(
                Method.PURGE_NODE,
                new ByteWriter()
                        .varint(1)
                        .varint(tenant.home())
                        .varint(0)
                        .varint(1)
                        .varint(907));
        add(Method.ASK_REWRITES, new ByteWriter().varint(tenant.home()));
        add(
                Method.ARCHIVE_PRUNED,
                new ByteWriter()
                        .varint(tenant.home())
                        .i64(1)
                        .varint(1)
                        .varint(907)
                        .varint(1)
                        .zigzag(1)
                        .zigzag(2));
        add(Method.HURRY_ARCHIVE, home.request().i64(1));
        add(Method.FREE_RECORDS, new Address(tenant.home(), 906).request().i64(7));
        add(Method.READ_REMAINS, new RemainsPage.Cursor(2, 0, 0, 0).writeTo(home.request()));
        add(Method.COPY_RECORDS, new TenantRef(903, 7).writeTo(home.request().varint(tenant.home())));

        add(
                Method.FINISH_STAND_IN,
                new TenantRef(901, 7)
                        .writeTo(new ByteWriter().varint(tenant.home()))
                        .varint(1));

        add(Method.COUNT_TYPES, home.request().strings(List.of("cookie", "cooky")));
        add(
                Method.SWEEP_STAND_IN,
                new TenantRef(901, 7)
                        .writeTo(new ByteWriter().varint(tenant.home()))
                        .add(Horizons.NONE.raised("cookie", 5)::writeTo));

        add(Method.TAKE_OVER_RESTORES, new ByteWriter().i64(5).strings(List.of("shop")));
        add(Method.LIST_FLOORS, home.request().varint(0).varint(0));
        add(Method.FIND_FLOORS, home.request().raw(new byte[12]));
        var floor = new ErasureTombstone(
                new Fingerprint(1, 2),
                3,
                List.of(new ErasureTombstone.Period(3, 4, ErasureTombstone.State.SUPPRESSED)));
        add(
                Method.BAR_STAND_IN,
                new TenantRef(901, 7)
                        .writeTo(new ByteWriter().varint(tenant.home()))
                        .varint(1)
                        .add(new Tombstones(Horizons.NONE, List.of(floor))::writeTo));

        add(
                Method.LIST_STAND_IN_MEMBERS,
                new TenantRef(901, 7)
                        .writeTo(new ByteWriter().varint(tenant.home()))
                        .add(Identifier.of("cookie:a")::writeTo));
        add(Method.SURVEY_SLICE, home.request());
        add(Method.COPY_SLICE, new TenantRef(904, 7).writeTo(home.request()).bool(true));
        add(Method.CLOSE_EXPORT, new ByteWriter().i64(1));
        add(
                Method.REPORT_SHORTAGE,
                new ByteWriter()
                        .zigzag(1L << 40)
                        .zigzag(1L << 40)
                        .zigzag(1L << 40)
                        .zigzag(1L << 40)
                        .varint(0)
                        .varint(0)
                        .bool(false)
                        .varint(1)
                        .varint(1)
                        .varint(tenant.home())
                        .varint(0)
                        .bool(true));
        add(
                Method.FIND_AUDIT_LINES,
                new ByteWriter().u8(0).i64(0).i64(Long.MAX_VALUE).varint(1).i64(7));
        add(Method.ASK_ACTIVITY, new ByteWriter().u8(0));
        add(Method.COUNT_TENANT, home.request().zigzag(1));
        add(Method.COUNT_SLICE, home.request().i64(7).varint(1).varint(1_000));
        add(Method.ASK_ROOM, home.request());
        add(Method.HOLD_ROOM, new ByteWriter().i64(7).varint(1_000));
        add(
                Method.NOTE_DEBT,
                new ByteWriter().varint(tenant.id()).u8(0).varint(100).varint(3_000));
        var audited = new AuditEntry(1_800_000_000_000L, 7, "shop", 1, "ok", "\"action\":\"erase\"");
        add(
                Method.APPEND_AUDIT,
                new ByteWriter()
                        .u8(0)
                        .varint(20_833)
                        .blob(audited.writeLine(new ByteWriter()).toBytes()));
        add(
                Method.READ_AUDIT,
                new ByteWriter()
                        .optionalString("shop")
                        .i64(0)
                        .i64(0)
                        .varint(Long.MAX_VALUE)
                        .varint(9));
        add(Method.PING, new ByteWriter().u8(0));
        add(
                Method.RELAY,
                new ByteWriter()
                        .string("n1")
                        .constant(Method.NAME_LEADER)
                        .zigzag(100)
                        .varint(1));
        var ref = new TenantRef(tenant.id(), tenant.seed());
        ByteWriter draft = ref.writeTo(new ByteWriter());
        new View(0, 0, 0, Placement.single(tenant.home()), new TreeMap<>()).writeTo(draft, View.NO_PLACEMENT_KNOWN);
        var batch = EventBatch.of(List.of(link(1, "login:1", "cookie:1")));
        add(Method.DRAFT_EPOCH, draft.list(List.of(batch), EventBatch::writeTo));
        var outbox = new Outbox(1, new TreeMap<>(Map.of(tenant.home(), new byte[] {1, 0})));
        add(Method.PASS_ON_WRITE_SETS, ref.writeTo(new ByteWriter()).varint(1).add(outbox::writeTo));
        var early = FaultyPeer.transfer(tenant.home(), ref, new Chunk(1, 1, 0, Ends.TRANSFER, new byte[] {1, 0}));
        add(Method.DELIVER_EARLY_WRITE_SET, new ByteWriter().varint(0).raw(early.toBytes()));
        add(Method.DELIVER_WRITE_SET_AT_TICK, new ByteWriter().varint(0).raw(early.toBytes()));
        List<byte[]> chunks = FaultyPeer.homeFrom(tenant.home());
        for (int stranger = 100; stranger < 110; stranger++) {
            add(
                    Method.ADOPT_HOME,
                    FaultyPeer.transfer(1, new TenantRef(stranger, 0), new Chunk(1, 1, 0, Ends.ARRAY, chunks.get(0))));
            add(
                    Method.ADOPT_HOME,
                    FaultyPeer.transfer(
                            1, new TenantRef(stranger, 0), new Chunk(1, 1, 1, Ends.TRANSFER, chunks.get(1))));
        }
    }

    /** No link is repeated, since the marks that it raises in another shard's records are taken on trust. */
    private void useEveryCall(TenantEntry tenant) {
        for (String node : List.of("n0", "n1", "n2")) {
            IdentityService service = cluster.service(node);
            String n = Long.toString(++clock);
            Identifier cookie = Identifier.of("cookie:" + n);
            var batch = EventBatch.of(List.of(
                    link(clock, "login:" + n, "email:ada" + n + "@example.com", "phone:+1415555" + n, "cookie:" + n),
                    link(clock, "login:Zoë" + n, "crm_id:00000000-0000-4000-8000-00000000000a", "cookie:" + n),
                    operator(Op.UNLINK, "u", clock, "login:" + n, "cookie:" + n),
                    operator(Op.BLOCK, "b", clock, "phone:+1415555" + n)));
            var change = new PolicyChange(500, Map.of("crm_id", 2), List.of("cookie"), false, "", null);
            await(() -> service.putTenant(tenant.name(), change));
            await(() -> service.write(tenant, "", batch));
            for (Query<?> query : List.of(
                    Query.resolve(List.of(cookie), true),
                    Query.profile("p", true),
                    Query.explain(cookie, Identifier.of("login:" + n)),
                    Query.links(cookie),
                    Query.held(cookie, null, 10),
                    Query.blocked(null, 10),
                    Query.hotspots())) {
                await(() -> service.read(tenant, query, LATEST));
                await(() -> service.read(tenant, query, 0));
            }
            await(() -> service.resolve(tenant, List.of(cookie), false, 0));
            await(() -> service.log(tenant, 0, 10));
            await(() -> service.changes(tenant, 0, 10));
            await(() -> service.awaitChange(tenant, 0, 10));
            await(() -> service.historyStarts(tenant));
            var survey = new ChangeSurvey(tenant.home(), List.of(new ChangeSurvey.Place(tenant.id(), 0)), 10, 1000);
            await(() -> service.survey(survey)
                    .thenCompose(reply -> service.awaitNews(survey, reply.mark(), 100, new CompletableFuture<>())));
            await(() -> service.export(tenant)
                    .thenCompose(export ->
                            export.next().thenCompose(_ -> export.next()).whenComplete((_, _) -> export.close())));
            service.noteRefusal(tenant, new Refusal(clock, "source", "e-1", "reason", "cookie:1"));
            await(() -> service.refusals(tenant));
            var administration = cluster.administration(node);
            await(() -> administration.createKey(tenant.name(), KeyHash.of(n), KeyScope.READ, ""));
            await(() -> administration.revokeKey(tenant.name(), KeyHash.of(n).id()));
            await(administration::cluster);
            await(administration::stalls);
            await(() -> administration.acceptLoss(List.of("gone")));
        }
    }

    private void assertStillServesAfterARestart() {
        cluster.world.runFor(30_000);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        cluster.world.runFor(30_000);
        assertThat(cluster.world
                        .await(cluster.administration("n1").cluster(), TestCluster.CALL_MILLIS)
                        .shards())
                .filteredOn(shard -> shard.id() <= 4)
                .hasSize(4)
                .allMatch(shard -> shard.leader() != null);
    }

    private void await(Supplier<CompletableFuture<?>> call) {
        withinMemory("a client's call", () -> cluster.world.await(call.get().handle((_, _) -> 0), 20_000));
    }

    private void withinMemory(String input, Runnable work) {
        long before = threads.getCurrentThreadAllocatedBytes();
        try {
            work.run();
        } catch (AssertionError stopped) {
            throw new AssertionError("after " + input, stopped);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).as(input).isLessThan(ALLOCATED_BYTES_MAX);
    }

    private void add(Method method, ByteWriter body) {
        samples.computeIfAbsent(method, _ -> new ArrayList<>()).add(body.toBytes());
    }
}
