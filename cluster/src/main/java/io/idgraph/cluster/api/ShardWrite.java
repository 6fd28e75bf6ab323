package io.idgraph.cluster.api;

import io.idgraph.cluster.flow.ShardCredit;
import io.idgraph.cluster.flow.WriteProgress;
import io.idgraph.cluster.write.request.WriteCall;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Events for some tenants of one shard, already in the bytes of their {@link WriteCall}, and what has become of each
 * tenant's part. A collector's request has hundreds of parts, so there is no object for one.
 *
 * <p>Any one thread fills it. Then the loop ends its parts, and any thread may ask how they have ended.
 */
public final class ShardWrite {
    /** In place of a shard, for parts that are to be sent one by one. */
    public static final int NO_SHARD = -1;

    /** Above this a part's own command costs little beside it, and its tenant's queue keeps it from delaying others. */
    private static final int SHARED_BYTES_MAX = 64 << 10;

    private static final int COLUMN_BYTES_PER_PART = 48;

    private final int shard;
    private final TenantEntry[] tenants;
    private final int[] tenantIds;
    private final String[] spellings;
    private final int[] eventCounts;
    private final int[] starts;
    private final int[] lengths;
    private final BitSet queued = new BitSet();

    /** A part's failure, or the array that has its outcomes. */
    private final AtomicReferenceArray<Object> ends;

    private final int[] outcomesStarts;
    private final int[] outcomesLengths;
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private volatile WriteCall.@Nullable Writer call;
    private IntConsumer partListener = _ -> {};
    private WriteProgress progress = WriteProgress.UNHEARD;
    private int parts;
    private int partsEnded;
    private int savedUnreported;
    private ShardCredit.@Nullable Loan loan;

    /** Just so many parts must then be added, whose batches have so many bytes in all. */
    public ShardWrite(int shard, int partCount, int batchBytes) {
        this.shard = shard;
        tenants = new TenantEntry[partCount];
        tenantIds = new int[partCount];
        spellings = new String[partCount];
        eventCounts = new int[partCount];
        starts = new int[partCount];
        lengths = new int[partCount];
        ends = new AtomicReferenceArray<>(partCount);
        outcomesStarts = new int[partCount];
        outcomesLengths = new int[partCount];
        call = new WriteCall.Writer(shard, partCount, batchBytes);
    }

    /** Where to send the tenant's events. The directory may be behind while its home moves. */
    public static int shardOf(TenantEntry tenant) {
        return tenant.home() == tenant.wantedHome() ? tenant.home() : NO_SHARD;
    }

    public void add(TenantEntry tenant, String spelling, EventBatch batch) {
        add(tenant, spelling, batch, tenant.isMeantToBeWhole() && batch.hasLinks());
    }

    public void addQueued(TenantEntry tenant, String spelling, EventBatch batch) {
        add(tenant, spelling, batch, false);
    }

    private void add(TenantEntry tenant, String spelling, EventBatch batch, boolean mayShare) {
        int start = add(tenant, tenant.id(), spelling, mayShare, batch.count(), batch.byteSize());
        batch.copyTo(call().array(), start);
    }

    /**
     * Adds a part without reading its tenant's entry, and returns where its batch belongs in the call's array.
     *
     * @param mayShare whether the tenant is meant to be whole, and the part has links. A queue puts retractions first
     */
    public int add(TenantEntry tenant, int tenantId, String spelling, boolean mayShare, int events, int batchBytes) {
        int part = parts++;
        boolean isQueued = !mayShare || batchBytes > SHARED_BYTES_MAX;
        if (isQueued) {
            queued.set(part);
        }
        tenants[part] = tenant;
        tenantIds[part] = tenantId;
        spellings[part] = spelling;
        eventCounts[part] = events;
        lengths[part] = batchBytes;
        starts[part] = call().addPart(tenantId, spelling, isQueued, batchBytes);
        return starts[part];
    }

    public int shard() {
        return shard;
    }

    public int parts() {
        return parts;
    }

    public boolean hasSharedParts() {
        return queued.cardinality() < parts;
    }

    public boolean hasQueuedParts() {
        return !queued.isEmpty();
    }

    public boolean isQueued(int part) {
        return queued.get(part);
    }

    public TenantEntry tenant(int part) {
        return tenants[part];
    }

