package io.idgraph.graph.query;

import io.idgraph.graph.answer.Hotspots;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.lookup.LookupEntry;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.slice.PartnerPage;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.RepairTask;
import io.idgraph.graph.table.OpHash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;

/** Answers the questions of {@link ReadPlanner}. Nothing here changes a tenant's state. */
public final class ReadResponder {
    private static final ReadOp[] QUESTIONS = ReadOp.values();

    private ReadResponder() {}

    public static byte[] answer(Slice slice, byte[] questions) {
        ByteWriter out = new ByteWriter();
        ProfileResponder profiles = new ProfileResponder(slice);
        for (ByteReader in = new ByteReader(questions); in.hasMore(); ) {
            switch (in.constant(QUESTIONS)) {
                case CANDIDATES -> writeCandidates(slice, in, out);
                case OWNER ->
                    out.optional(
                            slice.owner(in.varint()),
                            (owner, to) -> to.i64(owner.key()).varint(owner.age()));
                case PROFILE -> profiles.answer(in, out);
                case LOOKUP_ENTRY -> out.optional(LookupEntry.find(slice, LookupKey.read(in)), LookupEntry::writeTo);
                case PAIR -> out.optional(slice.pair(in.i64(), in.blob()), (value, to) -> to.blob(value));
                case PARTNER_PAGE -> out.list(PartnerPage.read(in).partnersIn(slice), Identifier::writeTo);
                case LARGEST_PROFILES -> LargestProfiles.answer(slice, in, out);
                case DUE_MEMBERS -> DueMembers.answer(slice, in, out);
                case LAPSED_PAIRS -> LapsedPairs.answer(slice, in, out);
                case RETRACTED_PAIRS -> RetractedPairs.answer(slice, in, out);
                case RETRACTIONS_OF -> RetractionSearch.answer(slice, in, out);
                case HAS_OP -> out.bool(slice.hasOp(new OpHash(in.i64(), in.i64())));
                case COPY_RECORD ->
                    copyRecord(slice, in.constant(Table.values()), Mutations.readKey(in), in.smallVarint(), out);
                case HELD_PAIRS -> HeldWalk.answer(slice, in, out);
                default -> throw new MalformedException("not a question for a slice");
            }
        }
        return out.toBytes();
    }

    public static byte[] answer(Home home, byte[] questions) {
        ByteWriter out = new ByteWriter();
        ProfileResponder giants = new ProfileResponder(home.giants());
        for (ByteReader in = new ByteReader(questions); in.hasMore(); ) {
            switch (in.constant(QUESTIONS)) {
                case PROFILE -> giants.answer(in, out);
                case BLOCKED_PAGE ->
                    BlockedListing.page(home, in.varint(), in.smallVarint()).writeTo(out);
                case IS_ERASED ->
                    out.bool(home.erasures().isErased(Identifier.read(in).packed(), 0));
                case IS_BLOCKED -> {
                    Identifier asked = Identifier.read(in);
                    out.bool(
                            home.blocklist().isBlocked(asked) || home.erasures().isBlocked(asked));
                }
                case LAST_BLOCK -> out.zigzag(home.blocklist().lastBlockOf(Identifier.read(in)));
                case LARGEST_PROFILES -> LargestProfiles.answer(home.giants(), in, out);
                case REMOVALS -> out.varint(home.counters().lastRemoval).varint(home.lastId());
                case DUE_MEMBERS -> DueMembers.answer(home.giants(), in, out);
                case HOTSPOTS -> hotspots(home).writeTo(out);
                case RETRY_TASKS ->
                    out.list(home.repairs().retries().between(in.varint(), in.varint()), RepairTask::writeTo);
                case REPAIR_BACKLOG -> RepairBacklog.of(home).writeTo(out);
                default -> throw new MalformedException("not a question for a home");
            }
        }
        return out.toBytes();
    }

    /** Also takes the like questions that follow, so that their cache misses overlap, and those of their profiles. */
    private static void writeCandidates(Slice slice, ByteReader in, ByteWriter out) {
        long[] keys = new long[Math.min(Slice.TOUCH_KEYS, in.remaining() / Long.BYTES + 1)];
        int asked = 0;
        keys[asked++] = in.i64();
        while (asked < keys.length && in.hasMore() && in.array()[in.position()] == ReadOp.CANDIDATES.ordinal()) {
            in.skip(1);
            keys[asked++] = in.i64();
        }
        if (asked > 1) {
            slice.touch(keys, asked);
        }
        for (int k = 0; k < asked; k++) {
            int count = slice.candidates(keys[k]);
            out.varint(count);
            for (int i = 0; i < count; i++) {
                out.varint(slice.candidate(i));
            }
        }
    }

    private static void copyRecord(Slice slice, Table table, long key, int replyBytesMax, ByteWriter out) {
        boolean fits = out.size() <= replyBytesMax;
        out.bool(fits);
        if (fits) {
            out.nested(new ByteWriter()
                    .add(record -> slice.copyTo(record, table, key))
                    .reader());
        }
    }

    private static Hotspots hotspots(Home home) {
        ProfileIds ids = new ProfileIds(home.keys());
        return new Hotspots(
                home.position(),
                home.largestProfiles().highest().stream()
                        .map(entry -> new Hotspots.LargeProfile(ids.text(entry.key()), (int) entry.count()))
                        .toList(),
                home.busiestHubs().highest().stream()
                        .map(entry -> new Hotspots.Hub(
                                entry.identifier(),
                                entry.count(),
                                home.blocklist().isBlocked(entry.identifier())))
                        .toList());
    }
}
