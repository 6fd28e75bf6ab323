package io.idgraph.graph.rules;

import io.idgraph.graph.draft.Decision;
import io.idgraph.graph.draft.End;
import io.idgraph.graph.draft.ProfileDraft;
import io.idgraph.graph.draft.ProfileStore;
import io.idgraph.graph.draft.Splitter;
import io.idgraph.graph.draft.Steps;
import io.idgraph.graph.draft.Work;
import io.idgraph.graph.draft.Workspace;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.lookup.LookupEntry;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Edges;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.Neighbours;
import io.idgraph.graph.profile.Sightings;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Claim;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.RepairTask;
import io.idgraph.graph.table.Fingerprint;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Takes identifiers away with their pairs. It judges no pair, and queues no retry.
 *
 * <p>A held pair is known to both its ends, and an expiry reads only the profiles of the identifiers that it names. So
 * a held pair goes only if both ends are named, and an identifier only once it has no held pair left.
 */
final class Remover {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final Claims claims;
    private final Outcomes.Builder outcomes;
    private final Splitter splitter;
    private final SplitRetries retries;
    private final PartnerRate partnerRate;
    private final HubDetector watch;
    private final Steps steps;
    private final Work work;
    private final Slice slice;
    private final LookupHasher lookupKeys;
    private final End neighbour = new End();

    Remover(Decision decision, Claims claims) {
        this.claims = claims;
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        outcomes = decision.outcomes();
        steps = decision.steps();
        work = decision.work();
        slice = decision.slice();
        lookupKeys = new LookupHasher(home.keys());
        splitter = new Splitter(decision);
        retries = new SplitRetries(decision, splitter);
        partnerRate = new PartnerRate(home);
        watch = new HubDetector(decision);
    }

    void expire(String type, long ts) {
        home.raiseHorizon(type, ts);
        boolean[] due = new boolean[workspace.endCount()];
        for (int i = 0; i < due.length; i++) {
            due[i] = isDue(workspace.end(i), type, ts);
            for (int j = 0; j < i; j++) {
                End a = workspace.end(j);
                End b = workspace.end(i);
                if (forgetPair(a, b, due[j] || due[i])) {
                    watch.noteExpiry(due[i] ? a : b, due[i] ? b : a);
                }
            }
        }
        steps.repeat(due.length, i -> {
            if (due[i] && workspace.end(i).partners().held() == 0) {
                new UsedBeforeExpiry(home).note(workspace.end(i));
                noteExpiryOfLinks(workspace.end(i));
                remove(workspace.end(i));
            }
        });
        saveAll();
        steps.once(() -> outcomes.add(Status.APPLIED));
    }

    /** One that names fingerprints is meant only for an orphan, which has gone by now. */
    void detach(EventCursor event) {
        if (!Fingerprint.isAt(event.array(), event.identifierOffset(0))) {
            forgetPair(workspace.end(0), workspace.end(1), true);
        }
        saveAll();
        steps.once(() -> outcomes.add(Status.APPLIED));
    }

    /** Adds the steps that split and save what is left of the event's profiles. */
    void saveAll() {
        retries.splitAndPassOn();
    }

    /** Adds the steps that remove all members, none of which has a held pair. Nothing is left whose edges would need mending. */
    void removeAll(ProfileDraft draft) {
        profiles.willChange(draft);
        Edges edges = draft.profile.edges();
        Neighbours neighbours = edges.neighbours();
        forEachMember(
                draft,
                leaver -> steps.repeat(neighbours.degree(leaver.member), i -> {
                    if (neighbours.neighbour(leaver.member, i) > leaver.member) {
                        dropLink(leaver, i);
                    }
                }));
        forEachMember(draft, this::takeOut);
    }

    /** Adds a step for each member. */
    void forEachMember(ProfileDraft draft, Consumer<End> step) {
        End end = new End();
        steps.repeat(draft.profile.members().slots(), member -> {
            if (draft.profile.has(member)) {
                end.pointAtMember(draft, member, home.edition());
                work.addMembersMoved(1);
                step.accept(end);
            }
        });
    }

