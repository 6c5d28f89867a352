<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.twinlog</groupId>
    <artifactId>twinlog-parent</artifactId>
    <version>0.5.1</version>
  </parent>
  <artifactId>twinlog-lab</artifactId>
  <description>The sandbox, the drill and the demo.</description>

  <dependencies>
    <dependency>
      <groupId>io.twinlog</groupId>
      <artifactId>twinlog-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>org.apache.kafka</groupId>
      <artifactId>kafka-metadata</artifactId>
      <version>${kafka.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
