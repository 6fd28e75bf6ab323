package io.idgraph.graph.rules;

import static io.idgraph.graph.rules.LocalTenant.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.draft.Work;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.graph.policy.WeakJoins;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.result.Decided;
import io.idgraph.graph.result.Effects;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.table.Keys;
import io.idgraph.graph.table.Memory;
import io.idgraph.wire.ByteWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that takes the short way must have the very bytes of one that does not. */
class PlainLinksTest {
    private static final int SEEDS = Integer.getInteger("idgraph.seeds", 60) * 25;
    private static final long START = 1_767_225_600_000L;
    private static final List<String> TYPES = List.of("login", "email", "phone", "device", "cookie");
    private static final List<Op> OTHER_OPS =
            List.of(Op.UNLINK, Op.UNLINK, Op.BLOCK, Op.UNBLOCK, Op.ERASE, Op.RELEASE, Op.HOLD, Op.EXPIRE, Op.EXPIRE);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  |                                    | cookie:a
        true  |                                    | login:a email:a@x.com phone:+447700900123 device:a cookie:a
        true  | login:a cookie:a                   | login:a cookie:b
        true  | login:a cookie:a                   | login:a email:a@x.com cookie:a
        true  | login:a email:a@x.com;login:a cookie:a | login:a email:a@x.com cookie:a
        true  | cookie:a                           | login:a email:a@x.com cookie:a
        true  | cookie:a;login:a                   | login:a cookie:a
        false | login:a email:a@x.com              | login:a email:b@x.com
        false | login:a cookie:a                   | login:b cookie:a
        false | login:a cookie:a;email:a@x.com     | login:a email:a@x.com
        false |                                    | login:a crm:a
        """)
    void theUsualLinksArePlain(boolean isPlain, String earlier, String next) {
        var tenant = new LocalTenant();
        Stream.ofNullable(earlier)
                .flatMap(links -> Stream.of(links.split(";", -1)))
                .forEach(each -> tenant.apply(link(START, each.split(" ", -1))));
        EventCursor event =
                EventBatch.of(List.of(link(START, next.split(" ", -1)))).cursor();
        event.next();
        long[] keys = IntStream.range(0, event.identifierCount())
                .mapToLong(i -> tenant.keys.identifier(event.identifier(i).packed()))
                .toArray();

        long handle = new PlainLinks(new Changes.Writer(), new Effects.Writer())
                .apply(tenant.home, tenant.slice, event, keys, new Work());

        assertThat(handle != Slice.NO_HANDLE).isEqualTo(isPlain);
        tenant.close();
    }

    /** Random logs seldom have these. Each event is a second after the one before, and an unlink is a day ahead. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "link login:a cookie:a;expire cookie:a;link login:b cookie:a",
                "link login:a cookie:a;expire login:a;link login:b;link login:b cookie:a",
                "link cookie:a;link cookie:b;link cookie:a cookie:b;expire cookie:a;link login:a;link login:a cookie:b",
                "link login:a phone:+447700900123;link login:a email:a@x.com;expire phone:+447700900123;link email:a@x.com phone:+447700900124",
                "link device:a cookie:a;unlink device:a cookie:a;expire cookie:a;expire device:a;link device:a cookie:a"
            })
    void whatExpiryLeavesBehindCountsEitherWay(String story) {
        var quick = new LocalTenant();
        var full = new LocalTenant();
        List.of(quick, full).forEach(LocalTenant::allowIntroductions);
        long ts = START;
        for (String step : story.split(";", -1)) {
            String[] words = step.split(" ", -1);
            Op op = Op.valueOf(words[0].toUpperCase(Locale.ROOT));
            ts += 1000;
            Event event = LocalTenant.event(
                    op,
                    op == Op.EXPIRE ? words[1].substring(0, words[1].indexOf(':')) : "e" + ts,
                    op == Op.UNLINK ? ts + Duration.ofDays(1).toMillis() : ts,
                    Arrays.copyOfRange(words, 1, words.length));
            requireSameResult(quick, full, event, step);
        }

        assertThat(quick.state()).isEqualTo(full.state());
        List.of(quick, full).forEach(LocalTenant::close);
    }

    @Test
    void shoppersLeaveTheSameBytesEitherWay() {
        var memory = new Memory();
        for (int seed = 0; seed < SEEDS; seed++) {
            var shop = new Shop(seed, memory);
            for (int step = 0; step < 150; step++) {
                shop.takeStep(step);
            }
            shop.finish();
        }
    }

    private static void requireSameResult(LocalTenant quick, LocalTenant full, Event event, String where) {
        var batch = EventBatch.of(List.of(event));
        assertThat(bytesOf(quick.apply(batch)))
                .as("%s: %s", where, event)
                .isEqualTo(bytesOf(Rules.decideWithoutPlainLinks(full.home, full.slice, batch)));
    }

    private static byte[] bytesOf(Decided decided) {
        return new ByteWriter()
                .add(decided.outcomes()::writeTo)
                .blob(decided.changes())
                .blob(decided.effects())
                .toBytes();
    }

    /** Mostly people's own links, among a share of strangers' identifiers and other ops that differs by seed. */
    private static final class Shop {
        private final int seed;
        private final Random random;
        private final LocalTenant quick;
        private final LocalTenant full;
        private final int people;
        private final int cookiesEach;
        private final int troubleOneIn;

        Shop(int seed, Memory memory) {
            this.seed = seed;
            random = new Random(seed);
            Keys keys = seed % 5 == 1 ? Keys.colliding(seed, 8) : new Keys(seed);
            quick = new LocalTenant(keys, memory);
            full = new LocalTenant(keys, memory);
            people = seed % 10 == 0 ? 1 : 2 + random.nextInt(60);
            cookiesEach = people == 1 ? 1000 : 1 + random.nextInt(5);
            troubleOneIn = people == 1 ? 1000 : 3 << random.nextInt(4);
        }

        void takeStep(int step) {
            if (step % 50 == 0 && random.nextBoolean()) {
                PolicyChange change = anyPolicy(step == 0);
                int giantLine = random.nextInt(4) == 0 ? 1 + random.nextInt(6) : 1024;
                for (LocalTenant tenant : List.of(quick, full)) {
                    tenant.home.changePolicy(change);
                    tenant.home.giantLine().moveTo(giantLine);
                }
            }
            requireSameResult(quick, full, nextEvent(START + step * 1000L - random.nextInt(20_000)), "seed " + seed);
            if (random.nextInt(10) == 0) {
                assertThat(quick.repair()).isEqualTo(full.repair());
            }
            if (step % 50 == 49) {
                assertThat(quick.state()).as("seed %d", seed).isEqualTo(full.state());
            }
        }

        void finish() {
            quick.close();
            full.close();
        }

        private PolicyChange anyPolicy(boolean isFirst) {
            Map<String, Integer> limits = new HashMap<>();
            TYPES.forEach(
                    type -> limits.put(type, random.nextInt(3) == 0 ? Integer.valueOf(1 + random.nextInt(3)) : null));
            List<String> weak = random.nextBoolean()
                    ? List.of("cookie", "device", "phone")
                    : TYPES.stream().filter(_ -> random.nextBoolean()).toList();
            int size = random.nextInt(4) == 0 ? 1 + random.nextInt(8) : 1000;
            return new PolicyChange(size, limits, weak, random.nextInt(4) > 0, null, null)
                    .withEmails(random.nextInt(4) > 0, isFirst ? Boolean.valueOf(random.nextInt(4) > 0) : null)
                    .withWeakJoins(WeakJoins.values()[random.nextInt(WeakJoins.values().length)]);
        }

        private Event nextEvent(long ts) {
            int person = random.nextInt(people);
            List<Identifier> named = new ArrayList<>();
            for (int wanted = 1 + random.nextInt(4); named.size() < wanted; ) {
                Identifier next = anyOf(isTrouble() ? random.nextInt(people) : person);
                if (named.stream().map(Identifier::canonical).noneMatch(next.canonical()::equals)) {
                    named.add(next);
                }
            }
            Op op = isTrouble() ? OTHER_OPS.get(random.nextInt(OTHER_OPS.size())) : Op.LINK;
            if (op == Op.EXPIRE) {
                String type = named.getFirst().countsAs().type();
                named.removeIf(each -> !each.countsAs().type().equals(type));
                return new Event(op, type, ts - 20_000, named);
            }
            if (op != Op.LINK && named.size() >= op.fewestIdentifiers()) {
                return new Event(op, "op" + ts, ts, named);
            }
            int flags = random.nextInt(6) == 0 ? Flags.CONFIRMED : isTrouble() ? Flags.UNSURE : Flags.NONE;
            return new Event(Op.LINK, random.nextBoolean() ? "e" + random.nextInt(9) : null, ts, named, flags);
        }

        private Identifier anyOf(int person) {
            String second = isTrouble() ? "2" : "";
            String text = switch (random.nextInt(12)) {
                case 0, 1, 2, 3 -> "login:u" + person;
                case 4, 5 -> "email:p" + person + "@example" + second + ".com";
                case 6 -> "phone:+44770090" + (1000 + person) + second;
                case 7 -> (isTrouble() ? "crm:" : "device:") + "d" + person;
                default -> "cookie:c" + person + "-" + random.nextInt(cookiesEach);
            };
            Identifier identifier =
                    Normaliser.of(quick.home.policy().spelling()).parse(text);
            return isTrouble() ? identifier.canonical() : identifier;
        }

        private boolean isTrouble() {
            return random.nextInt(2 * troubleOneIn) == 0;
        }
    }
}