    private boolean isDue(End end, String type, long ts) {
        return end.exists()
                && PackedIdentifier.typeCountedAs(end.array, end.offset).equals(type)
                && Sightings.isLastSeenBefore(end.profile(), end.member, ts)
                && !mayHaveBeenSeenSince(end, ts);
    }

    /** Before the fourth edition an unsure link counted as seen 30 days early, and only a link's mark kept its time. */
    private boolean mayHaveBeenSeenSince(End end, long ts) {
        long seen = end.profile().seen(end.member);
        return home.edition().isAtLeast(Edition.FIFTH)
                && Marks.isDate(seen)
                && end.profile().edges().degree(end.member) == 0
                && ts
                        <= Math.min(
                                seen + Event.UNSURE_AHEAD_MILLIS_MAX,
                                home.policy().thirdEditionUntil());
    }

    private void noteExpiryOfLinks(End leaver) {
        if (leaver.kind == Kind.PHONE) {
            Neighbours neighbours = leaver.profile().edges().neighbours();
            for (int i = 0; i < neighbours.degree(leaver.member); i++) {
                neighbour.pointAtMember(leaver.draft(), neighbours.neighbour(leaver.member, i), home.edition());
                watch.noteExpiry(neighbour, leaver);
            }
        }
    }

    /** Returns whether it dropped a held pair. */
    private boolean forgetPair(End a, End b, boolean anEndIsDue) {
        Claim claim = claims.of(a, b);
        if (claim == null) {
            claims.dropLapsedRetraction(a, b);
        } else if (claim.isHeld() && anEndIsDue) {
            claims.drop(a, b, claim);
            partnerRate.recount(a, 0);
            partnerRate.recount(b, 0);
            return true;
        }
        return false;
    }

    /** Adds the steps that remove a member which has no held pair, and each of its aliases that has none. */
    void remove(End leaver) {
        if (!leaver.profile().has(leaver.member)) {
            return; // It was an alias of the one before.
        }
        ProfileDraft draft = leaver.draft();
        IntList aliases = leaver.profile().aliasesOf(leaver.member);
        retries.noteWaiting(leaver.draft());
        profiles.willChange(leaver.draft());
        Edges edges = leaver.profile().edges();
        steps.repeat(edges.neighbours().degree(leaver.member), i -> {
            dropLink(leaver, i);
            partnerRate.recount(neighbour, 1);
            splitter.loosen(neighbour);
        });
        splitter.isolate(leaver);
        steps.once(() -> takeOut(leaver));
        steps.repeat(aliases.size(), i -> {
            neighbour.pointAtMember(draft, aliases.getInt(i), home.edition());
            if (neighbour.partners().held() == 0) {
                dropLookupEntry(neighbour);
                takeOut(neighbour);
            }
        });
    }

    /** A spread tenant's epoch does this by itself only for the identifiers that an expiry names. */
    void dropLookupEntry(End leaver) {
        if (home.lookupCoverage().hasBegun()) {
            LookupEntry.remove(slice, lookupKeys.keyOf(leaver.identifier()));
        }
    }

    /** Leaves {@link #neighbour} at the link's other end. */
    private void dropLink(End leaver, int place) {
        Edges edges = leaver.profile().edges();
        neighbour.pointAtMember(leaver.draft(), edges.neighbours().neighbour(leaver.member, place), home.edition());
        int edge = edges.neighbours().edge(leaver.member, place);
        claims.drop(leaver, neighbour, Claim.of(edges.mark(edge), edges.flags(edge)));
        work.addMembersMoved(1);
    }

    private void takeOut(End leaver) {
        Identifier identifier = leaver.identifier();
        partnerRate.unlist(leaver);
        home.blocklist().acquit(identifier);
        if (!home.blocklist().mayBeBlocked(identifier)) { // Few have ever been blocked or unblocked.
            home.repairs()
                    .retries()
                    .withdraw(task ->
                            task.cause() == RepairTask.Cause.UNBLOCK && Objects.equals(identifier, task.member()));
        }
        splitter.remove(leaver);
    }
}
