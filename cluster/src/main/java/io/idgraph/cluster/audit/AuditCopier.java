package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Has two nodes sync lines: this one and one of another zone, or whichever answer. What fails is tried again from memory. */
final class AuditCopier {
    static final long RETRY_MILLIS = 1_000;

    private static final int COPIES = 2;
    private static final int NODES_TRIED_MAX = 6;
    private static final long HEDGE_MILLIS = 100;
    private static final long CALL_MILLIS = 2_000;
    private static final long SHUNNED_MILLIS = 10_000;
    private static final long BACKLOG_BYTES_MAX = 16 << 20;
    private static final long LOSS_LISTED_MILLIS = 3_600_000;

    private final Loop loop;
    private final Calls calls;
    private final Directory directory;
    private final String node;
    private final String zone;
    private final Map<String, Long> shunnedUntil = new HashMap<>();
    private final Deque<Copies> backlog = new ArrayDeque<>();
    private long backlogBytes;
    private long lossListedUntil = Long.MIN_VALUE;

    /** Since the last attempt to end has failed, calls wait for only one node. */
    private boolean isInGap;

    /** Some lines, and the nodes that have them. */
    record Copies(Lines lines, Set<String> holders) {
        Copies(Lines lines) {
            this(lines, new HashSet<>());
        }
    }

    AuditCopier(Loop loop, Calls calls, Directory directory, String node, String zone) {
        this.loop = loop;
        this.calls = calls;
        this.directory = directory;
        this.node = node;
        this.zone = zone;
    }

    /** Never fails. */
    CompletableFuture<?> save(Lines lines) {
        var copies = new Copies(lines);
        var attempt = new Attempt(copies);
        Futures.onSuccess(attempt.ended, succeeded -> {
            if (!succeeded) {
                putOff(copies);
            }
        });
        return isInGap ? attempt.isHeld : attempt.ended;
    }

    /** Gives whether two nodes have them now. */
    CompletableFuture<Boolean> tryOnce(Copies copies) {
        return new Attempt(copies).ended;
    }

    /** Puts the node last among those that get copies, for a while. */
    void shun(String peer) {
        shunnedUntil.put(peer, loop.millis() + SHUNNED_MILLIS);
    }

    List<Problem> problems() {
        List<Problem> problems = new ArrayList<>();
        if (!backlog.isEmpty()) {
            problems.add(new Problem(
                    "audit_gap",
                    "calls have acted whose audit entries two nodes could not sync. It keeps trying, but not after a restart."
                            + " Bring back the nodes that are down, or mend their disks"));
        }
        if (loop.millis() < lossListedUntil) {
            problems.add(
                    new Problem(
                            "audit_gap",
                            "in the last hour it gave up audit entries that two nodes could not sync, since too many were waiting"));
        }
        return problems;
    }

    private void putOff(Copies copies) {
        boolean isChange = copies.lines().kind() == AuditEntry.Kind.CHANGES;
        if (backlogBytes >= (isChange ? BACKLOG_BYTES_MAX : BACKLOG_BYTES_MAX / 2)) {
            lossListedUntil = loop.millis() + LOSS_LISTED_MILLIS;
            return;
        }
        backlog.add(copies);
        backlogBytes += copies.lines().bytes().length;
        if (backlog.size() == 1) {
            loop.schedule(RETRY_MILLIS, this::retry);
        }
    }

    private void retry() {
        Futures.onSuccess(tryOnce(backlog.element()), succeeded -> {
            if (succeeded) {
                backlogBytes -= backlog.remove().lines().bytes().length;
            }
            if (!backlog.isEmpty()) {
                loop.schedule(succeeded ? 0 : RETRY_MILLIS, this::retry);
            }
        });
    }

    /** Each node prefers the next by ID, so that they share the copies. */
    private List<String> candidates(Set<String> holders) {
        long now = loop.millis();
        return directory.activeNodes().stream()
                .filter(each -> !holders.contains(each.id()))
                .sorted(Comparator.<NodeInfo>comparingLong(
                                each -> Math.max(now, shunnedUntil.getOrDefault(each.id(), now)))
                        .thenComparing(each -> !each.id().equals(node))
                        .thenComparing(each -> each.zone().equals(zone))
                        .thenComparing(each -> each.id().compareTo(node) < 0)
                        .thenComparing(NodeInfo::id))
                .limit(NODES_TRIED_MAX)
                .map(NodeInfo::id)
                .toList();
    }

    private final class Attempt {
        final CompletableFuture<Boolean> isHeld = new CompletableFuture<>();
        final CompletableFuture<Boolean> ended = new CompletableFuture<>();

        private final Copies copies;
        private final Iterator<String> untried;
        private final Set<String> asked = new LinkedHashSet<>();

        Attempt(Copies copies) {
            this.copies = copies;
            untried = candidates(copies.holders()).iterator();
            goOn();
            loop.schedule(HEDGE_MILLIS, this::hedge);
        }

        private void goOn() {
            if (ended.isDone()) {
                return;
            }
            while (copies.holders().size() + asked.size() < COPIES && untried.hasNext()) {
                ask(untried.next());
            }
            boolean succeeded = copies.holders().size() >= COPIES;
            if (succeeded || asked.isEmpty()) {
                isInGap = !succeeded;
                isHeld.complete(true);
                ended.complete(succeeded);
            }
        }

        private void hedge() {
            if (!ended.isDone() && untried.hasNext()) {
                asked.forEach(AuditCopier.this::shun);
                ask(untried.next());
                loop.schedule(HEDGE_MILLIS, this::hedge);
            }
        }

        private void ask(String peer) {
            asked.add(peer);
            Futures.whenDone(
                    calls.call(peer, Method.APPEND_AUDIT, copies.lines().request(), CALL_MILLIS),
                    loop,
                    (_, failure) -> {
                        asked.remove(peer);
                        if (failure == null) {
                            copies.holders().add(peer);
                            isHeld.complete(true);
                        } else {
                            shun(peer);
                        }
                        goOn();
                    });
        }
    }
}
