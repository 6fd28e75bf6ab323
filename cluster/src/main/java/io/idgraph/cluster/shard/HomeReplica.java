package io.idgraph.cluster.shard;

import io.idgraph.cluster.call.Failure;
import io.idgraph.cluster.call.ServiceException;
import io.idgraph.cluster.request.Receipts;
import io.idgraph.graph.rules.Home;
import io.idgraph.graph.spread.Placement;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What only a tenant's home knows: the rules' own state, where the slices are, and what they are still owed. */
public final class HomeReplica {
    private static final int OUTBOXES = 2;

    private final int shard;
    private final Home rules;
    private final Receipts receipts;
    private final List<FormerHome> formerHomes = new ArrayList<>();
    private final List<Outbox> outboxes = new ArrayList<>(List.of(Outbox.empty(0), Outbox.empty(0)));
    private View view;

    /** Waits for the next entry, so that the tenant's position is always that of an entry. */
    private @Nullable Leap pendingLeap;

    private boolean ledgerRestored;
    private int users = 1;

    // Not stored: a restored replica can do without them.
    private final Deque<OlderView> olderViews = new ArrayDeque<>();
    private long begunAfterEpoch = -1;

    /** A home that is made after a loss may be that of a lost tenant, so it too begins with the leap. */
    HomeReplica(int shard, Home rules, Receipts receipts, @Nullable Leap leap) {
        this.pendingLeap = leap;
        this.receipts = receipts;
        this.shard = shard;
        this.rules = rules;
        this.view = new View(0, leap == null ? 0 : leap.past(0), 0, Placement.single(shard), new TreeMap<>());
    }

    public Home rules() {
        return rules;
    }

    public Receipts receipts() {
        return receipts;
    }

    /** Empty for none. */
    public String phoneRegion() {
        return Objects.requireNonNullElse(rules.policy().phoneRegion(), "");
    }

    /** Right only between epochs. */
    public View view() {
        return view.at(rules.position());
    }

    /**
     * The oldest of the last views that has this position and was still the newest at the given time. If a write at that
     * position was acknowledged, every slice can serve it.
     */
    public @Nullable View olderView(long atLeast, long freshAtLeast) {
        return olderViews.stream()
                .filter(older -> older.view().position() >= atLeast && older.freshAt() >= freshAtLeast)
                .map(OlderView::view)
                .findFirst()
                .orElse(null);
    }

    /** Whether the only slice is on this shard, so that batches need no epochs. */
    public boolean isWhole() {
        List<Integer> shards = view.placement().shards();
        return shards.size() == 1 && shards.getFirst() == shard;
    }

    /** Those of the last two epochs, or more just after a loss, oldest first. Every slice has the epochs before them. */
    public List<Outbox> outboxes() {
        return List.copyOf(outboxes);
    }

    public List<FormerHome> formerHomes() {
        return formerHomes;
    }

    public int moves() {
        return formerHomes.size();
    }

    /** Whether the epoch that follows this one has proved valid, and has run or is running. */
    public boolean hasBegunEpochAfter(long epoch) {
        return begunAfterEpoch >= epoch;
    }

    void beginEpoch(EpochHeader header) {
        if (header.afterEpoch() != view.epoch() || header.afterPosition() != rules.position()) {
            throw new ServiceException(Failure.OVERTAKEN, "the epoch was planned against an older state");
        }
        begunAfterEpoch = view.epoch();
        if (header.losing() == EpochHeader.NO_SHARD && header.gaining() == EpochHeader.NO_SHARD) {
            takePendingLeap();
        }
    }

    /** This shard's own part is applied at once, and the others wait in the outbox. */
    void finishEpoch(
            EpochHeader header, Placement placement, Map<Integer, byte[]> mutations, SliceReplica own, long freshAt) {
        outboxes.subList(0, outboxes.size() - (OUTBOXES - 1)).clear();
        addEpoch(view.epoch() + 1, header, placement, mutations, own, freshAt);
    }

