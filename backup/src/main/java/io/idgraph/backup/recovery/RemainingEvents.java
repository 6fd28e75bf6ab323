package io.idgraph.backup.recovery;

import io.idgraph.cluster.api.RemainsPage;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.LinkFlags;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Blocklist;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.PairRecord;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Turns a page of one shard's records into blocks, retractions and links. It is the last resort when no prefix of the log
 * is left. Shards may stand at different moments, so only the operator can say which of them to believe.
 */
public final class RemainingEvents {
    private static final int EVENTS_PER_PAGE = 2_000;
    private static final int KEYS_PER_STEP = 64;
    /** A page of a table that yields nothing must still end soon. */
    private static final int STEPS_PER_PAGE = 64;

    /** In the order in which their events are best sent. */
    private enum Source {
        BLOCKS,
        RETRACTIONS,
        PROFILES,
        GIANTS
    }

    private final List<Event> events = new ArrayList<>();
    private final int table;
    private long key;
    private int member;
    private int pair;

    private RemainingEvents(RemainsPage.Cursor from) {
        table = from.table();
        key = from.key();
        member = from.member();
        pair = from.pair();
    }

    /** By shard, the position of what it has. Fails unless the tenant is set aside. */
    public static CompletableFuture<SortedMap<Integer, Long>> shards(
            GroupCalls groups, Directory directory, TenantEntry tenant, long deadline) {
        return Remains.survey(groups, directory, tenant, false, deadline).thenApply(remains -> {
            SortedMap<Integer, Long> positions = new TreeMap<>();
            remains.requireSetAside().shards().forEach((shard, found) -> positions.put(shard, found.furthest()));
            positions.values().removeIf(position -> position == 0);
            return positions;
        });
    }

    public static CompletableFuture<RemainsPage> page(
            GroupCalls groups, Address address, RemainsPage.Cursor from, long deadline) {
        return groups.toLeader(address.shard(), Method.READ_REMAINS, from.writeTo(address.request()), deadline)
                .thenApply(RemainsPage::read);
    }

    static void serve(Calls calls, LeaderContext context, Shards shards) {
        calls.serve(Method.READ_REMAINS, (_, in) -> {
            var address = Address.read(in);
            var page = new RemainingEvents(RemainsPage.Cursor.read(in));
            Shard shard = shards.leader(address.shard());
            return shard.latestEvenIfSetAside(address.tenant()).thenApply(found -> {
                TenantReplica tenant = found.orElseThrow(() ->
                        new ServiceException(Failure.NOT_FOUND, "shard " + shard.id() + " has nothing of the tenant"));
                SliceCopy.requireSound(shard, tenant);
                return page.fill(tenant, context.directory().roughMillis()).writeTo(new ByteWriter());
            });
        });
    }

    private RemainsPage fill(TenantReplica tenant, long nowMillis) {
        Source[] sources = Source.values();
        if (table >= sources.length || key >= Keys.END) {
            throw new ServiceException(Failure.INVALID, "the cursor is not one that a page gave");
        }
        HomeReplica home = tenant.ownership().activeOrLeaving();
        Source source = sources[table];
        if (source == Source.RETRACTIONS) {
            addRetractions(tenant.slice().records());
        } else if (source == Source.PROFILES) {
            addProfiles(tenant.slice().records());
        } else if (home == null) {
            key = Keys.END;
        } else if (source == Source.BLOCKS) {
            addBlocks(home.rules().blocklist(), nowMillis);
        } else {
            addProfiles(home.rules().giants());
        }
        var next = key < Keys.END
                ? new RemainsPage.Cursor(table, key, member, pair)
                : new RemainsPage.Cursor(table + 1, 0, 0, 0);
        long position = Math.max(
                tenant.slice().position(), home == null ? 0 : home.rules().position());
        return new RemainsPage(position, events, next.table() < sources.length ? next : null);
    }

    /** They are dated now, so that no unblock which is sent again lifts one. */
    private void addBlocks(Blocklist list, long nowMillis) {
        for (; member < list.size() && !isFull(); member++) {
            if (list.isBlocked(list.get(member))) {
                addOperation(Op.BLOCK, nowMillis, List.of(list.get(member)));
            }
        }
        key = member < list.size() ? 0 : Keys.END;
    }

    private void addRetractions(Slice slice) {
        for (int step = 0; step < STEPS_PER_PAGE && !isFull() && key < Keys.END; step++) {
            key = slice.walkPairs(key, KEYS_PER_STEP, (_, name, value) -> {
                var ends = new ByteReader(name);
                PairRecord record = Claim.retractionIn(value);
                if (record != null) {
                    addOperation(Op.UNLINK, record.mark(), List.of(Identifier.read(ends), Identifier.read(ends)));
                }
            });
        }
    }

    private void addProfiles(Slice slice) {
        var reader = new ProfileReader();
        var spare = new Profile(slice.keys());
        for (int step = 0; step < STEPS_PER_PAGE && !isFull() && key < Keys.END; step++) {
            List<Long> keys = new ArrayList<>();
            long end = slice.walk(Table.PROFILES, key, KEYS_PER_STEP, keys::add);
            for (long next : keys) {
                key = next;
                reader.peek(slice, next);
                if (!addRestOf(reader.unpack(spare))) {
                    return;
                }
            }
            key = end;
        }
    }

    /** Returns false if the page is full first. */
    private boolean addRestOf(Profile profile) {
        IdentifierList members = profile.members();
        Neighbours neighbours = profile.edges().neighbours();
        for (; member < members.slots(); member++, pair = 0) {
            if (!members.isHole(member) && neighbours.degree(member) == 0) {
                addLink(profile.hasSeen() ? profile.seen(member) : Marks.NONE, List.of(members.get(member)), 0);
            }
            for (; !members.isHole(member) && pair < neighbours.degree(member); pair++) {
                if (isFull()) {
                    return false;
                }
                int other = neighbours.neighbour(member, pair);
                if (other > member) {
                    int edge = neighbours.edge(member, pair);
                    addLink(
                            profile.edges().mark(edge),
                            List.of(members.get(member), members.get(other)),
                            profile.edges().flags(edge));
                }
            }
        }
        member = 0;
        return true;
    }

    /** A pair that was released before releases had times has no mark, and only a time above that links it. */
    private void addLink(long mark, List<Identifier> identifiers, int flags) {
        // A confirmed link would also lift the doubts about a pair.
        boolean isConfirmed = (flags & ~LinkFlags.ONCE_RETRACTED) == LinkFlags.CONFIRMED;
        events.add(new Event(
                Op.LINK, null, Math.max(mark, Marks.NONE + 1), identifiers, isConfirmed ? Flags.CONFIRMED : 0));
    }

    /** Two shards may give one pair different marks, and the second must not pass for a duplicate. */
    private void addOperation(Op op, long ts, List<Identifier> identifiers) {
        events.add(new Event(op, "remains:" + ts, ts, identifiers));
    }

    private boolean isFull() {
        return events.size() >= EVENTS_PER_PAGE;
    }
}