    public String spelling(int part) {
        return spellings[part];
    }

    public boolean isUrgent(int part) {
        return ShardCredit.isUrgent(hasLinks(part), lengths[part]);
    }

    public int eventCount(int part) {
        return eventCounts[part];
    }

    public boolean hasLinks(int part) {
        return EventBatch.of(call().array(), starts[part], lengths[part]).hasLinks();
    }

    /** A copy, so that one late part does not keep the others in memory. */
    public EventBatch events(int part) {
        return EventBatch.of(Arrays.copyOfRange(call().array(), starts[part], starts[part] + lengths[part]));
    }

    public WriteCall.Writer call() {
        return Objects.requireNonNull(call);
    }

    /** For when every part has ended, or has gone its own way. */
    public void dropCall() {
        call = null;
    }

    /** About how much memory it holds, with the copies of its parts that are under way. */
    public long bytes() {
        boolean holdsAll = call != null;
        long bytes = (long) COLUMN_BYTES_PER_PART * parts;
        for (int part = 0; part < parts; part++) {
            bytes += holdsAll || !hasEnded(part) ? lengths[part] : 0;
        }
        return bytes;
    }

    /** The listener hears of each part just after it has ended. */
    public void onPartEnd(IntConsumer listener) {
        partListener = listener;
    }

    /** Takes credit for all its parts. Each gives it back as it ends. */
    public void borrow(ShardCredit.Loan credit) {
        loan = credit;
        for (int part = 0; part < parts; part++) {
            credit.add(tenantIds[part], lengths[part]);
        }
    }

    public void reportTo(WriteProgress listener) {
        progress = listener;
    }

    /** Ends a part with what {@link Outcomes#writeTo} wrote. {@link #answered} must follow. */
    public void saved(int part, ByteReader outcomes) {
        if (outcomes.count() != eventCounts[part]) {
            throw new MalformedException("a part's outcomes do not match its events");
        }
        outcomesLengths[part] = outcomes.count();
        outcomesStarts[part] = outcomes.skip(outcomesLengths[part]);
        savedUnreported += eventCounts[part];
        end(part, outcomes.array());
    }

    /** {@link #answered} must follow. */
    public void failed(int part, ServiceException error) {
        progress.ended(eventCounts[part], error.failure(), 0);
        end(part, error);
    }

    /** Says that all the parts of one answer have been ended. */
    public void answered() {
        if (savedUnreported > 0) {
            progress.ended(savedUnreported, null, loan == null ? 0 : loan.withheldMillis());
            savedUnreported = 0;
        }
        if (partsEnded == parts) {
            done.complete(null);
        }
    }

    /** For a part that goes its own way. */
    public void endWith(int part, CompletableFuture<Outcomes> result) {
        Futures.whenDone(result, (outcomes, error) -> {
            if (error == null) {
                saved(part, new ByteWriter().add(outcomes::writeTo).reader());
            } else {
                failed(part, error);
            }
            answered();
        });
    }

    /** Completes once every part has ended, in whatever way. */
    public CompletableFuture<Void> done() {
        return done;
    }

    public boolean hasEnded(int part) {
        return ends.getAcquire(part) != null;
    }

    public @Nullable ServiceException failure(int part) {
        return ends.getAcquire(part) instanceof ServiceException error ? error : null;
    }

    /** Adds the part's outcomes if it has been saved, and says whether it has. */
    public boolean addOutcomesTo(Outcomes.Joiner all, int part) {
        if (ends.getAcquire(part) instanceof byte[] array) {
            all.add(eventCounts[part], array, outcomesStarts[part], outcomesLengths[part]);
            return true;
        }
        return false;
    }

    /** Passes on how the part has ended. */
    public void complete(int part, CompletableFuture<Outcomes> result) {
        var outcomes = new Outcomes.Joiner(outcomesLengths[part]);
        if (addOutcomesTo(outcomes, part)) {
            result.complete(outcomes.build());
        } else {
            result.completeExceptionally(Objects.requireNonNull(failure(part)));
        }
    }

    private void end(int part, Object how) {
        if (loan != null) {
            loan.end(tenantIds[part], lengths[part], how instanceof byte[]);
        }
        ends.setRelease(part, how);
        partsEnded++;
        partListener.accept(part);
    }
}
