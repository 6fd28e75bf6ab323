package io.idgraph.graph.query;

import io.idgraph.graph.answer.ProfileAnswer;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.ProfileView;
import io.idgraph.graph.slice.Owner;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the profile that an ID leads to, through the ID's owner. */
final class IdSearch {
    private record OwnerRead(@Nullable Owner owner, long exactAt) {}

    private final Rounds rounds;
    private final String id;
    private final long counter;
    private final Finding<Optional<ProfileView>> finding = new Finding<>();
    private final List<OwnerRead> reads = new ArrayList<>(2);
    private boolean ended;
    private boolean homeIsBehind;

    IdSearch(Rounds rounds, String id, Supplier<Finder<Optional<ProfileView>>> finders) {
        this.rounds = rounds;
        this.id = id;
        counter = new ProfileIds(rounds.keys).counter(id);
        rounds.whenAnswered(this::askWhetherEnded);
        Finder<Optional<ProfileView>> finder = finders.get();
        readOwner(owner -> finder.find(Target.of(owner), finding));
    }

    ProfileAnswer answer() {
        OwnerRead first = reads.getFirst();
        if (first.owner == null) {
            if (homeIsBehind && !ended) {
                throw new OvertakenException();
            }
            return new ProfileAnswer(ended ? first.exactAt : rounds.position, null, null, ended);
        }
        ProfileView profile = ReadPlanner.viewOf(finding);
        if (profile == null) {
            // A live ID can change its owner, so the record must be the same before and after its owner was missed.
            OwnerRead second = reads.getLast();
            if (!first.owner.equals(second.owner) || first.exactAt > finding.to() || second.exactAt < finding.to()) {
                throw new OvertakenException();
            }
            return new ProfileAnswer(finding.to(), null, null, true);
        }
        if (profile.id().equals(id)) {
            return new ProfileAnswer(Math.max(rounds.position, finding.from()), profile, null);
        }
        // For the same reason a redirect is proven only where both records were seen to hold.
        if (first.exactAt < finding.from() || first.exactAt > finding.to()) {
            throw new OvertakenException();
        }
        return new ProfileAnswer(first.exactAt, profile, id);
    }

    /** A removal frees the records of the IDs that its member has listed. Others outlive their owner. */
    private void askWhetherEnded() {
        if (reads.getFirst().owner != null) {
            if (finding.detail() == null) {
                readOwner(_ -> {});
            }
        } else if (counter != ProfileIds.NONE) {
            Removals.ask(rounds, removals -> {
                ended = removals.haveEnded(counter);
                homeIsBehind = removals.exactAt() < reads.getFirst().exactAt;
            });
        }
    }

    private void readOwner(Consumer<Owner> ifAny) {
        rounds.askOwnerOf(rounds.keys.id(counter), ReadOp.OWNER, (in, exactAt) -> {
                    Owner owner = in.optional(from -> new Owner(from.i64(), from.varint()));
                    reads.add(new OwnerRead(owner, exactAt));
                    if (owner != null) {
                        ifAny.accept(owner);
                    }
                })
                .varint(counter);
    }
}
