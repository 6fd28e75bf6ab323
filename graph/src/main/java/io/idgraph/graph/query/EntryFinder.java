package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.lookup.LookupEntry;
import io.idgraph.graph.lookup.LookupEntry.Copy;
import io.idgraph.graph.lookup.LookupEntry.Pointer;
import io.idgraph.graph.lookup.LookupHasher;
import io.idgraph.graph.lookup.LookupKey;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Finds identifiers' profiles, without members, in a complete lookup table. A copy takes one round and a pointer two. A
 * pointer that proves wrong leads on to the index.
 */
final class EntryFinder {
    private final Rounds rounds;
    private final LookupHasher hasher;
    private final ProfileIds ids;
    private final Finder<Optional<ProfileView>> pointedAt;
    private final List<Runnable> pointerChecks = new ArrayList<>();
    private final Finder<Optional<ProfileView>> byIndex;

    /** The finders' steps run newest first: pointers are followed, then checked, and only then is the index asked. */
    EntryFinder(Rounds rounds, Supplier<Finder<Optional<ProfileView>>> finders) {
        this.rounds = rounds;
        hasher = new LookupHasher(rounds.keys);
        ids = new ProfileIds(rounds.keys);
        byIndex = finders.get();
        rounds.whenAnswered(() -> pointerChecks.forEach(Runnable::run));
        pointedAt = finders.get();
    }

    Finding<Optional<ProfileView>> find(Identifier identifier) {
        Finding<Optional<ProfileView>> finding = new Finding<>();
        LookupKey key = hasher.keyOf(identifier);
        key.writeTo(rounds.askOwnerOf(key.key(), ReadOp.LOOKUP_ENTRY, (in, exactAt) -> {
            long lastRemoval = in.varint();
            switch (in.optional(LookupEntry::read)) {
                case null -> finding.indexRead(lastRemoval, exactAt);
                case Copy copy -> finding.found(Optional.of(copy.view(ids)), copy.version(), exactAt);
                case Pointer(long handle) -> follow(handle, Target.of(rounds.keys, identifier), finding);
            }
        }));
        return finding;
    }

    private void follow(long handle, Target target, Finding<Optional<ProfileView>> finding) {
        Finding<Optional<ProfileView>> hinted = new Finding<>();
        pointedAt.findIn(handle, target, hinted);
        pointerChecks.add(() -> {
            Optional<ProfileView> view = hinted.detail();
            if (view != null) {
                finding.found(view, hinted.from(), hinted.to());
            } else {
                byIndex.find(target, finding);
            }
        });
    }
}
