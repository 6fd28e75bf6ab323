package io.idgraph.graph.epoch;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.lookup.LookupEntry;
import io.idgraph.graph.lookup.LookupEntry.Copy;
import io.idgraph.graph.lookup.LookupEntry.Pointer;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.MemberRoster;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileRecord;
import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.ScratchSlice;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An epoch's writes to the lookup table, worked out from the profiles that it read and wrote. Every member of a small
 * profile gets a copy whenever the profile's version rises. Any other identifier gets a pointer when it is new, has had
 * a copy or has changed profiles, unless it went from one giant to another: those are not listed.
 */
final class LookupWrites {
    private static final int PROFILES_PER_STEP = 16;
    private static final int MEMBERS_PER_STEP = 128;
    private static final int LOOKS_PER_STEP = 512;
    private static final int LOOKS_PER_WORK = 4;

    private final Home home;
    private final Keys keys;
    private final int copiedSizeMax;
    private final LongFunction<ByteWriter> streamOfKey;
    private final LookupHasher hasher;
    private final MemberRoster roster;
    private final ProfileReader reader = new ProfileReader();
    private final ByteWriter entry = new ByteWriter(32);
    private final Queue<LongSupplier> steps;

    /** Of the members of the written profiles that are too large to copy. Only for a tenant with aliases. */
    private final LongOpenHashSet keysInLarge = new LongOpenHashSet(0);

    /** Of the step under way. A member counts as one unit. */
    private long work;

    private boolean erases;
    private boolean needsPointers;

    /** Adds its steps to the end of this queue. Some of them add further ones there. */
    LookupWrites(Home home, int copiedSizeMax, LongFunction<ByteWriter> streamOfKey, Queue<LongSupplier> steps) {
        this.steps = steps;
        this.home = home;
        this.copiedSizeMax = copiedSizeMax;
        this.streamOfKey = streamOfKey;
        keys = home.keys();
        hasher = new LookupHasher(keys);
        roster = new MemberRoster(keys);
    }

    /** Steps for an epoch of events that has run. Copies and removals come last, so that they replace any pointer. */
    void afterEvents(EpochPlan plan, ScratchSlice scratch) {
        var reshaped = new LongArrayList(scratch.changedProfiles());
        addLooks(scratch.changedProfiles(), i -> needsPointers |= scratch.listIfReshaped(i, reshaped) > copiedSizeMax);
        addStep(() -> {
            boolean anyGiant = scratch.anyJoinedGiant();
            needsPointers |= anyGiant;
            Long2LongMap newHandles = new Long2LongOpenHashMap(needsPointers ? scratch.indexAdditions() : 0);
            addLooks(needsPointers ? scratch.indexChanges() : 0, i -> scratch.noteNewHandle(i, newHandles));
            addStep(() -> addWrites(plan, scratch, reshaped.toLongArray(), newHandles, anyGiant));
        });
    }

    private void addWrites(
            EpochPlan plan, ScratchSlice scratch, long[] reshaped, Long2LongMap newHandles, boolean anyGiant) {
        long positionBefore = home.position() - plan.events();
        erases = home.erasures().latest() > positionBefore;
        if (needsPointers) {
            Profile spare = new Profile(keys);
            LongFunction<@Nullable Profile> written = key -> reader.peek(scratch, key) ? reader.unpack(spare) : null;
            LongOpenHashSet copiedAges = new LongOpenHashSet();
            addSteps(reshaped, key -> noteOrPoint(key, written.apply(key), newHandles, copiedAges));
            Long2ObjectMap<ByteReader> before = profilesIn(plan.readSet);
            addSteps(reshaped, key -> pointFormerMembers(key, before.get(key), spare, newHandles, copiedAges));
        }
        if (anyGiant) {
            plan.batches().forEach(batch -> addStep(() -> pointNewcomersToGiants(batch, newHandles)));
        }
        addSteps(reshaped, key -> {
            if (reader.peek(scratch, key) && isSmall(reader.list(roster)) && roster.version() > positionBefore) {
                putAll(copyOf(roster));
            }
        });
        if (home.counters().lastRemoval > positionBefore) {
            plan.batches().forEach(batch -> addStepsForRemoved(batch, scratch));
        }
    }

    /** An expiry names all that it removes. Any of those may have come back since. */
    private void addStepsForRemoved(EventBatch batch, ScratchSlice scratch) {
        for (EventCursor event = batch.cursor(); event.next(); ) {
            if (event.op() == Op.EXPIRE) {
                List<Identifier> named = event.event().identifiers();
                addStep(() -> named.forEach(identifier -> removeUnlessStored(identifier, scratch)));
            }
        }
    }

    private void removeUnlessStored(Identifier identifier, ScratchSlice scratch) {
        work++;
        byte[] packed = identifier.packed();
        if (!new ProfileReader().lookFor(packed, keys.identifier(packed), scratch, home.giants())) {
            LookupKey key = hasher.keyOf(identifier);
            LookupEntry.writeRemoval(key, streamOfKey.apply(key.key()));
        }
    }

    /** Steps for an epoch that fills the table. The first such epoch also points at all giants. */
    void toFill(EpochPlan plan) {
        if (!home.lookupCoverage().hasBegun()) {
            for (long cursor = 0; cursor < Keys.END; ) {
                cursor = home.giants().walk(Table.PROFILES, cursor, PROFILES_PER_STEP, this::addStepsForGiant);
            }
        }
        Long2ObjectMap<ByteReader> records = profilesIn(plan.readSet);
        addSteps(records.keySet().toLongArray(), key -> {
            roster.read(records.get(key).fork());
            putAll(isSmall(roster) ? copyOf(roster) : new Pointer(keys.handleOf(key)));
        });
    }

