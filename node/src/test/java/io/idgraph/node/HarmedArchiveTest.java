package io.idgraph.node;

import static io.idgraph.node.ArchiveScenes.ALL;
import static io.idgraph.node.ArchiveScenes.add;
import static io.idgraph.node.ArchiveScenes.createKey;
import static io.idgraph.node.ArchiveScenes.delete;
import static io.idgraph.node.ArchiveScenes.erase;
import static io.idgraph.node.ArchiveScenes.objects;
import static io.idgraph.node.ArchiveScenes.revoke;
import static io.idgraph.node.ArchiveScenes.served;
import static io.idgraph.node.ArchiveScenes.settle;
import static io.idgraph.node.ArchiveScenes.shopAt;
import static io.idgraph.node.ArchiveScenes.verify;
import static io.idgraph.node.ArchiveScenes.withYes;
import static io.idgraph.node.ArchiveScenes.works;
import static io.idgraph.node.RestoreFixture.URL;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RestoreRequest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whichever object is lost or damaged, a restore is exact or stops, {@code verify} knows, and the running cluster mends it. */
class HarmedArchiveTest {
    private static final String[] PEOPLE =
            IntStream.range(0, 12).mapToObj(i -> "p" + i).toArray(String[]::new);

    private final RestoreFixture source = new RestoreFixture();
    private long early;

    static IntStream seeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("seeds", 2));
    }

    @BeforeEach
    void archive() {
        source.tenant("shop", 1);
        early = add(source, "shop", Arrays.copyOf(PEOPLE, 6));
        source.archive();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, true", "0, false", "2, false"})
    void lostRemovalsAreNoticedAndWrittenAgain(int which, boolean isMissing) {
        IntStream.range(0, 3).forEach(i -> erase(source, "shop", PEOPLE[i]));
        source.snapshotAll();
        harm(source, objects(source, "/removals/").get(which), isMissing);

        assertThat(verify(source, null)).anyMatch(flaw -> flaw.contains("removals"));
        settle(source);
        assertThat(verify(source, null)).isEmpty();
        RestoreFixture target = withoutLog();
        target.restore(shopAt(early));
        assertThat(served(target, "shop", PEOPLE)).containsExactly("p3", "p4", "p5");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostRemovalsStopARestoreUntilTheOperatorAcceptsThat(boolean isMissing) {
        IntStream.range(0, 3).forEach(i -> erase(source, "shop", PEOPLE[i]));
        RestoreFixture target = withoutLog();
        harm(target, objects(target, "/removals/").get(1), isMissing);

        assertThat(verify(target, URL)).anyMatch(flaw -> flaw.contains("removals"));
        assertThat(List.of(target.failureOf(shopAt(early)), target.failureOf(withYes(shopAt(early)))))
                .allSatisfy(failure -> assertThat(failure).contains("removals", "--accept-lost-erasures"));
        assertThat(target.run(shopAt(early).acceptingLostErasures())
                        .results()
                        .getFirst()
                        .losses())
                .singleElement()
                .asString()
                .contains("removals");
        assertThat(served(target, "shop", PEOPLE)).containsExactly("p1", "p3", "p4", "p5");
    }

    @Tag("long")
    @ParameterizedTest
    @MethodSource("seeds")
    void noSingleObjectMakesARestoreWrong(int seed) {
        live(new Random(seed));
        List<String> present = served(source, "shop", PEOPLE);
        List<String> earlier = served(source, "shop", Arrays.copyOf(PEOPLE, 6));

        for (String object : source.store().names()) {
            for (boolean isMissing : List.of(false, true)) {
                RestoreFixture target = source.elsewhere();
                harm(target, object, isMissing);
                boolean seemsSound = verify(target, URL).isEmpty();
                String what = (isMissing ? "without " : "with damaged ") + object;
                String refusal = target.failureOf(RestoreRequest.ofOne(URL, "shop", early, "before", 0));
                if (refusal == null) {
                    assertThat(served(target, "before", PEOPLE)).as(what).isEqualTo(earlier);
                } else if (!refusal.contains(
                        "does not reach back that far")) { // That is how pruning leaves an archive.
                    assertThat(seemsSound).as(what).isFalse();
                }
                if (target.failureOf(ALL) == null) {
                    assertThat(served(target, "shop", PEOPLE)).as(what).isEqualTo(present);
                    assertThat(works(target, "kept")).as(what).isTrue();
                } else {
                    assertThat(seemsSound).as(what).isFalse();
                }
                assertThat(works(target, "leaked")).as(what).isFalse();
                assertThat(target.exists("leaver")).as(what).isFalse();
            }
        }
    }

    @Tag("long")
    @ParameterizedTest
    @MethodSource("seeds")
    void afterACheckThePresentCanBeRestoredWhateverWasHarmed(int seed) {
        var random = new Random(seed);
        live(random);
        for (int round = 0; round < 15; round++) {
            add(source, "shop", "newcomer" + round);
            List<String> objects = source.store().names().stream()
                    .filter(name -> !name.endsWith("/claim"))
                    .toList();
            String object = objects.get(random.nextInt(objects.size()));
            harm(source, object, random.nextBoolean());
            verify(source, null);
            settle(source);

            RestoreFixture target = source.elsewhere();
            assertThat(target.failureOf(ALL)).as(object).isNull();
            assertThat(target.export(target.find("shop"))).as(object).isEqualTo(source.export(source.find("shop")));
        }
    }

    /** It ends with a snapshot, since nothing can show that the very last object is missing. */
    private void live(Random random) {
        source.tenant("leaver", 1);
        List.of("kept", "leaked").forEach(key -> createKey(source, key));
        List<Runnable> steps = new ArrayList<>(
                List.of(() -> revoke(source, "leaked"), () -> delete(source, "leaver"), source::snapshotAll));
        IntStream.range(6, 12).forEach(i -> steps.add(() -> add(source, "shop", PEOPLE[i])));
        random.ints(4, 0, 8).forEach(i -> steps.add(() -> erase(source, "shop", PEOPLE[i])));
        Collections.shuffle(steps, random);
        steps.forEach(Runnable::run);
        source.snapshotAll();
    }

    /** As when it has been pruned. */
    private RestoreFixture withoutLog() {
        RestoreFixture target = source.elsewhere();
        objects(target, "/log/").forEach(target.store()::lose);
        return target;
    }

    private static void harm(RestoreFixture at, String object, boolean isMissing) {
        if (isMissing) {
            at.store().lose(object);
        } else {
            at.store().damage(object);
        }
    }
}
