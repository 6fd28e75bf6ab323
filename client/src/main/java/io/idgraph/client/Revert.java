package io.idgraph.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The unlinks that undo a range of a tenant's log. Making it reads the log and changes nothing. */
public final class Revert {
    private static final int PAGE = 10_000;

    private final Tenant tenant;
    private final LogRange range;

    /* Each pair with the last position that held or linked it.*/
    private final Map<List<String>, Long> held = new LinkedHashMap<>();
    private final Map<List<String>, Long> linked = new LinkedHashMap<>();
    private final Set<String> blocked = new LinkedHashSet<>();

    Revert(Tenant tenant, LogRange range) {
        this.tenant = tenant;
        this.range = range;
        TenantInfo info = tenant.info();
        if (range.byTime()) {
            readTimes(info);
        } else if (Math.max(1, range.from()) < info.effectiveFrom()) {
            throw notKept("positions before " + info.effectiveFrom());
        } else {
            read(Math.max(0, range.from() - 1), Math.min(range.to(), info.position()), this::take);
        }
    }

    /** Held pairs come first, since a split has them tried again. Sending one twice changes nothing. */
    public List<Event> unlinks() {
        var newestFirst = new ArrayList<>(linked.entrySet());
        Collections.reverse(newestFirst);
        return Stream.concat(held.entrySet().stream(), newestFirst.stream())
                .map(pair ->
                        Event.unlink("revert-" + pair.getValue(), pair.getKey().toArray(String[]::new)))
                .toList();
    }

    public int heldPairs() {
        return held.size();
    }

    public int linkedPairs() {
        return linked.size();
    }

    /** The identifiers that were blocked in the range, by anybody. Unlinks leave a block in force. */
    public Set<String> blocked() {
        return Collections.unmodifiableSet(blocked);
    }

    /** Sends the {@link #unlinks}, and gives a result for each. */
    public List<Result> apply() {
        List<Event> unlinks = unlinks();
        List<Result> results = new ArrayList<>(unlinks.size());
        for (int from = 0; from < unlinks.size(); from += PAGE) {
            results.addAll(tenant.send(unlinks.subList(from, Math.min(unlinks.size(), from + PAGE))));
        }
        return results;
    }

    /** Nodes' clocks differ, so times need not rise with positions, and the whole log is read. */
    private void readTimes(TenantInfo info) {
        var mayLackEarlier = new AtomicBoolean(info.effectiveFrom() > 1);
        var hasSeenEarlier = new AtomicBoolean();
        read(info.effectiveFrom() - 1, info.position(), entry -> {
            Long receivedAt = entry.receivedAt();
            if (receivedAt == null) {
                mayLackEarlier.set(true);
            } else if (receivedAt < range.from()) {
                hasSeenEarlier.set(true);
            }
            take(entry);
        });
        if (mayLackEarlier.get() && !hasSeenEarlier.get()) {
            throw notKept("entries from before " + Instant.ofEpochMilli(range.from()));
        }
    }

    private void read(long start, long end, Consumer<LogEntry> taker) {
        long after = start;
        do {
            List<LogEntry> page = tenant.effectiveLog(after, PAGE);
            page.stream().filter(entry -> entry.position() <= end).forEach(taker);
            after = page.isEmpty() ? end : page.get(page.size() - 1).position();
        } while (after < end);
    }

    private void take(LogEntry entry) {
        if (!range.spans(entry)) {
            return;
        }
        if (entry.op().equals("block")) {
            blocked.addAll(entry.identifiers());
        }
        if (range.keyId() != null && !range.keyId().equals(entry.keyId())) {
            return;
        }
        entry.held().stream()
                .filter(pair -> !linked.containsKey(pair))
                .forEach(pair -> held.put(pair, entry.position()));
        for (List<String> pair : entry.linked()) {
            if (held.remove(pair) != null || !restoresWhatABlockCut(entry, pair)) {
                linked.put(pair, entry.position());
            }
        }
    }

    /** A block holds all of an identifier's links, the good ones from before the range too. */
    private boolean restoresWhatABlockCut(LogEntry entry, List<String> pair) {
        return entry.op().equals("retry") && pair.stream().anyMatch(blocked::contains);
    }

    private static IdgraphException notKept(String what) {
        return new IdgraphException(410, "gone", "the range is not kept whole: the effective log has no " + what, null);
    }
}
