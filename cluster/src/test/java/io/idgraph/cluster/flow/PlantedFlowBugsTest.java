package io.idgraph.cluster.flow;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The simulator has no door and no floods, so {@link FlowControlTest} has to catch the bugs in {@code
 * src/test/planted-bugs}. They have the simulator's form, and their third line names the test.
 */
@Tag("long")
class PlantedFlowBugsTest {
    private static final String PACKAGE = Door.class.getPackageName();

    static List<Path> bugs() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/planted-bugs"))) {
            return files.sorted().toList();
        }
    }

    @ParameterizedTest
    @MethodSource("bugs")
    void itsTestCatches(Path bug, @TempDir Path classes) throws IOException {
        List<String> lines = Files.readAllLines(bug);
        Path source = Path.of("..", lines.get(1));
        String original = Arrays.stream(marked(lines, "-").strip().split("\\s+"))
                .map(Pattern::quote)
                .collect(joining("\\s*"));
        Matcher places = Pattern.compile(original).matcher(Files.readString(source));
        assertThat(places.results()).hasSize(1);
        Path edited = Files.writeString(
                classes.resolve(source.getFileName()),
                places.replaceFirst(Matcher.quoteReplacement(marked(lines, "+"))));
        String classPath = System.getProperty("java.class.path");
        String[] arguments = {"-proc:none", "-cp", classPath, "-d", classes.toString(), edited.toString()};
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments))
                .isZero();

        assertThatThrownBy(() -> run(lines.get(2), new WithBug(classes)))
                .isInstanceOf(InvocationTargetException.class)
                .cause()
                .isInstanceOfAny(AssertionError.class, IllegalStateException.class);
    }

    /** With the last of its values, if it takes one. */
    private static void run(String name, ClassLoader loader) throws ReflectiveOperationException {
        Class<?> tests = loader.loadClass(FlowControlTest.class.getName());
        Constructor<?> constructor = tests.getDeclaredConstructor();
        constructor.setAccessible(true);
        Method test = Arrays.stream(tests.getDeclaredMethods())
                .filter(method -> method.getName().equals(name))
                .findFirst()
                .orElseThrow();
        test.setAccessible(true);
        ValueSource values = test.getAnnotation(ValueSource.class);
        Object[] arguments = values == null ? new Object[0] : new Object[] {values.ints()[values.ints().length - 1]};
        test.invoke(constructor.newInstance(), arguments);
    }

    private static String marked(List<String> lines, String mark) {
        return lines.stream()
                .filter(line -> line.startsWith(mark))
                .map(line -> line.substring(1))
                .collect(joining("\n"));
    }

    /** Loads this package afresh, with the faulty classes in place of the real ones. */
    private static final class WithBug extends ClassLoader {
        private final Path faulty;

        WithBug(Path faulty) {
            super(Door.class.getClassLoader());
            this.faulty = faulty;
        }

        @Override
        protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
            if (!name.startsWith(PACKAGE) || findLoadedClass(name) != null) {
                return super.loadClass(name, resolve);
            }
            String file = name.replace('.', '/') + ".class";
            try (InputStream in = Files.exists(faulty.resolve(file))
                    ? Files.newInputStream(faulty.resolve(file))
                    : getResourceAsStream(file)) {
                byte[] bytes = in.readAllBytes();
                return defineClass(name, bytes, 0, bytes.length);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