    /**
     * Adds an empty epoch for every slice. One that has gone back, or has epochs that were lost here, refuses it, and is
     * then never read or written again.
     */
    void resumeAfterLoss(Leap leap, SliceReplica own) {
        pendingLeap = leap;
        Map<Integer, byte[]> nothing = new TreeMap<>();
        view.placement().shards().forEach(slice -> nothing.put(slice, new byte[0]));
        addEpoch(leap.past(view.epoch()), EpochHeader.after(view()), view.placement(), nothing, own, Long.MIN_VALUE);
    }

    /** Where the tenant will be after its next entries. */
    public long positionAfter(int entries) {
        return (pendingLeap == null ? rules.position() : pendingLeap.past(rules.position())) + entries;
    }

    /** To be called before anything that takes a position. */
    void takePendingLeap() {
        if (pendingLeap != null) {
            pendingLeap.applyTo(rules);
            pendingLeap = null;
        }
    }

    private void addEpoch(
            long epoch,
            EpochHeader header,
            Placement placement,
            Map<Integer, byte[]> mutations,
            SliceReplica own,
            long freshAt) {
        boolean movesRange = header.losing() != EpochHeader.NO_SHARD;
        var written = new TreeMap<>(mutations);
        if (movesRange) {
            written.putIfAbsent(header.losing(), new byte[0]);
            written.putIfAbsent(header.gaining(), new byte[0]);
        }
        var sliceEpochs = new TreeMap<>(view.sliceEpochs());
        Outbox outbox = Outbox.empty(epoch);
        outboxes.add(outbox);
        written.forEach((target, bytes) -> {
            sliceEpochs.put(target, epoch);
            outbox.writeSets()
                    .put(
                            target,
                            WriteSet.encode(rules.position(), target == header.losing(), view.epochOf(target), bytes));
        });
        byte[] ownPart = outbox.writeSets().get(shard);
        if (ownPart != null) {
            own.take(epoch, WriteSet.read(new ByteReader(ownPart)));
        }
        olderViews.add(new OlderView(view.at(header.afterPosition()), freshAt));
        while (olderViews.size() > (movesRange ? 0 : OUTBOXES)) {
            olderViews.removeFirst();
        }
        view = new View(rules.position(), epoch, movesRange ? epoch : view.placedEpoch(), placement, sliceEpochs);
    }

    /** Ends with an empty epoch on the own slice, by which the successor can tell a replica that has everything. */
    void handOver(SliceReplica own) {
        finishEpoch(EpochHeader.after(view()), view.placement(), Map.of(shard, new byte[0]), own, Long.MIN_VALUE);
        outboxes().forEach(delivered -> delivered.writeSets().clear());
        formerHomes.add(new FormerHome(shard, rules.position()));
    }

    /** The first chunk is the ledger kept here, and the rest are the rules' state. */
    public Snapshot snapshot() {
        var ledger = new ByteWriter();
        view.writeTo(ledger, View.NO_PLACEMENT_KNOWN);
        ledger.list(formerHomes, FormerHome::writeTo).add(outboxes.getLast()::writeTo);
        receipts.writeTo(ledger);
        ledger.list(
                outboxes.subList(0, outboxes.size() - 1),
                (earlier, out) -> earlier.writeTo(out.varint(earlier.epoch())));
        ledger.optional(pendingLeap, Leap::writeTo);
        users++;
        return Snapshots.concat(
                List.of(Snapshots.of(ledger), Snapshots.of(rules.scan()), Snapshots.onClose(this::release)));
    }

    /** The home may be replaced while a snapshot is still reading it. The last to let go frees it. */
    void release() {
        if (--users == 0) {
            rules.close();
        }
    }

    void restore(byte[] chunk) {
        if (ledgerRestored) {
            rules.restore(chunk);
            return;
        }
        ledgerRestored = true;
        var in = new ByteReader(chunk);
        view = View.read(in, null);
        formerHomes.addAll(in.list(FormerHome::read));
        outboxes.set(OUTBOXES - 1, Outbox.read(view.epoch(), in));
        if (in.hasMore()) { // Version 1 ends here.
            receipts.restore(in);
            outboxes.removeFirst();
            outboxes.addAll(0, in.list(item -> Outbox.read(item.varint(), item)));
            pendingLeap = in.optional(Leap::read);
        }
    }

    private record OlderView(View view, long freshAt) {}
}
