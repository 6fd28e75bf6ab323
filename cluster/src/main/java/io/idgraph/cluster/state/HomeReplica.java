package io.idgraph.cluster.state;

import io.idgraph.cluster.history.ChainLink;
import io.idgraph.cluster.transfer.Snapshots;
import io.idgraph.cluster.write.request.Receipts;
import io.idgraph.graph.epoch.EpochDraft;
import io.idgraph.graph.epoch.EpochPlan;
import io.idgraph.graph.epoch.EpochRun;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Prefetch;
import io.idgraph.replication.StateMachine.Snapshot;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What only a tenant's home knows: the rules' own state, where the slices are, and what they are still owed. */
public final class HomeReplica {
    private final int shard;
    private final Home rules;
    private final Receipts receipts;
    private final List<FormerHome> formerHomes = new ArrayList<>();
    private final RecentEpochs recent = new RecentEpochs();
    private final LostPositions lost = new LostPositions();
    private final IdGap idGap = new IdGap();
    private final LogChain chain = new LogChain();
    private final CountedLookups countedLookups = new CountedLookups();
    private Purges purges = Purges.NONE;
    private View view;

    /** Asked for every batch, and four cache misses away in the view. */
    private boolean isOnlySlice = true;

    /** Waits for the next entry, so that the tenant's position is always that of an entry. */
    private @Nullable CounterJump pendingLeap;

    /** Not stored: a reopening runs every command that needs it before it saves the state, and then loads that. */
    private Shift shift = Shift.NONE;

    /** What a leap added to the position, while the only entries since are from before the loss. */
    private long unearnedPositions;

    private boolean ledgerRestored;
    private int users = 1;

    public HomeReplica(int shard, Home rules, Receipts receipts) {
        this.shard = shard;
        this.rules = rules;
        this.receipts = receipts;
        this.view = new View(0, 0, 0, Placement.single(shard), Collections.emptySortedMap());
    }

    /** A home that is made after a loss may be that of a lost tenant, so it too begins with a leap. */
    void beginWith(CounterJump leap) {
        pendingLeap = leap;
        view = new View(0, leap.pastEpoch(0), 0, view.placement(), view.sliceEpochs());
    }

    /** See {@link CopiedTenant} and {@link LoadedTenant}. */
    void beginAsCopy(View copied) {
        setView(copied);
        formerHomes.add(new FormerHome(shard, copied.position()));
        lost.add(-1, copied.position());
    }

    /** Whether it has taken no new entry since a loss. */
    public boolean hasPendingLeap() {
        return pendingLeap != null || unearnedPositions != 0;
    }

    /** The seconds of its latest leap, taken or not. */
    public long era() {
        return Math.max(
                Math.max(CounterJump.eraOf(rules.position()), view.epoch() / CounterJump.LEAST),
                pendingLeap == null ? 0 : pendingLeap.seconds());
    }

    /** The position by which it compares with a rival. Entries from before a loss count as they were given out. */
    public long rank() {
        return rules.position() - unearnedPositions;
    }

    /** Its position, or the one before the entries that a loss has left in doubt and given other positions. */
    public long certainPosition() {
        return unearnedPositions == 0 ? rules.position() : lost.lastKept();
    }

    public long bytes() {
        return rules.bytes() + recent.bytes();
    }

    /** Whether events have left work for the leader to begin. */
    public boolean hasChores() {
        return rules.needsRepair() || rules.refillOfLargest().isDue() || hasFirstGiant();
    }

    public boolean hasFirstGiant() {
        return !rules.giantLine().isSet() && rules.giants().size(Table.PROFILES) > 0;
    }

    public Home rules() {
        return rules;
    }

    /** See {@link Prefetch}. */
    public long prefetch() {
        return unearnedPositions + Prefetch.of(idGap) + Prefetch.of(shift);
    }

    public long prefetchParts() {
        return rules.prefetch() + chain.prefetch() + idGap.prefetch();
    }

    public Receipts receipts() {
        return receipts;
    }

    /** The code of the policy's {@code Spelling}. */
    public String spelling() {
        return rules.policy().spelling().code();
    }

    /** Right only between epochs. */
    public View view() {
        return view.at(rules.position());
    }

    /** Its position is right only while an epoch is running. */
    public View viewBeforeEpoch() {
        return view;
    }

    /** For the present view, or one from which only epochs of events have led here. */
    public Publication publish(View recentView) {
        return new Publication(recentView, rules.lookupCoverage().isComplete(), rules.mayRemove());
    }

