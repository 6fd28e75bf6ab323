package io.idgraph.system;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.idgraph");

    /** The code that one seed must replay exactly. */
    private static final String[] PROTOCOL = {
        "io.idgraph.graph..",
        "io.idgraph.replication..",
        "io.idgraph.rpc..",
        "io.idgraph.control..",
        "io.idgraph.cluster..",
        "io.idgraph.backup..",
        "io.idgraph.node.."
    };

    private static final String NONDETERMINISTIC_CALLS = String.join(
            "|",
            "java.lang.System.(nanoTime|currentTimeMillis|identityHashCode|getenv)\\(.*",
            "java.lang.Math.random\\(\\)",
            "java.time.\\w+.(now|system\\w*)\\(.*",
            "java.util.(Random|SplittableRandom).<init>\\(\\)",
            "java.util.UUID.randomUUID\\(\\)",
            "java.util.Collections.shuffle\\(java.util.List\\)",
            "java.util.concurrent.CompletableFuture.(orTimeout|completeOnTimeout|delayedExecutor)\\(.*",
            "java.util.concurrent.CompletableFuture.\\w+Async\\((?!.*Executor).*",
            "java.util\\..*\\.parallel\\w*\\(.*");

    private static final String NONDETERMINISTIC_CLASSES = String.join(
            "|",
            "java.lang.Thread",
            "java.util.(Timer|IdentityHashMap|WeakHashMap)",
            "java.util.concurrent.(Executors|ThreadLocalRandom|ForkJoinPool|\\w*ThreadPoolExecutor)",
            "java.security.SecureRandom",
            "java.nio.(file|channels)\\..*",
            "java.net.\\w*Socket",
            "io.netty\\..*",
            "io.idgraph.platform.system\\..*");

    @ParameterizedTest
    @CsvSource({
        "wire,        ''",
        "platform,    wire",
        "replication, wire platform",
        "graph,       wire",
        "rpc,         wire platform replication",
        "control,     wire platform replication rpc",
        "cluster,     wire platform replication graph rpc control",
        "backup,      wire platform replication graph rpc control cluster",
        "node,        wire platform replication graph rpc control cluster backup",
        "server,      wire platform replication graph rpc control cluster backup node",
        "client,      ''",
        "connectors,  wire graph client",
        "testkit,     client",
        "cli,         platform replication graph control cluster backup node server client connectors testkit",
        "checks,      cli testkit"
    })
    void aModuleUsesOnlyThoseBelowIt(String module, String allowed) {
        String[] packages = Stream.of((module + " " + allowed).split(" "))
                .map(name -> "io.idgraph." + name + "..")
                .toArray(String[]::new);
        DescribedPredicate<JavaClass> forbidden =
                resideInAnyPackage("io.idgraph..").and(DescribedPredicate.not(resideInAnyPackage(packages)));

        noClasses()
                .that()
                .resideInAPackage("io.idgraph." + module + "..")
                .should()
                .dependOnClassesThat(forbidden)
                .check(PRODUCT);
    }

    @Test
    void onlyTheChoiceOfAnEditionCallsTheOldRules() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.idgraph.graph.compat")
                .and()
                .doNotHaveFullyQualifiedName("io.idgraph.graph.rules.Rules")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.idgraph.graph.compat")
                .check(PRODUCT);
    }

    @Test
    void theCheckersShareNoCodeWithTheClient() {
        noClasses()
                .that()
                .resideInAnyPackage("io.idgraph.testkit..", "io.idgraph.checks..")
                .and()
                .resideOutsideOfPackage("io.idgraph.testkit.field")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.idgraph.client..")
                .check(PRODUCT);
    }

    @Test
    void protocolCodeGetsTimeRandomnessThreadsAndFilesOnlyFromItsPlatform() {
        noClasses()
                .that()
                .resideInAnyPackage(PROTOCOL)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(NONDETERMINISTIC_CLASSES)
                .orShould()
                .accessTargetWhere(describe(
                        "the target is nondeterministic",
                        access -> access.getTarget().getFullName().matches(NONDETERMINISTIC_CALLS)))
                .check(PRODUCT);
    }

    @Test
    void noPackagesDependOnEachOtherInACycle() {
        slices().matching("io.idgraph.(**)").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void nothingUsesJavaSerialization() {
        noClasses()
                .should()
                .dependOnClassesThat()
                .haveNameMatching("java.io.Object(In|Out)putStream")
                .check(PRODUCT);
    }
}
