package io.idgraph.cluster.read;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.home.Sequencer;
import io.idgraph.cluster.home.Sequencers;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.cluster.state.Purges;
import io.idgraph.cluster.state.View;
import io.idgraph.cluster.stats.TenantCounts;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.graph.query.WholeResolution;
import io.idgraph.graph.state.Home;
import io.idgraph.platform.Loop;
import io.idgraph.replication.LeaderClaim;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Serves the start of every read: picks the position it is for, and answers it outright for a whole tenant. */
public final class HomeReads {
    /** How long the other tenants of a call for views wait for one that has epochs to begin. */
    private static final long VIEWS_PATIENCE_MILLIS = 3;

    private final LeaderContext context;
    private final Shards shards;
    private final Sequencers sequencers;
    private final ExportPins exports;

    public HomeReads(LeaderContext context, Shards shards, Sequencers sequencers, ExportPins exports) {
        this.context = context;
        this.shards = shards;
        this.sequencers = sequencers;
        this.exports = exports;
    }

    public void serve(Calls calls) {
        calls.serve(Method.DESCRIBE_TENANT, (_, in) -> describe(in));
        calls.serve(Method.READ, (_, in) -> read(in));
        calls.serve(Method.VIEW, (_, in) -> view(in));
        calls.serve(Method.CLAIM_VIEWS, (_, in) -> claimViews(in));
        calls.serve(Method.READ_EXCLUSIVELY, (_, in) -> readExclusively(Address.read(in), Query.read(in)));
        calls.serve(Method.OPEN_EXPORT, (_, in) -> openExport(Address.read(in)));
        new TenantCounts(context, shards).serve(calls);
    }

    private CompletableFuture<ByteWriter> describe(ByteReader in) {
        var address = Address.read(in);
        return whenReadable(address, in.zigzag(), (_, home) -> {
            Home rules = home.rules();
            Purges purges = home.purges()
                    .countingIn(context.directory().backups().setting().cluster());
            var info = new TenantInfo(
                    rules.policy(),
                    rules.position(),
                    rules.counts(),
                    address.shard(),
                    home.view().placement().shards(),
                    rules.typesKeptApart(),
                    rules.horizons(),
                    purges.offNodes(rules.erasures()),
                    purges.offArchive(rules.erasures()));
            return CompletableFuture.completedFuture(info.writeTo(new ByteWriter()));
        });
    }

    /**
     * The reply says whether the tenant is whole. If so the result of the query follows. If not a publication does,
     * and for a reader that sent keys, a view that is good only for those.
     */
    private CompletableFuture<ByteWriter> read(ByteReader in) {
        var address = Address.read(in);
        long atLeast = in.zigzag();
        long placedEpochKnown = in.zigzag();
        long[] keys = in.optional(HomeReads::readKeys);
        return whenReadable(address, atLeast, (tenant, home) -> {
            var reply = new ByteWriter().bool(home.isWhole());
            if (home.isWhole()) {
                return answerInPlace(tenant, home, Query.read(in), reply);
            }
            View view = oldestViewFor(home, atLeast);
            home.publish(view).writeTo(reply, placedEpochKnown);
            if (keys != null) {
                home.publish(home.recent().relaxedFor(keys, view)).writeTo(reply, view.placedEpoch());
            }
            return CompletableFuture.completedFuture(reply);
        });
    }

    private CompletableFuture<ByteWriter> view(ByteReader in) {
        var address = Address.read(in);
        long position = in.zigzag();
        var question = new ViewQuestion(in.zigzag(), in.optional(HomeReads::readKeys), new BitSet());
        if (position != IdentityService.LATEST) {
            return CompletableFuture.completedFuture(viewReaching(address, position, question));
        }
        Shard shard = shards.leader(address.shard());
        return shard.group()
                .readBarrier()
                .thenCompose(_ -> newestView(shard, shard.knownTenant(address.tenant()), question));
    }