    private void addStepsForGiant(long key) {
        reader.peek(home.giants(), key);
        Profile giant = reader.unpack(new Profile(keys));
        // Replicas differ in their holes, but not in the order of their members.
        for (int first = 0; first < giant.members().slots(); first += MEMBERS_PER_STEP) {
            int from = first;
            int to = Math.min(giant.members().slots(), first + MEMBERS_PER_STEP);
            addStep(() -> point(giant.members(), from, to, keys.handleOf(key)));
        }
    }

    private void noteOrPoint(long key, @Nullable Profile profile, Long2LongMap newHandles, LongOpenHashSet copiedAges) {
        for (int member = 0; profile != null && member < profile.members().slots(); member++, work++) {
            if (profile.members().isHole(member)) {
                continue;
            }
            if (isSmall(profile)) {
                copiedAges.add(profile.age(member));
                continue;
            }
            if (home.limits().hasAliasTypes()) {
                keysInLarge.add(profile.members().hash(member));
            }
            if (newHandles.containsKey(profile.members().hash(member))) {
                point(profile.members(), member, member + 1, keys.handleOf(key));
            }
        }
    }

    private void pointFormerMembers(
            long key,
            @Nullable ByteReader record,
            Profile former,
            Long2LongMap newHandles,
            LongOpenHashSet copiedAges) {
        if (record == null || !record.hasMore()) {
            return;
        }
        ProfileRecord.read(record.fork(), former);
        work += former.size();
        for (int member = 0; member < former.members().slots(); member++) {
            long handle = newHandles.getOrDefault(former.members().hash(member), keys.handleOf(key));
            // An alias that went with its anchor is named by no event, so no removal would replace its pointer.
            boolean mayBeInLarge = !home.limits().hasAliasTypes()
                    || keysInLarge.contains(former.members().hash(member));
            if (!copiedAges.contains(former.age(member))
                    && ((isSmall(former) && mayBeInLarge) || Slice.isGiant(handle))) {
                point(former.members(), member, member + 1, handle);
            }
        }
    }

    /** An identifier that merely shares its key with a newcomer gets a pointer too, which does no harm. */
    private void pointNewcomersToGiants(EventBatch batch, Long2LongMap newHandles) {
        for (EventCursor event = batch.cursor(); event.next(); work++) {
            for (int i = 0; i < event.identifierCount(); i++) {
                long key = keys.identifier(event.array(), event.identifierOffset(i), event.identifierLength(i));
                long handle = newHandles.getOrDefault(key, 0);
                if (Slice.isGiant(handle)) {
                    put(event.array(), event.identifierOffset(i), encoded(new Pointer(handle)));
                }
            }
        }
    }

    /** The newest record of each profile in a read set. */
    private static Long2ObjectMap<ByteReader> profilesIn(List<ByteReader> readSet) {
        Long2ObjectMap<ByteReader> records = new Long2ObjectLinkedOpenHashMap<>();
        for (ByteReader part : readSet) {
            for (var mutation = new MutationCursor(part); mutation.next(); ) {
                if (mutation.replacesProfile()) {
                    records.put(mutation.key(), mutation.record());
                }
            }
        }
        return records;
    }

    private void addSteps(long[] profileKeys, LongConsumer action) {
        addSteps(profileKeys.length, PROFILES_PER_STEP, 1, i -> action.accept(profileKeys[i]));
    }

    private void addSteps(int count, int perStep, int perWork, IntConsumer action) {
        for (int first = 0; first < count; first += perStep) {
            int from = first;
            int to = Math.min(count, first + perStep);
            addStep(() -> {
                work += (to - from) / perWork;
                for (int i = from; i < to; i++) {
                    action.accept(i);
                }
            });
        }
    }

    private void addLooks(int count, IntConsumer look) {
        addSteps(count, LOOKS_PER_STEP, LOOKS_PER_WORK, look);
    }

    private void addStep(Runnable step) {
        steps.add(() -> {
            work = 1;
            step.run();
            return work;
        });
    }

    private boolean isSmall(Profile profile) {
        return profile.size() <= copiedSizeMax;
    }

    private boolean isSmall(MemberRoster profile) {
        return profile.size() <= copiedSizeMax;
    }

    private static Copy copyOf(MemberRoster profile) {
        return new Copy(profile.id(), profile.version(), profile.size());
    }

    /** For every member on the roster. */
    private void putAll(LookupEntry value) {
        put(roster.members(), 0, roster.members().slots(), encoded(value));
    }

    private void point(IdentifierList members, int from, int to, long handle) {
        put(members, from, to, encoded(new Pointer(handle)));
    }

    private ByteWriter encoded(LookupEntry value) {
        entry.resize(0);
        value.writeTo(entry);
        return entry;
    }

    private void put(IdentifierList members, int from, int to, ByteWriter value) {
        for (int member = from; member < to; member++, work++) {
            if (!members.isHole(member)) {
                put(members.array(), members.offset(member), value);
            }
        }
    }

    private void put(byte[] packed, int offset, ByteWriter value) {
        if (erases && home.erasures().isErased(packed, offset)) {
            return; // The rules have removed its entry.
        }
        LookupKey key = hasher.keyOf(packed, offset);
        LookupEntry.writeMutation(key, value, streamOfKey.apply(key.key()));
    }
}
