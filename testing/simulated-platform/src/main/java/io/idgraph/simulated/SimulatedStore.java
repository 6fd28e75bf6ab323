package io.idgraph.simulated;

import io.idgraph.platform.Loop;
import io.idgraph.platform.ObjectStore;
import io.idgraph.platform.ObjectStore.Draft;
import io.idgraph.platform.StoreException;
import io.idgraph.platform.StoreException.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An object store that all machines of a world share, and that outlasts them. Calls overtake each other. */
public final class SimulatedStore {
    private static final long SILENCE_MILLIS = 2_000;

    private final World world;
    private final NavigableMap<String, byte[]> share = new TreeMap<>();
    private NavigableMap<String, byte[]> objects = share;
    private final Set<Draft> drafts = new LinkedHashSet<>();
    private long draftsOpened;
    private @Nullable Hold hold;
    private boolean isMounted = true;
    private boolean full;
    private boolean refusesDeletes;
    private boolean refusesAborts;
    private Predicate<String> coldNames = _ -> false;
    private Predicate<String> refusedNames = _ -> false;
    private boolean unreachable;
    private double failureRate;
    private int delayMillisMax = 20;
    private long calls;

    SimulatedStore(World world) {
        this.world = world;
    }

    /** A full store takes no new object, and does all else. */
    public void setFull(boolean full) {
        this.full = full;
    }

    public void setRefusesDeletes(boolean refuses) {
        refusesDeletes = refuses;
    }

    public void setRefusesAborts(boolean refuses) {
        refusesAborts = refuses;
    }

    /** It is full for these names alone. */
    public void refuse(Predicate<String> names) {
        refusedNames = names;
    }

    /** As a lifecycle rule does that moves objects to a cold storage class. */
    public void freeze(Predicate<String> names) {
        coldNames = names;
    }

    public void setUnreachable(boolean unreachable) {
        this.unreachable = unreachable;
    }

    /** In its place is then an empty directory, which takes writes. */
    public void setMounted(boolean isMounted) {
        this.isMounted = isMounted;
        objects = isMounted ? share : new TreeMap<>();
    }

    /** This share of calls fails, half of them after taking effect. */
    public void setFailureRate(double rate) {
        failureRate = rate;
    }

    /** Each way of a call takes up to this long. */
    public void setDelayMillisMax(int millis) {
        delayMillisMax = millis;
    }

    /** The calls of an upload. One without a draft has only the second. */
    public enum Step {
        OPEN,
        WRITE
    }

    /** Keeps the next such call on its way, without an answer, until it is released. */
    public Hold holdNext(Step step, Predicate<String> names) {
        hold = new Hold(step, names);
        return hold;
    }

    /** A call that is held back, as by a proxy or a file server. */
    public final class Hold {
        private final Step step;
        private final Predicate<String> names;
        private @Nullable Runnable call;

        private Hold(Step step, Predicate<String> names) {
            this.step = step;
            this.names = names;
        }

        public boolean hasCall() {
            return call != null;
        }

        public void release() {
            world.schedule(0, Objects.requireNonNull(call));
        }
    }

    public List<Draft> drafts() {
        return List.copyOf(drafts);
    }

    /** Sorted. */
    public List<String> names() {
        return List.copyOf(objects.keySet());
    }

    public byte[] contentOf(String name) {
        return Objects.requireNonNull(objects.get(name)).clone();
    }

    public long calls() {
        return calls;
    }

    /** Flips one bit. */
    public void damage(String name) {
        byte[] bytes = bytesOf(name).clone();
        bytes[world.random().nextInt(bytes.length)] ^=
                (byte) (1 << world.random().nextInt(Byte.SIZE));
        objects.put(name, bytes);
    }

    public void cutShort(String name) {
        byte[] bytes = bytesOf(name);
        objects.put(name, Arrays.copyOf(bytes, world.random().nextInt(bytes.length)));
    }

    public void lose(String name) {
        Objects.requireNonNull(objects.remove(name), name);
    }

    /** For a cluster in another world that is to be restored from this store. */
    public void copyTo(SimulatedStore other) {
        other.objects.putAll(objects);
    }