    /** The newest views of many tenants, each after its shard's {@link LeaderClaim}, which the caller must confirm. */
    private CompletableFuture<ByteWriter> claimViews(ByteReader in) {
        List<CompletableFuture<ByteWriter>> views = in.list(
                item -> claimView(Address.read(item), new ViewQuestion(item.zigzag(), readKeys(item), new BitSet())));
        CompletableFuture<Void> due = CompletableFuture.allOf(views.toArray(CompletableFuture[]::new));
        if (!due.isDone()) {
            Loop.Timer patience = context.loop().schedule(VIEWS_PATIENCE_MILLIS, () -> due.complete(null));
            Futures.whenDone(due, (_, _) -> patience.cancel());
        }
        return due.handle((_, _) -> {
            var reply = new ByteWriter();
            for (CompletableFuture<ByteWriter> view : views) {
                reply.optional(
                        view.state() == Future.State.SUCCESS ? view.resultNow() : null,
                        (bytes, out) -> out.raw(bytes.array(), 0, bytes.size()));
            }
            return reply;
        });
    }

    private CompletableFuture<ByteWriter> claimView(Address address, ViewQuestion question) {
        return Futures.attempt(() -> {
            Shard shard = shards.leader(address.shard());
            return shard.group()
                    .claim()
                    .thenCompose(claim -> newestView(shard, shard.knownTenant(address.tenant()), question)
                            .thenApply(
                                    view -> new ByteWriter().add(claim::writeTo).raw(view.array(), 0, view.size())));
        });
    }

    /** A committed epoch may yet prove void, so even an early view waits until each has begun. */
    private CompletableFuture<ByteWriter> newestView(Shard shard, TenantReplica tenant, ViewQuestion question) {
        return tenant.untilBegun().thenCompose(_ -> {
            HomeReplica running = tenant.ownership().require();
            View early = question.keys == null
                    ? null
                    : question.earlyView(running, sequencers.of(shard, tenant).deliveredEpoch(), Long.MAX_VALUE);
            return early != null
                    ? CompletableFuture.completedFuture(question.reply(running, null, early))
                    : tenant.untilCaughtUp().thenApply(_ -> {
                        HomeReplica home = tenant.ownership().require();
                        return question.reply(home, home.isWhole() ? null : home.view(), null);
                    });
        });
    }

    /** Never waits, since the position is the highest of many reads, and one may be beyond the log's end. */
    private ByteWriter viewReaching(Address address, long position, ViewQuestion question) {
        Shard shard = shards.replica(address.shard());
        TenantReplica tenant = shard.requireTenant(address.tenant());
        HomeReplica home = shard.group().isLeader()
                ? tenant.ownership().require()
                : tenant.ownership().active();
        if (home == null || !shard.isFresh(tenant)) {
            throw ServiceException.tryOtherNode();
        }
        if (home.isWhole()) {
            return question.reply(home, null, null);
        }
        View forAll = tenant.isBetweenChanges() ? oldestViewFor(home, position) : olderViewFor(home, position);
        View early = question.earlyView(home, 0, position);
        View given = early != null ? early : forAll;
        if (!shard.group().isLeader() && (given == null || given.position() < position)) {
            throw ServiceException.tryOtherNode();
        }
        return question.reply(home, forAll, early);
    }

    /** What the reads of one node have asked together. */
    @SuppressWarnings("ArrayRecordComponent")
    private record ViewQuestion(long placedEpochKnown, long @Nullable [] keys, BitSet affected) {
        @Nullable
        View earlyView(HomeReplica home, long deliveredEpoch, long position) {
            return keys == null ? null : home.recent().earlyView(deliveredEpoch, position, keys, affected);
        }