    /** Whether the only slice is on this shard, so that batches need no epochs. Only epochs keep a lookup table. */
    public boolean isWhole() {
        return isOnlySlice && !rules.lookupCoverage().hasBegun();
    }

    public boolean hasRangeOn(int slice) {
        return view.placement().shards().contains(slice);
    }

    public IdGap idGap() {
        return idGap;
    }

    public void repairsDone(ByteReader progress) {
        rules.repairsDone(progress);
        chain.repairedBefore(Math.min(rules.repairs().earliestSplit(), rules.position() + 1), rules.edition());
    }

    public CountedLookups countedLookups() {
        return countedLookups;
    }

    public LogChain chain() {
        return chain;
    }

    public Purges purges() {
        return purges;
    }

    /** Does nothing unless they were derived from the present ones. */
    public void notePurges(Purges next) {
        purges = next.version() == purges.version() + 1 ? next : purges;
    }

    public RecentEpochs recent() {
        return recent;
    }

    public List<FormerHome> formerHomes() {
        return formerHomes;
    }

    public int moves() {
        return formerHomes.size();
    }

    void requireAt(EpochHeader header) {
        if (header.afterEpoch() != view.epoch() || header.afterPosition() != rules.position()) {
            throw outdated();
        }
    }

    /** Reads the rest of an epoch's entry, and gives its plan for the present state. */
    public EpochPlan beginEpoch(EpochHeader header, ByteReader entry, long freshAt) {
        requireAt(shift.header(header));
        view = view();
        EpochPlan plan = EpochPlan.read(entry);
        Overlap overlap = entry.hasMore() ? Overlap.read(entry) : null;
        long plannedAfter = header.afterEpoch() - (overlap == null ? 0 : overlap.missed());
        if (shift.hasReplaced(plannedAfter)) {
            throw outdated();
        }
        if (overlap != null) {
            long missed = (long) overlap.missed() + shift.addedEpochs();
            if (missed > recent.size() || plannedAfter < view.placedEpoch()) {
                throw outdated();
            }
            plan = new EpochDraft(plan, overlap.footprint()).finish(rules.keys(), recent.last((int) missed));
            recent.forgetThrough(overlap.neededAfter());
            recent.began(view(), positionAfter(plan.events()), overlap.footprint(), freshAt);
        } else {
            recent.forgetThrough(plannedAfter);
        }
        if (header.losing() == EpochHeader.NO_SHARD && !plan.fillsLookupTable()) {
            takePendingLeap();
        }
        return plan;
    }

    public void finishEpoch(EpochHeader header, EpochRun run, SliceReplica own) {
        Outbox outbox = Outbox.empty(view.epoch() + 1);
        run.overflows().forEach((target, overflow) -> outbox.overflows().put(target, overflow.share()));
        addEpoch(outbox, header, run.placement(), run.writeSets(), run.beginsRemovals(), own);
    }

    /**
     * Adds an empty epoch for every slice. One that has gone back, or has epochs that were lost here, refuses it, and is
     * then never read or written again.
     */
    public void resumeAfterLoss(CounterJump leap, SliceReplica own) {
        pendingLeap = leap.after(pendingLeap);
        recent.interrupt();
        if (!leap.isLegacy() && hasRangeOn(shard) && !own.has(view.epochOf(shard))) {
            return; // The epoch would hide that the slice here has gone back.
        }
        addEmptyEpoch(leap.pastEpoch(view.epoch()), own);
    }

    /** A leap of the epochs alone, which clients never see. */
    public void skipEpochs(EpochHeader header, long used, SliceReplica own) {
        requireAt(shift.header(header));
        recent.interrupt();
        addEmptyEpoch(view.epoch() + used + CounterJump.LEAST, own);
    }

    private void addEmptyEpoch(long epoch, SliceReplica own) {
        Map<Integer, ByteReader> nothing = new TreeMap<>();
        view.placement().shards().forEach(slice -> nothing.put(slice, noMutations()));
        addEpoch(Outbox.empty(epoch), EpochHeader.after(view()), view.placement(), nothing, false, own);
    }

    /** The same, when the commands that follow were proposed before the loss. They keep their effect. */
    void resumeBeforeUncertainCommands(CounterJump leap, SliceReplica own) {
        long epoch = view.epoch();
        long next = positionAfter(0);
        resumeAfterLoss(leap, own);
        shift = new Shift(epoch, view.epoch() - epoch, rules.position(), positionAfter(0) - next);
    }

