<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinlog</groupId>
    <artifactId>twinlog-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>twinlog-cli</artifactId>
  <description>The command line.</description>

  <dependencies>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-witness</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-lab</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
  </dependencies>
</project>
