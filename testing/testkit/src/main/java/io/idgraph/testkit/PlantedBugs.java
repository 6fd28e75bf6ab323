package io.idgraph.testkit;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * The bugs in a module's {@code src/test/planted-bugs}, in code that the simulator does not reach. They have the
 * simulator's form, and their third line names the test that catches them, and its number if it takes one.
 */
public final class PlantedBugs {
    private PlantedBugs() {}

    public static List<Path> ofThisModule() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/planted-bugs"))) {
            return files.sorted().toList();
        }
    }

    /** Compiles the bug into the folder {@code classes}, runs its test, and returns what that throws. */
    public static Throwable failureOf(Path bug, Path classes, Class<?>... tests)
            throws IOException, ReflectiveOperationException {
        List<String> lines = Files.readAllLines(bug);
        compile(lines, classes);
        String[] call = lines.get(2).split(" ");
        Class<?> owner = Stream.of(tests)
                .filter(test -> named(call[0], test).findAny().isPresent())
                .findFirst()
                .orElseThrow();
        Class<?> faulty = new WithBug(classes).loadClass(owner.getName());
        Constructor<?> constructor = faulty.getDeclaredConstructor();
        constructor.setAccessible(true);
        Object instance = constructor.newInstance();
        Method test = named(call[0], faulty).findFirst().orElseThrow();
        test.setAccessible(true);
        runAll("BeforeEach", instance);
        try {
            test.invoke(instance, Stream.of(call).skip(1).map(Integer::valueOf).toArray());
        } catch (InvocationTargetException e) {
            try {
                runAll("AfterEach", instance);
            } catch (InvocationTargetException afterwards) {
                // As in JUnit: a test that stopped halfway may leave things that its clean-up objects to.
                e.getTargetException().addSuppressed(afterwards.getTargetException());
            }
            return e.getTargetException();
        }
        runAll("AfterEach", instance);
        throw new AssertionError(call[0] + " passes with " + bug.getFileName());
    }

    private static void runAll(String annotation, Object tests) throws ReflectiveOperationException {
        for (Method method : tests.getClass().getDeclaredMethods()) {
            if (Stream.of(method.getAnnotations())
                    .anyMatch(each -> each.annotationType().getSimpleName().equals(annotation))) {
                method.setAccessible(true);
                method.invoke(tests);
            }
        }
    }

    private static Stream<Method> named(String name, Class<?> tests) {
        return Stream.of(tests.getDeclaredMethods())
                .filter(method -> method.getName().equals(name));
    }

    private static void compile(List<String> bug, Path classes) throws IOException {
        Path source = Path.of("..", bug.get(1));
        String original = Arrays.stream(marked(bug, "-").strip().split("\\s+"))
                .map(Pattern::quote)
                .collect(joining("\\s*"));
        Matcher places = Pattern.compile(original).matcher(Files.readString(source));
        if (places.results().count() != 1) {
            throw new AssertionError("The lines to replace do not stand exactly once in " + source);
        }
        Path edited = Files.writeString(
                classes.resolve(source.getFileName()), places.replaceFirst(Matcher.quoteReplacement(marked(bug, "+"))));
        String classPath = System.getProperty("java.class.path");
        String[] arguments = {"-proc:none", "-cp", classPath, "-d", classes.toString(), edited.toString()};
        if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) != 0) {
            throw new AssertionError(source + " does not compile with the bug");
        }
    }

    private static String marked(List<String> lines, String mark) {
        return lines.stream()
                .filter(line -> line.startsWith(mark))
                .map(line -> line.substring(1))
                .collect(joining("\n"));
    }

    /** Loads this project's classes afresh, with the faulty ones in place of the real ones. */
    private static final class WithBug extends ClassLoader {
        private final Path faulty;

        WithBug(Path faulty) {
            super(PlantedBugs.class.getClassLoader());
            this.faulty = faulty;
        }

        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith("io.idgraph.")) {
                return super.loadClass(name, resolve);
            }
            synchronized (getClassLoadingLock(name)) {
                Class<?> loaded = findLoadedClass(name);
                return loaded != null ? loaded : define(name);
            }
        }

        private Class<?> define(String name) throws ClassNotFoundException {
            String file = name.replace('.', '/') + ".class";
            try (InputStream in = Files.exists(faulty.resolve(file))
                    ? Files.newInputStream(faulty.resolve(file))
                    : getResourceAsStream(file)) {
                if (in == null) {
                    throw new ClassNotFoundException(name);
                }
                byte[] bytes = in.readAllBytes();
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
