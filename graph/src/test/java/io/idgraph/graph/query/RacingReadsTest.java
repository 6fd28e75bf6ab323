package io.idgraph.graph.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.Explanation;
import io.idgraph.graph.answer.HeldPage;
import io.idgraph.graph.answer.ProfileAnswer;
import io.idgraph.graph.answer.ProfileLinks;
import io.idgraph.graph.answer.Resolution;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.rules.LocalTenant;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.testkit.model.Event;
import io.idgraph.testkit.traffic.TinyWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Each question of a read is answered from some position at or after the read's own, as replicas of different shards
 * would. Whatever is not overtaken must be exactly what a quiet read gives at the position it names.
 */
class RacingReadsTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60) / 4;
    private static final int POSITIONS = 80;
    private static final int FURTHEST_AHEAD = 8;

    private final List<LocalTenant> atPosition = new ArrayList<>();
    private Random random;
    private int overtaken;
    private int movedAhead;

    @Test
    void everyAnswerShowsOnePrefix() {
        Memory memory = new Memory();
        for (int seed = 0; seed < SEEDS; seed++) {
            random = new Random(seed);
            Keys keys = seed % 2 == 0 ? new Keys(seed) : Keys.colliding(seed, 3);
            TinyWorld world = new TinyWorld(seed, 0, 8 + random.nextInt(30));
            recordHistory(new LocalTenant(keys, memory), world);
            for (int i = 0; i < 400; i++) {
                List<Identifier> asked = Stream.generate(world::identifier)
                        .limit(1 + random.nextInt(4))
                        .map(Identifier::of)
                        .toList();
                String id = new ProfileIds(keys).text(1 + random.nextInt(30));
                race(reads -> reads.resolve(asked, true), Resolution::asOf);
                race(reads -> reads.profile(id, true), ProfileAnswer::asOf);
                race(reads -> reads.explain(asked.getFirst(), asked.getLast()), Explanation::asOf);
                race(reads -> reads.links(asked.getFirst()), ProfileLinks::asOf);
            }
            atPosition.forEach(LocalTenant::close);
            atPosition.clear();
        }
        assertThat(overtaken).isPositive().isLessThan(movedAhead);
    }

    @Test
    void soDoesEveryPageOfHeldPairs() {
        for (int seed = 0; seed < SEEDS; seed++) {
            random = new Random(seed);
            TinyWorld world = new TinyWorld(seed, 0, 8 + random.nextInt(30));
            recordHistory(new LocalTenant(new Keys(seed), new Memory()), world);
            for (int i = 0; i < 400; i++) {
                Identifier only = i % 2 == 0 ? null : Identifier.of(world.identifier());
                int limit = 1 + random.nextInt(5);
                race(reads -> reads.held(only, null, limit), HeldPage::asOf);
            }
            atPosition.forEach(LocalTenant::close);
            atPosition.clear();
        }
        assertThat(movedAhead).isPositive();
    }

    private void recordHistory(LocalTenant tenant, TinyWorld world) {
        while (atPosition.size() < POSITIONS) {
            atPosition.add(tenant.restoredCopy());
            Event event = world.next();
            String[] identifiers = event.identifiers().toArray(String[]::new);
            tenant.apply(LocalTenant.event(Op.valueOf(event.op().name()), event.id(), event.ts(), identifiers));
        }
        tenant.close();
    }

    private <R> void race(Function<ReadPlanner, ScatterGather<R>> read, ToLongFunction<R> asOf) {
        int position = random.nextInt(POSITIONS - FURTHEST_AHEAD);
        ScatterGather<R> gather =
                read.apply(new ReadPlanner(atPosition.getFirst().keys, LocalTenant.THREE_SHARDS, position));
        for (var round = gather.nextRound(); !round.isEmpty(); round = gather.nextRound()) {
            round.forEach((shard, question) ->
                    atPosition.get(position + random.nextInt(FURTHEST_AHEAD)).answer(gather, shard, question));
        }
        R answer;
        try {
            answer = gather.result();
        } catch (OvertakenException e) {
            overtaken++;
            return;
        }
        int shown = (int) asOf.applyAsLong(answer);
        movedAhead += shown > position ? 1 : 0;
        assertThat(shown).isGreaterThanOrEqualTo(position);
        assertThat(answer).isEqualTo(atPosition.get(shown).read(read));
    }
}
