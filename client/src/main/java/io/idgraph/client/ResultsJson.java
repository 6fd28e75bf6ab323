package io.idgraph.client;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads the answer to a write. Nearly every result is a status and a position, perhaps with a profile, for which data binding is several times too slow. */
final class ResultsJson {
    private static final Map<String, Result.Status> STATUSES =
            Arrays.stream(Result.Status.values()).collect(Collectors.toMap(Result.Status::label, status -> status));

    private ResultsJson() {}

    static List<Result> read(byte[] answer) {
        List<Result> results = new ArrayList<>();
        try (JsonParser json = Json.MAPPER.createParser(answer)) {
            require(json.nextToken() == JsonToken.START_OBJECT);
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                if (json.nextToken() == JsonToken.START_ARRAY && field.equals("results")) {
                    while (json.nextToken() != JsonToken.END_ARRAY) {
                        results.add(readOne(json, answer));
                    }
                } else {
                    json.skipChildren();
                }
            }
            return results;
        } catch (IOException e) {
            throw IdgraphException.unreadable(e);
        }
    }

    private static Result readOne(JsonParser json, byte[] answer) throws IOException {
        require(json.currentToken() == JsonToken.START_OBJECT);
        int start = (int) json.currentTokenLocation().getByteOffset();
        Result.Status status = null;
        long position = 0;
        String profileId = null;
        long version = 0;
        String profileOf = null;
        boolean hasMore = false;
        for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
            JsonToken value = json.nextToken();
            if (value == JsonToken.VALUE_STRING && field.equals("status")) {
                status = STATUSES.get(json.getText());
            } else if (value == JsonToken.VALUE_NUMBER_INT && field.equals("position")) {
                position = json.getLongValue();
            } else if (value == JsonToken.VALUE_STRING && field.equals("profile_id")) {
                profileId = json.getText();
            } else if (value == JsonToken.VALUE_NUMBER_INT && field.equals("version")) {
                version = json.getLongValue();
            } else if (value == JsonToken.VALUE_STRING && field.equals("profile_of")) {
                profileOf = json.getText();
            } else {
                hasMore = true;
                json.skipChildren();
            }
        }
        if (status != null && !hasMore) {
            return new Result(
                    status, position, null, null, List.of(), List.of(), false, 0, List.of(), profileId, version,
                    profileOf);
        }
        int end = (int) json.currentTokenLocation().getByteOffset() + 1;
        require(start >= 0);
        return Json.MAPPER.readValue(answer, start, end - start, Result.class);
    }

    private static void require(boolean isAsExpected) throws IOException {
        if (!isAsExpected) {
            throw new IOException("the answer is no list of results");
        }
    }
}
