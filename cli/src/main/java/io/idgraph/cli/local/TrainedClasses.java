package io.idgraph.cli.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * The classes that a node initialised while the {@link AotCache} was recorded. The JVM compiles a method from its cached profile
 * only once the classes that it uses are initialised. So a node initialises them all as it starts, and has a leader's code
 * compiled before it first leads.
 */
public final class TrainedClasses {
    private static final String PROPERTY = "idgraph.trainedClasses";

    /** Hidden classes have a plus sign in their names, and cannot be asked for. */
    private static final Pattern LOGGED = Pattern.compile("Initializing '([\\w/$]+)'");

    private TrainedClasses() {}

    /** To be called before other threads run, since classes that refer to each other could deadlock them. */
    public static void initialise() throws IOException {
        String list = System.getProperty(PROPERTY);
        if (list == null) {
            return;
        }
        for (String name : Files.readAllLines(Path.of(list))) {
            try {
                Class.forName(name);
            } catch (ClassNotFoundException _) {
                // The JDK makes some classes as it runs, such as proxies.
            } catch (LinkageError e) {
                LoggerFactory.getLogger(TrainedClasses.class)
                        .warn("The AOT cache does not suit this machine, so run idgraph train here: {}", e.toString());
                return;
            }
        }
    }

    static String loggingTo(Path log) {
        return "-Xlog:class+init:file=\"" + log + "\"::filecount=0";
    }

    static void list(Path log, Path list) throws IOException {
        var found = LOGGED.matcher(Files.readString(log)).results();
        Files.write(list, found.map(match -> match.group(1).replace('/', '.')).toList());
    }

    static String using(Path list) {
        return "-D" + PROPERTY + "=" + list;
    }
}
