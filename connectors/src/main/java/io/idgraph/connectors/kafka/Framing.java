package io.idgraph.connectors.kafka;

import io.idgraph.client.Result;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Takes off what producers put before a record's JSON. */
final class Framing {
    static final Result NOT_JSON = Result.refused(
            "not_json", "the value has Schema Registry's framing around Avro or Protobuf; only JSON can be read");

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    /** A zero byte, and the schema's ID. */
    private static final int REGISTRY_BYTES = 5;

    private Framing() {}

    /** Null for a value in one of Schema Registry's binary formats. */
    static byte @Nullable [] unwrap(byte[] value) {
        if (value.length > REGISTRY_BYTES && value[0] == 0) {
            return value[REGISTRY_BYTES] == '{' ? Arrays.copyOfRange(value, REGISTRY_BYTES, value.length) : null;
        }
        boolean isMarked = Arrays.mismatch(value, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length;
        return isMarked ? Arrays.copyOfRange(value, BYTE_ORDER_MARK.length, value.length) : value;
    }
}