        /** The early view is followed by the keys for which it is not good. A whole tenant has neither view. */
        ByteWriter reply(HomeReplica home, @Nullable View forAll, @Nullable View early) {
            BiConsumer<View, ByteWriter> publish =
                    (view, out) -> home.publish(view).writeTo(out, placedEpochKnown);
            return new ByteWriter()
                    .optional(forAll, publish)
                    .optional(early, publish)
                    .blob(affected.toByteArray());
        }
    }

    private static long[] readKeys(ByteReader in) {
        return LongStream.generate(in::i64).limit(in.count()).toArray();
    }

    /** The older the view, the likelier that the slices have it, even while one of them has no leader. */
    private View oldestViewFor(HomeReplica home, long atLeast) {
        View older = atLeast == IdentityService.LATEST ? null : olderViewFor(home, atLeast);
        return older != null ? older : home.view();
    }

    private @Nullable View olderViewFor(HomeReplica home, long atLeast) {
        return home.recent().olderView(atLeast, context.loop().millis() - TenantReplica.STALE_MILLIS_MAX);
    }

    private <R> CompletableFuture<ByteWriter> answerInPlace(
            TenantReplica tenant, HomeReplica home, Query<R> query, ByteWriter reply) {
        List<Identifier> lookups = query.plainLookups();
        if (lookups != null) {
            WholeResolution.resolve(home.rules(), tenant.slice().records(), new ProfileIds(tenant.keys()), lookups)
                    .writeTo(reply);
            return CompletableFuture.completedFuture(reply);
        }
        var inquiries = new ReadPlanner(
                tenant.keys(), home.view().placement(), home.rules().position());
        // In place every answer is at hand, so nothing is waited for.
        Supplier<ByteWriter> answer = () -> query.writeResult(
                InquiryRunner.run(query.open(inquiries), SliceQuestions.inPlace(tenant, home))
                        .join(),
                reply);
        return CompletableFuture.completedFuture(
                context.questions().metered(tenant.ref().id(), query.canBeLong(), answer));
    }

    private <R> CompletableFuture<ByteWriter> readExclusively(Address address, Query<R> query) {
        return whenReadable(address, IdentityService.LATEST, (tenant, _) -> {
            Sequencer sequencer = sequencers.of(shards.leader(address.shard()), tenant);
            return sequencer
                    .readExclusively(home -> sequencer.inquire(home, query::open))
                    .thenApply(result -> query.writeResult(result, new ByteWriter()));
        });
    }

    private CompletableFuture<ByteWriter> openExport(Address address) {
        return whenReadable(
                address,
                IdentityService.LATEST,
                (tenant, _) -> sequencers
                        .of(shards.leader(address.shard()), tenant)
                        .readExclusively(home -> {
                            var reply = new ByteWriter()
                                    .varint(home.rules().position())
                                    .i64(home.chain().changesDigest());
                            return exports.pinAll(address.shard(), tenant, home, context.deadline())
                                    .thenApply(pins -> reply.list(pins, ExportPins.Pin::writeTo));
                        }));
    }

    private CompletableFuture<ByteWriter> whenReadable(
            Address address, long atLeast, BiFunction<TenantReplica, HomeReplica, CompletableFuture<ByteWriter>> read) {
        Shard shard = shards.replica(address.shard());
        if (atLeast == IdentityService.LATEST) {
            return shard.latest(address.tenant())
                    .thenCompose(tenant -> read.apply(tenant, tenant.ownership().require()));
        }
        TenantReplica tenant = shard.requireTenant(address.tenant());
        if (!shard.isFresh(tenant)) {
            throw ServiceException.tryOtherNode();
        }
        if (!tenant.ownership().hasReached(atLeast) && shard.group().isLeader()) {
            return shard.latest(address.tenant()).thenCompose(_ -> {
                HomeReplica home = tenant.ownership().require();
                home.requireReached(atLeast);
                return read.apply(tenant, home);
            });
        }
        return shard.group().hurryFor(tenant.homeAtLeast(atLeast)).thenCompose(home -> read.apply(tenant, home));
    }
}
