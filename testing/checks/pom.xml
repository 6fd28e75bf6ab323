<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.idgraph</groupId>
    <artifactId>idgraph-parent</artifactId>
    <version>0.6.1</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>idgraph-checks</artifactId>
  <description>The check, faults and storms commands, which the release archive leaves out</description>

  <dependencies>
    <dependency>
      <groupId>io.idgraph</groupId>
      <artifactId>idgraph-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>

  <build>
    <finalName>idgraph-checks</finalName>
    <plugins>
      <!-- The launcher gathers the jars that this lists. -->
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
