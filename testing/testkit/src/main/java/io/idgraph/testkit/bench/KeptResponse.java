package io.idgraph.testkit.bench;

import io.idgraph.testkit.http.Response;
import java.util.Arrays;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** A response held compressed, so that tens of millions of results fit in memory and none is parsed while timing. */
record KeptResponse(int status, int length, byte[] deflated) {
    private static final ThreadLocal<Deflater> DEFLATER =
            ThreadLocal.withInitial(() -> new Deflater(Deflater.BEST_SPEED));
    private static final int GROWTH_ALLOWANCE = 64;

    static KeptResponse of(Response response) {
        Deflater deflater = DEFLATER.get();
        deflater.reset();
        deflater.setInput(response.body());
        deflater.finish();
        byte[] room = new byte[response.body().length + GROWTH_ALLOWANCE];
        int used = deflater.deflate(room);
        return new KeptResponse(response.status(), response.body().length, Arrays.copyOf(room, used));
    }

    Response open() {
        try (var inflater = new Inflater()) {
            inflater.setInput(deflated);
            byte[] body = new byte[length];
            inflater.inflate(body);
            return new Response(status, body);
        } catch (DataFormatException e) {
            throw new IllegalStateException(e);
        }
    }
}