    public void requireNoPolicyAfter(long positionSeen) {
        receipts.requireNoPolicyAfter(shift.position(Math.min(positionSeen, Long.MAX_VALUE - shift.positions())));
    }

    /** Where the tenant will be after its next entries. */
    public long positionAfter(int entries) {
        return (pendingLeap == null ? rules.position() : pendingLeap.pastPosition(rules.position())) + entries;
    }

    /** Only a leader that has run all that is committed can tell that a position was never given out. */
    public void requireReached(long position) {
        if (position > rules.position()) {
            throw new ServiceException(
                    Failure.POSITION_AHEAD,
                    "position " + position + " is beyond the end of the tenant's log, which is " + rules.position());
        }
    }

    public boolean hasLost(long position) {
        return lost.contains(position) || (position > rules.position() && position <= positionAfter(0));
    }

    public void requireNotLost(long position) {
        if (hasLost(position)) {
            throw LostPositions.gone(position);
        }
    }

    public long lastKeptBefore(long lostPosition) {
        return lost.lastKeptBefore(lostPosition).orElse(rules.position());
    }

    /** The entries of another tenant's log that come next follow {@code after} there, and begin past {@code before}. */
    public void prepareReplay(long after, long before, List<ChainLink> links) {
        if (after != rules.position()) {
            throw outdated();
        }
        CounterJump leap = CounterJump.between(after, before);
        if (leap == null && before != after) {
            throw new ServiceException(Failure.GONE, "the log lacks what follows position " + after);
        }
        pendingLeap = leap;
        shift = Shift.NONE;
        idGap.cancel();
        chain.expect(links);
    }

    /** Whether the write sets still kept lead a slice from this epoch to the present. A first range replaces anything older. */
    public static boolean accepts(List<Long> accepted, long epoch) {
        return accepted.contains(epoch) || (accepted.getFirst() == WriteSet.UNSTATED && epoch < accepted.get(1));
    }

    /** By shard, the epochs that its slice can be at, oldest first: the last one delivered, and those still owed. */
    public SortedMap<Integer, List<Long>> epochsAccepted() {
        SortedMap<Integer, List<Long>> epochs = new TreeMap<>();
        for (Outbox outbox : recent.outboxes()) {
            outbox.writeSets()
                    .forEach((slice, bytes) -> epochs.computeIfAbsent(
                                    slice,
                                    _ -> new ArrayList<>(List.of(
                                            WriteSet.read(new ByteReader(bytes)).epochRequired())))
                            .add(outbox.epoch()));
        }
        view.placement().shards().forEach(slice -> epochs.putIfAbsent(slice, List.of(view.epochOf(slice))));
        return epochs;
    }

    /** To be called before anything that takes a position. */
    public void takePendingLeap() {
        unearnedPositions = shift.positions();
        if (pendingLeap != null) {
            lost.add(rules.position(), positionAfter(0));
            chain.leapt(positionAfter(0) - rules.position());
            pendingLeap.applyTo(rules);
            pendingLeap = null;
            idGap.leapt(rules);
        }
        idGap.leaveIfDue(rules);
    }

    /**
     * This shard's own part is applied at once, and the others wait in the outbox.
     *
     * @param beginsRemovals if so, every slice turns away readers with older views, as if it had lost a range. They
     *     would take a missing identifier to have been missing at their own position
     */
    private void addEpoch(
            Outbox outbox,
            EpochHeader header,
            Placement placement,
            Map<Integer, ByteReader> mutations,
            boolean beginsRemovals,
            SliceReplica own) {
        long epoch = outbox.epoch();
        boolean movesRange = header.losing() != EpochHeader.NO_SHARD;
        var written = new TreeMap<>(mutations);
        if (movesRange) {
            written.putIfAbsent(header.losing(), noMutations());
            written.putIfAbsent(header.gaining(), noMutations());
        }
        if (beginsRemovals) {
            placement.shards().forEach(slice -> written.putIfAbsent(slice, noMutations()));
        }
        var sliceEpochs = new TreeMap<>(view.sliceEpochs());
        recent.ended(outbox);
        written.forEach((target, bytes) -> {
            sliceEpochs.put(target, epoch);
            outbox.writeSets()
                    .put(
                            target,
                            new WriteSet(
                                            rules.position(),
                                            target == header.losing() || beginsRemovals,
                                            target == header.gaining() && !hasRangeOn(target),
                                            view.epochOf(target),
                                            bytes)
                                    .encode());
        });
        byte[] ownPart = outbox.writeSets().get(shard);
        if (ownPart != null) {
            own.take(epoch, WriteSet.read(new ByteReader(ownPart)));
            Optional.ofNullable(outbox.overflows().get(shard)).ifPresent(own::goOnWith);
        }
        setView(new View(rules.position(), epoch, movesRange ? epoch : view.placedEpoch(), placement, sliceEpochs));
    }

