package io.idgraph.testkit.field;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.testkit.Workers;
import io.idgraph.testkit.http.Api;
import io.idgraph.testkit.http.Request;
import io.idgraph.testkit.http.Response;
import io.idgraph.testkit.traffic.Population;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes people in the tenants of field traffic, and erases them two seconds later. It is meant to run beside that traffic. */
public final class ErasureBench {
    private static final int TURNS_PER_SECOND = 20;
    private static final int COOKIES = 4;

    private record Person(String tenant, UUID id, long ts) {
        String links() {
            return IntStream.range(0, COOKIES)
                    .mapToObj(cookie -> event("\"ts\":" + ts, ",\"cookie:" + cookie + "." + id + "\""))
                    .collect(Collectors.joining());
        }

        String erasure() {
            return event("\"op\":\"erase\",\"id\":\"request\"", "");
        }

        private String event(String fields, String others) {
            return "{\"tenant\":\"" + tenant + "\"," + fields + ",\"identifiers\":[\"login:" + id + "\"" + others
                    + "]}\n";
        }
    }

    private final Api api;
    private final Population population;
    private final int peoplePerTurn;
    private final Queue<List<Person>> present = new ConcurrentLinkedQueue<>();
    private final LongAdder erased = new LongAdder();
    private final LongAdder wrong = new LongAdder();

    public ErasureBench(Api api, Population population, double perSecond) {
        this.api = api;
        this.population = population;
        peoplePerTurn = (int) Math.ceil(perSecond / TURNS_PER_SECOND);
    }

    public Map<String, Object> run(int seconds) throws IOException {
        api.require(Request.tenant(population.tenants().getLast().name()));
        for (int turn = 0; turn < 2 * TURNS_PER_SECOND; turn++) {
            present.add(arrive());
        }
        var workers = new Workers();
        var _ = new Turns(workers, TURNS_PER_SECOND, seconds, _ -> present.add(arrive()));
        var erasures = new Turns(workers, TURNS_PER_SECOND, seconds, _ -> erase());
        workers.join();
        Map<String, Object> figures = new LinkedHashMap<>();
        figures.put("erasures", erased.sum());
        figures.put("erase_p50_ms", erasures.millisAt(50));
        figures.put("erase_p99_ms", erasures.millisAt(99));
        figures.put("correct", wrong.sum() == 0);
        return figures;
    }

    private List<Person> arrive() throws IOException {
        List<Person> people = Stream.generate(UUID::randomUUID)
                .limit(peoplePerTurn)
                .map(id -> new Person(
                        population.pick(id.getLeastSignificantBits()).name(), id, System.currentTimeMillis()))
                .toList();
        send(people, Person::links);
        return people;
    }

    private void erase() throws IOException {
        List<Person> waiting = present.poll();
        List<Person> people = waiting != null ? waiting : arrive();
        Response answer = send(people, Person::erasure);
        erased.add(people.size());
        wrong.add(people.size() - answer.count("\"removed\":" + (COOKIES + 1)) - answer.count("\"duplicate\""));
    }

    private Response send(List<Person> people, Function<Person, String> events) throws IOException {
        var request = Request.eventsOfManyTenants(
                people.stream().map(events).collect(Collectors.joining()).getBytes(UTF_8));
        Response answer;
        do {
            answer = api.require(request);
        } while (answer.lastNumber("retry") > 0);
        return answer;
    }
}
