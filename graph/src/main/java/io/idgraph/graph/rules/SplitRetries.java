package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.Splitter;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.RepairTask;
import io.idgraph.graph.state.TaskList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Tells automatic repair of the pieces of splits, whose held pairs may link now. */
final class SplitRetries {
    /** A larger piece is queued for repair without a look at its held partners. */
    private static final int MEMBERS_SCREENED_MAX = 64;

    private static final long NONE_WAITS = Long.MAX_VALUE;

    private final Home home;
    private final Steps steps;
    private final Work work;
    private final Splitter splitter;
    /** The earliest split for which each of the event's profiles was waiting before it changed. */
    private final Map<ProfileDraft, Long> waitingFrom = new HashMap<>();

    SplitRetries(Decision decision, Splitter splitter) {
        this.splitter = splitter;
        home = decision.home();
        steps = decision.steps();
        work = decision.work();
    }

    /**
     * Adds the steps of a split by a block or an unlink, which makes the held pairs of all members due. Aliases cause
     * no retry, so they change no other pair's fate, and one that has been detached waits for a newer link.
     */
    void splitAndQueue() {
        splitter.splitAndSaveAll((piece, source) -> {
            if (splitter.onlyAliasesLeave()) {
                piece.setSplitAt(source.profile.splitAt());
            } else if (mayHaveRetries(piece)) {
                piece.setSplitAt(home.position());
                queue(piece, home.position());
            }
        });
    }

    /** Makes the held pairs of a profile due, which the event has changed and is yet to save. */
    void queueUnsplit(ProfileDraft draft) {
        if (mayHaveRetries(draft.profile)) {
            draft.profile.setSplitAt(home.position());
            queue(draft.profile, home.position());
        }
    }

    /** Must come before a part or a removal takes anything from the profile. */
    void noteWaiting(ProfileDraft draft) {
        Profile profile = draft.profile;
        long latestPossible = profile.holds().hasOwnSplits() ? home.position() : profile.splitAt();
        if (latestPossible >= home.repairs().retries().earliest()) {
            waitingFrom.computeIfAbsent(draft, _ -> earliestTaskOf(profile));
        }
    }

    /**
     * Adds the steps of a split by a part or a removal, which makes nothing due. But a task that still waits reaches only
     * the piece with the member that it names, so the other pieces with members of its split need their own.
     */
    void splitAndPassOn() {
        splitter.splitAndSaveAll(this::passOn);
        steps.once(waitingFrom::clear);
    }

    private void passOn(Profile piece, ProfileDraft source) {
        piece.setSplitAt(source.profile.splitAt());
        long from = waitingFrom.getOrDefault(source, NONE_WAITS);
        if (from == NONE_WAITS || !mayHaveRetries(piece)) {
            return;
        }
        long reachedFrom = earliestTaskOf(piece);
        if (from < reachedFrom) {
            work.addEdgesSeen(piece.size());
            IntStream.range(0, piece.members().slots())
                    .filter(piece::has)
                    .mapToLong(piece::splitAt)
                    .filter(split -> split >= from && split < reachedFrom)
                    .distinct()
                    .sorted()
                    .forEach(split -> queue(piece, split));
        }
    }

    private long earliestTaskOf(Profile profile) {
        TaskList tasks = home.repairs().retries();
        work.addEdgesSeen(Math.min(profile.size(), tasks.end() - tasks.done()));
        return tasks.earliestSplitOf(profile);
    }

    private void queue(Profile piece, long position) {
        home.repairs().retries().add(new RepairTask(RepairTask.Cause.SPLIT, ownerOf(piece), position));
    }

    private boolean mayHaveRetries(Profile piece) {
        return home.policy().autoRepair()
                && piece.heldEnds() > 0
                && piece.size() > piece.aliases()
                && !home.blocklist().isBlocked(ownerOf(piece))
                && !holdsOnlyBlocked(piece);
    }

    private static Identifier ownerOf(Profile piece) {
        return piece.members().get(piece.seniors().owner());
    }

    /** Most pieces of a blocked hub do, and its unblock will retry those pairs. */
    private boolean holdsOnlyBlocked(Profile piece) {
        if (piece.size() > MEMBERS_SCREENED_MAX) {
            return false;
        }
        long blocked = 0;
        for (int member = 0; member < piece.members().slots(); member++) {
            List<Identifier> listed =
                    piece.has(member) ? piece.holds().of(member).listed() : List.of();
            for (Identifier partner : listed) {
                blocked += home.blocklist().isBlocked(partner) ? 1 : 0;
            }
        }
        return blocked == piece.heldEnds();
    }
}
