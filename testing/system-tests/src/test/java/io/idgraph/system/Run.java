package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** What one run of the command line printed. */
record Run(int exitCode, String out, String err) {
    static Run of(String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = Main.run(new PrintWriter(out), new PrintWriter(err), arguments);
        return new Run(exitCode, out.toString(), err.toString());
    }

    static Run onSharedCluster(String... arguments) {
        return of(SharedCluster.command(arguments));
    }

    /** The command line as a process of its own, with its two outputs joined. */
    static ProcessBuilder process(List<String> jvmOptions, List<String> arguments) {
        return java(jvmOptions, Main.class.getName(), arguments);
    }

    static ProcessBuilder java(List<String> jvmOptions, String mainClass, List<String> arguments) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
        command.addAll(arguments);
        return new ProcessBuilder(command).redirectErrorStream(true);
    }

    Run succeeded() {
        assertThat(exitCode).as(err).isZero();
        return this;
    }

    JsonNode json() throws JsonProcessingException {
        return new ObjectMapper().readTree(succeeded().out());
    }
}