    ObjectStore openOn(Loop loop) {
        return new ObjectStore() {
            @Override
            public CompletableFuture<Boolean> create(String name, byte[] bytes) {
                return upload(Step.WRITE, name, loop, () -> add(name, bytes));
            }

            @Override
            public CompletableFuture<byte[]> get(String name) {
                return call(loop, () -> find(name));
            }

            @Override
            public CompletableFuture<List<String>> list(String folder) {
                return call(loop, () -> childrenOf(folder));
            }

            @Override
            public CompletableFuture<Void> delete(String name) {
                return call(loop, () -> remove(name)).thenAccept(_ -> {});
            }

            @Override
            public CompletableFuture<Draft> open(String name) {
                return upload(Step.OPEN, name, loop, () -> begin(name));
            }

            @Override
            public CompletableFuture<Boolean> publish(Draft draft, byte[] bytes) {
                return upload(Step.WRITE, draft.name(), loop, () -> {
                    if (!end(draft)) {
                        throw draft.aborted();
                    }
                    return add(draft.name(), bytes);
                });
            }

            @Override
            public CompletableFuture<List<Draft>> drafts(String folder) {
                return call(
                        loop,
                        () -> drafts.stream()
                                .filter(draft -> isMounted && draft.folder().equals(folder))
                                .toList());
            }

            @Override
            public CompletableFuture<Void> abort(Draft draft) {
                return call(loop, () -> {
                            requireRight(refusesDeletes || refusesAborts);
                            return end(draft);
                        })
                        .thenAccept(_ -> {});
            }
        };
    }

    private byte[] bytesOf(String name) {
        return Objects.requireNonNull(objects.get(name), name);
    }

    private boolean add(String name, byte[] bytes) throws StoreException {
        if (full || refusedNames.test(name)) {
            throw new StoreException(Kind.FULL, "no space is left");
        }
        world.trace(Arrays.hashCode(bytes));
        return objects.putIfAbsent(name, bytes) == null;
    }

    /** One in the bare directory is not kept, so its upload fails. */
    private Draft begin(String name) {
        var draft = new Draft(name, String.valueOf(++draftsOpened));
        if (isMounted) {
            drafts.add(draft);
        }
        return draft;
    }

    private boolean end(Draft draft) {
        return isMounted && drafts.remove(draft);
    }

    private boolean remove(String name) throws StoreException {
        requireRight(refusesDeletes);
        return objects.remove(name) != null;
    }

    private static void requireRight(boolean isRefused) throws StoreException {
        if (isRefused) {
            throw new StoreException(Kind.UNREACHABLE, "access is denied");
        }
    }

    private byte[] find(String name) throws StoreException {
        if (!objects.containsKey(name)) {
            throw new StoreException(Kind.MISSING, name + " is missing");
        }
        if (coldNames.test(name)) {
            throw new StoreException(Kind.COLD, name + " is cold");
        }
        return bytesOf(name).clone();
    }

    private List<String> childrenOf(String folder) {
        List<String> children = new ArrayList<>();
        String name = objects.ceilingKey(folder);
        while (name != null && name.startsWith(folder)) {
            int slash = name.indexOf('/', folder.length());
            String child = slash < 0 ? name : name.substring(0, slash + 1);
            children.add(child.substring(folder.length()));
            name = objects.higherKey(slash < 0 ? name : child + Character.MAX_VALUE);
        }
        return children;
    }

    private <T> CompletableFuture<T> upload(Step step, String name, Loop loop, Effect<T> effect) {
        Hold held = hold;
        return held != null && !held.hasCall() && held.step == step && held.names.test(name)
                ? call(loop, effect, arrival -> held.call = arrival)
                : call(loop, effect);
    }

    private <T> CompletableFuture<T> call(Loop loop, Effect<T> effect) {
        return call(loop, effect, arrival -> world.schedule(delay(), arrival));
    }

    /** A call takes effect even if its process has died since. */
    private <T> CompletableFuture<T> call(Loop loop, Effect<T> effect, Consumer<Runnable> way) {
        calls++;
        var done = new CompletableFuture<T>();
        way.accept(() -> {
            try {
                requireAnswer();
                T result = effect.apply();
                requireAnswer();
                world.schedule(delay(), () -> loop.execute(() -> done.complete(result)));
            } catch (StoreException failure) {
                long delay = failure.kind() == Kind.UNREACHABLE ? world.random().nextLong(SILENCE_MILLIS) : delay();
                world.schedule(delay, () -> loop.execute(() -> done.completeExceptionally(failure)));
            }
        });
        return done;
    }

    private void requireAnswer() throws StoreException {
        if (unreachable || world.chance(failureRate / 2)) {
            throw new StoreException(Kind.UNREACHABLE, "it did not answer");
        }
    }

    private long delay() {
        return world.random().nextInt(delayMillisMax + 1);
    }

    private interface Effect<T> {
        T apply() throws StoreException;
    }
}
