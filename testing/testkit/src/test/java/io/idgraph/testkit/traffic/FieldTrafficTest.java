package io.idgraph.testkit.traffic;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.testkit.traffic.FieldTraffic.Event;
import io.idgraph.testkit.traffic.FieldTraffic.Mix;
import io.idgraph.testkit.traffic.Visit.Step;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FieldTrafficTest {
    private static final int EVENTS = 500_000;

    @Test
    void thePlainMixHasOnlyCookiesAndLogins() {
        assertThat(eventsOf(Mix.PLAIN).map(Event::step).distinct()).containsOnly(Step.ANONYMOUS, Step.LOGIN);
    }

    @Test
    void theOtherMixesHaveEveryStep() {
        assertThat(eventsOf(Mix.VARIED).map(Event::step).distinct())
                .containsOnly(
                        Step.ANONYMOUS,
                        Step.LOGIN,
                        Step.LOGIN_AND_EMAIL,
                        Step.LOGIN_AND_PHONE,
                        Step.GUEST,
                        Step.UNLINK);
        assertThat(eventsOf(Mix.REAL).map(Event::step).distinct())
                .containsOnly(Step.ANONYMOUS, Step.LOGIN, Step.TYPED_EMAIL, Step.TYPED_EMAIL_AND_PHONE);
    }

    @Test
    void oneEventInTenOfTheRealMixBeginsAVisitAndManyVisitsHaveNoOther() {
        var traffic = new FieldTraffic(new Population(1, "t", 10, 1000), Mix.REAL, 1, 0);
        var earlier = Stream.generate(traffic::nextEvent)
                .limit(EVENTS)
                .map(Event::visit)
                .collect(Collectors.toSet());

        var lengths = Stream.generate(traffic::nextEvent)
                .limit(EVENTS)
                .filter(event -> !earlier.contains(event.visit()))
                .collect(groupingBy(Event::visit, counting()));

        assertThat(lengths.size() / (double) EVENTS).isBetween(0.095, 0.11);
        assertThat(Collections.frequency(lengths.values(), 1L)).isGreaterThan(lengths.size() * 2 / 5);
    }

    @Test
    void oneCookieHasATenthOfTheVariedMix() {
        var byVisit = eventsOf(Mix.VARIED).collect(groupingBy(Event::visit, counting()));
        assertThat(Collections.max(byVisit.values()) / (double) EVENTS).isBetween(0.09, 0.11);
    }

    private static Stream<Event> eventsOf(Mix mix) {
        return Stream.generate(new FieldTraffic(new Population(1, "t", 10, 1000), mix, 1, 0)::nextEvent)
                .limit(EVENTS);
    }
}
