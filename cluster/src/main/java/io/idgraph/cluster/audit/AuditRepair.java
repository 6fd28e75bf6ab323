package io.idgraph.cluster.audit;

import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a second copy to each of this node's lines that has none. Nobody records where that copy is, so a pass asks the
 * other nodes, one file and one node at a time. It runs after a node, a disk or a sector is lost, after a start, and once a day.
 */
final class AuditRepair {
    private static final long CHECK_MILLIS = 10_000;
    private static final long FIRST_PASS_MILLIS = 60_000;
    private static final long CALL_MILLIS = 10_000;

    /** After so many silences a node that the cluster can still reach is taken to have nothing. */
    private static final int SILENCES_MAX = 12;

    private final Loop loop;
    private final Disk disk;
    private final Calls calls;
    private final AuditStore store;
    private final AuditCopier copier;
    private final AuditPeers peers;

    /** Those that have had copies lately come first. */
    private final SequencedSet<String> likeliest = new LinkedHashSet<>();

    private final Set<String> unreachable = new HashSet<>();
    private final Deque<AuditFile> left = new ArrayDeque<>();
    private long nextPassAt;
    private boolean isBusy;
    private boolean hasPassed;

    /** Whether the pass under way follows a loss or a start, so that lines may be alone. */
    private boolean isOwed;

    AuditRepair(Loop loop, Disk disk, Calls calls, AuditStore store, AuditCopier copier, AuditPeers peers) {
        this.loop = loop;
        this.disk = disk;
        this.calls = calls;
        this.store = store;
        this.copier = copier;
        this.peers = peers;
    }

    void start() {
        nextPassAt = loop.millis() + FIRST_PASS_MILLIS;
        peers.noteLosses();
        loop.every(CHECK_MILLIS, () -> check(false));
    }

    /** For a node that awaits it. Begins the pass that is owed, and says whether none is left. */
    boolean hasMadeGood(boolean isNewLoss) {
        check(isNewLoss || !hasPassed);
        return !isOwed;
    }

    /** For a node that is leaving. Gives whether two others that stay now have each line. */
    CompletableFuture<Boolean> handOn(AuditFile file) {
        return repair(file, true);
    }

    private void check(boolean isLossKnown) {
        boolean isLoss = peers.noteLosses() || isLossKnown;
        if (isLoss || loop.millis() >= nextPassAt) {
            isOwed |= isLoss || !hasPassed;
            hasPassed = true;
            nextPassAt = loop.millis() + Lines.DAY_MILLIS;
            unreachable.clear();
            left.clear();
            left.addAll(store.files());
        }
        goOn();
    }

    private void goOn() {
        isOwed &= isBusy || !left.isEmpty();
        if (isBusy || left.isEmpty() || !peers.isSelfActive()) {
            return;
        }
        isBusy = true;
        AuditFile file = left.remove();
        Futures.whenDone(repair(file, false), loop, (isWhole, failure) -> {
            isBusy = false;
            if (failure == null && isWhole) {
                goOn();
            } else if (!left.contains(file)) {
                left.add(file);
            }
        });
    }

    private CompletableFuture<Boolean> repair(AuditFile file, boolean isLeaving) {
        // Reading a file that has been pruned would make it again.
        if (!store.has(file)) {
            return CompletableFuture.completedFuture(true);
        }
        return disk.offLoop(() -> {
                    Map<Long, AuditEntry> lines = new LinkedHashMap<>();
                    Lines.parse(store.read(file), line -> lines.put(LineQuestion.keyOf(line), line));
                    return lines;
                })
                .exceptionally(thrown -> {
                    throw new ServiceException(Failure.UNAVAILABLE, "cannot read the audit: " + thrown);
                })
                .thenCompose(lines -> {
                    likeliest.retainAll(peers.others());
                    likeliest.addAll(peers.others());
                    return new FileRepair(file, lines, isLeaving).askNext();
                });
    }

    private final class FileRepair {
        private final AuditFile file;
        private final boolean isLeaving;

        /** Those with too few copies so far. */
        private final Map<Long, AuditEntry> alone;

        /** For a node that is leaving, the first other that has each of those. */
        private final Map<Long, String> holders = new HashMap<>();

        private final Deque<String> unasked = new ArrayDeque<>(likeliest);
        private int silences;

        FileRepair(AuditFile file, Map<Long, AuditEntry> lines, boolean isLeaving) {
            this.file = file;
            this.isLeaving = isLeaving;
            alone = lines;
        }

        CompletableFuture<Boolean> askNext() {
            if (alone.isEmpty()) {
                return CompletableFuture.completedFuture(true);
            }
            unasked.removeIf(peer -> unreachable.contains(peer)
                    || !peers.others().contains(peer)
                    || (isLeaving && !peers.isActive(peer)));
            String peer = unasked.poll();
            if (peer == null) {
                return copyTheRest();
            }
            var question = LineQuestion.about(file.kind(), alone.values());
            return calls.call(peer, Method.FIND_AUDIT_LINES, question.encode(), CALL_MILLIS)
                    .thenAccept(reply -> take(peer, LineQuestion.Answer.read(reply)))
                    .exceptionallyCompose(thrown -> askLater(peer, ServiceException.of(thrown)))
                    .thenComposeAsync(_ -> askNext(), loop);
        }

        private CompletableFuture<Boolean> copyTheRest() {
            unreachable.forEach(copier::shun);
            Map<Set<String>, List<AuditEntry>> byHolders = new LinkedHashMap<>();
            alone.forEach((key, line) -> {
                String holder = isLeaving ? holders.get(key) : calls.localNode();
                byHolders
                        .computeIfAbsent(holder == null ? Set.of() : Set.of(holder), _ -> new ArrayList<>())
                        .add(line);
            });
            List<CompletableFuture<Boolean>> copied = new ArrayList<>();
            byHolders.forEach((have, lines) -> copied.add(
                    copier.tryOnce(new AuditCopier.Copies(Lines.of(file.kind(), lines), new HashSet<>(have)))));
            return Futures.all(copied).thenApply(_ -> copied.stream().allMatch(CompletableFuture::join));
        }

        private void take(String peer, LineQuestion.Answer answer) {
            for (long key : answer.found()) {
                if (!isLeaving || holders.put(key, peer) != null) {
                    alone.remove(key);
                }
            }
            // Otherwise two full nodes would send each other, day after day, what each has just dropped.
            alone.values().removeIf(line -> !isLeaving && line.at() < answer.keepsFrom());
            if (!answer.found().isEmpty()) {
                likeliest.addFirst(peer);
            }
        }

        /** A node that restarts or is busy still has its lines. */
        private CompletableFuture<Void> askLater(String peer, ServiceException failure) {
            boolean isPeerBusy = failure.failure() == Failure.OVERLOADED;
            if (!isPeerBusy && ++silences >= SILENCES_MAX) {
                silences = 0;
                unreachable.add(peer);
            }
            unasked.add(peer);
            return Futures.sleep(loop, isPeerBusy ? AuditCopier.RETRY_MILLIS : CHECK_MILLIS);
        }
    }
}
