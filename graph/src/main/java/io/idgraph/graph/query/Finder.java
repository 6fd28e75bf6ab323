package io.idgraph.graph.query;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.query.ReadOp.Detail;
import io.idgraph.graph.slice.Slice;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Finds identifiers in two rounds, the index and then the profiles, and fetches one detail of each profile. */
public final class Finder<D> {
    private static final byte[] NO_ARGUMENTS = {};

    private record Seeker<D>(Target target, Finding<D> finding) {}

    private final Rounds rounds;
    private final Detail detail;
    private final byte[] arguments;
    private final Function<ByteReader, D> readDetail;
    private final Map<Long, List<Seeker<D>>> seekersByHandle = new LinkedHashMap<>();
    private boolean isExactOnlyWhereRead;

    public Finder(Rounds rounds, Detail detail, Function<ByteReader, D> readDetail) {
        this(rounds, detail, NO_ARGUMENTS, readDetail);
    }

    public Finder(Rounds rounds, Detail detail, byte[] arguments, Function<ByteReader, D> readDetail) {
        this.rounds = rounds;
        this.detail = detail;
        this.arguments = arguments;
        this.readDetail = readDetail;
        rounds.whenAnswered(() -> seekersByHandle.forEach(this::askProfile));
    }

    /**
     * Hands over the details of those identifiers that exist, in their order, once the slices have answered. The tenant must
     * be still until then.
     *
     * @param finders is called once, since the steps of a finder must be added after the taker's
     */
    public static <D> void findAll(
            Rounds rounds,
            Supplier<Finder<D>> finders,
            Collection<Identifier> identifiers,
            Consumer<Map<Identifier, D>> taker) {
        Map<Identifier, Finding<D>> findings = new LinkedHashMap<>();
        rounds.whenAnswered(() -> {
            Map<Identifier, D> details = new LinkedHashMap<>();
            findings.forEach((identifier, finding) -> details.compute(
                    identifier, (_, _) -> finding.requireProven().detail()));
            taker.accept(details);
        });
        Finder<D> finder = finders.get();
        identifiers.forEach(identifier ->
                findings.computeIfAbsent(identifier, _ -> finder.find(Target.of(rounds.keys, identifier))));
    }

    /** For a detail that can change while its profile's version does not. */
    Finder<D> exactOnlyWhereRead() {
        isExactOnlyWhereRead = true;
        return this;
    }

    /** The finding is filled in as replies come. Several targets in one profile share one detail. */
    public Finding<D> find(Target target) {
        Finding<D> finding = new Finding<>();
        find(target, finding);
        return finding;
    }

    void find(Target target, Finding<D> finding) {
        rounds.askOwnerOf(target.key(), ReadOp.CANDIDATES, (in, exactAt) -> {
                    finding.indexRead(exactAt);
                    for (int left = in.count(); left > 0; left--) {
                        findIn(in.varint(), target, finding);
                    }
                })
                .i64(target.key());
    }

    /** Looks for the target in one profile. */
    void findIn(long handle, Target target, Finding<D> finding) {
        seekersByHandle.computeIfAbsent(handle, _ -> new ArrayList<>(1)).add(new Seeker<>(target, finding));
    }

    private void askProfile(long handle, List<Seeker<D>> seekers) {
        int shard = Slice.isGiant(handle) ? Placement.HOME : rounds.placement.shardOfKey(rounds.keys.profile(handle));
        ByteWriter targets = new ByteWriter();
        seekers.forEach(seeker -> seeker.target.writeTo(targets));
        rounds.ask(shard, ReadOp.PROFILE, (in, exactAt) -> {
                    takeProfile(seekers, in, exactAt);
                    if (Slice.isGiant(handle)) {
                        takeProfile(seekers, in, exactAt); // Its twin, or nothing.
                    }
                })
                .varint(handle)
                .blob(targets.toBytes())
                .constant(detail)
                .blob(arguments);
    }

    private void takeProfile(List<Seeker<D>> seekers, ByteReader in, long exactAt) {
        if (!in.bool()) {
            seekers.forEach(seeker -> seeker.finding.notInCandidate(exactAt));
            return;
        }
        ByteReader isMember = in.nested();
        long version = in.varint();
        D found = readDetail.apply(in);
        for (Seeker<D> seeker : seekers) {
            if (isMember.bool()) {
                seeker.finding.found(found, isExactOnlyWhereRead ? exactAt : version, exactAt);
            } else {
                seeker.finding.notInCandidate(exactAt);
            }
        }
    }
}