    /** Ends with an empty epoch on the own slice, by which the successor can tell a replica that has everything. */
    void handOver(SliceReplica own) {
        addEpoch(
                Outbox.empty(view.epoch() + 1),
                EpochHeader.after(view()),
                view.placement(),
                Map.of(shard, noMutations()),
                false,
                own);
        recent.forgetThrough(view.epoch());
        formerHomes.add(new FormerHome(shard, rules.position()));
    }

    /** The first chunk is the ledger kept here. Any overflows of its write sets follow, and then the rules' state. */
    public Snapshot snapshot() {
        var ledger = new ByteWriter();
        view.writeTo(ledger, View.NO_PLACEMENT_KNOWN);
        ledger.list(formerHomes, FormerHome::writeTo);
        Outbox.empty(view.epoch()).writeTo(ledger); // In place of version 1's only outbox.
        receipts.writeTo(ledger);
        recent.writeTo(ledger);
        ledger.optional(pendingLeap, CounterJump::writeTo);
        lost.writeTo(ledger);
        Snapshot overflows = recent.saveOverflows(ledger);
        ledger.varint(unearnedPositions);
        idGap.writeTo(ledger);
        chain.writeTo(ledger);
        if (countedLookups.isEmpty()) {
            purges.writeTo(ledger);
        } else {
            countedLookups.writeTo(purges.writeWhole(ledger));
        }
        return Snapshots.concat(List.of(Snapshots.of(ledger), overflows, snapshotOfRules()));
    }

    /** With {@link #writeContinuity}, all that outlasts the shards where it lies now. */
    public Snapshot snapshotOfRules() {
        return Snapshots.concat(List.of(Snapshots.of(rules.scan()), Snapshots.onClose(hold())));
    }

    /** What a copy needs, beside the rules' state, to go on with the same positions, IDs and digests. */
    public void writeContinuity(ByteWriter out) {
        out.optional(pendingLeap, CounterJump::writeTo)
                .add(lost::writeTo)
                .add(idGap::writeTo)
                .add(chain::writeTo);
    }

    /** Whether the home that wrote this continuity had leapt over the position. */
    public static boolean hasLeaptOver(ByteReader continuity, long position) {
        continuity.optional(CounterJump::read);
        var lost = new LostPositions();
        lost.restore(continuity);
        return lost.contains(position);
    }

    void readContinuity(ByteReader in) {
        pendingLeap = in.optional(CounterJump::read);
        lost.restore(in);
        idGap.restore(in);
        chain.restore(in);
    }

    /** Keeps it from being freed until the result is run. */
    Runnable hold() {
        users++;
        return this::release;
    }

    /** The home may be replaced while a snapshot is still reading it. The last to let go frees it. */
    void release() {
        if (--users == 0) {
            rules.close();
        }
    }

    void restore(byte[] chunk) {
        if (ledgerRestored) {
            if (!recent.restorePart(chunk)) {
                rules.restore(chunk);
            }
            return;
        }
        ledgerRestored = true;
        var in = new ByteReader(chunk);
        setView(View.read(in, null));
        formerHomes.addAll(in.list(FormerHome::read));
        Outbox ofVersion1 = Outbox.read(view.epoch(), in);
        if (in.hasMore()) {
            receipts.restore(in);
            recent.restore(in);
            pendingLeap = in.optional(CounterJump::read);
        } else {
            recent.ended(ofVersion1);
        }
        if (in.hasMore()) { // Version 2 ends here.
            lost.restore(in);
        }
        if (in.hasMore()) { // Version 3 ends here.
            recent.expectOverflows(in);
            unearnedPositions = in.varint();
        }
        if (in.hasMore()) {
            idGap.restore(in);
        }
        if (in.hasMore()) { // Version 4 ends here.
            chain.restore(in);
            purges = Purges.read(in);
        }
        if (in.hasMore()) { // Level 2 ends here.
            countedLookups.restore(in);
        }
    }

    private void setView(View next) {
        view = next;
        isOnlySlice = next.placement().shards().equals(List.of(shard));
    }

    private static ByteReader noMutations() {
        return new ByteReader(new byte[0]);
    }

    private static ServiceException outdated() {
        return new ServiceException(Failure.OVERTAKEN, "the epoch was planned against an older state");
    }
}
