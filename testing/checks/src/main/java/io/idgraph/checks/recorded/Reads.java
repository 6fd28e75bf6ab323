package io.idgraph.checks.recorded;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.testkit.history.ProfileView;
import io.idgraph.testkit.history.Promise;
import io.idgraph.testkit.history.Read;
import io.idgraph.testkit.http.Answers;
import io.idgraph.testkit.http.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds answered reads to the history. */
record Reads(Recording recording) {
    void add(Exchange call, long asOf) {
        recording.count(call.kind() + " reads");
        Read.Answer answer = answerOf(call);
        judgeForm(call, answer, asOf);
        List<JsonNode> asked = call.positionsAsked();
        List<String> errors = call.errors();
        long atLeast = Read.LATEST;
        for (int i = 0; i < asked.size(); i++) {
            if (asked.get(i).isNumber()) {
                boolean failed = i < errors.size() && !errors.get(i).isEmpty();
                atLeast = Math.max(atLeast, failed ? 0 : asked.get(i).asLong());
            }
        }
        if (atLeast != Read.LATEST) {
            recording.history.add(new Read(call.span(), atLeast, asOf, answer));
        }
        if (asked.stream().allMatch(JsonNode::isNumber)) {
            recording.count("at_least answers with status " + call.status());
        } else {
            recording.history.add(new Read(call.span(), Read.LATEST, asOf, answer));
        }
    }

    private static Read.Answer answerOf(Exchange call) {
        JsonNode question = call.question();
        var response = new Response(call.status(), call.text().getBytes(UTF_8));
        return switch (call.kind()) {
            case "resolve" ->
                Answers.resolvedOne(question.path("identifier").asText(), response)
                        .answer();
            case "resolve-many" ->
                Answers.resolvedAll(Answers.list(question.path("identifiers"), JsonNode::asText), response)
                        .answer();
            case "resolve-across" -> lookupsWithoutErrors(call);
            case "profile" ->
                Answers.byId(question.path("id").asText(), response).answer();
            case "explain" ->
                Answers.explained(
                                question.path("from").asText(),
                                question.path("to").asText(),
                                response)
                        .answer();
            case "export" -> Answers.export(response).answer();
            default -> Answers.counts(response).answer();
        };
    }

    private static Read.Resolved lookupsWithoutErrors(Exchange call) {
        var identifiers = new ArrayList<String>();
        var profiles = new ArrayList<@Nullable ProfileView>();
        JsonNode answers = call.answer().path("profiles");
        for (int i = 0; i < answers.size(); i++) {
            if (!answers.get(i).has("error")) {
                identifiers.add(call.question()
                        .path("lookups")
                        .path(i)
                        .path("identifier")
                        .asText());
                profiles.add(answers.get(i).isNull() ? null : Answers.profile(answers.get(i)));
            }
        }
        return new Read.Resolved(identifiers, profiles);
    }

    private void judgeForm(Exchange call, Read.Answer answer, long asOf) {
        Stream<ProfileView> profiles = switch (answer) {
            case Read.Resolved resolved -> resolved.profiles().stream().filter(Objects::nonNull);
            case Read.ById byId -> Stream.ofNullable(byId.profile());
            default -> Stream.empty();
        };
        boolean members = call.question().path("members").asBoolean();
        recording.require(
                Promise.PREFIX,
                profiles.allMatch(profile -> (profile.members() != null) == members),
                () -> call + " should list members only if asked");
        recording.require(
                Promise.PREFIX,
                call.answer()
                        .path("profiles")
                        .valueStream()
                        .allMatch(each -> each.path("as_of").asLong(asOf) == asOf),
                () -> call + " has several positions");
        if (call.answer().has("redirected_from")) {
            recording.count("redirects");
        }
    }
}
