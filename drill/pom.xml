<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.stagecast</groupId>
    <artifactId>relay</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>relay-drill</artifactId>
  <description>Scenarios, simulated clients, faults and the judge</description>

  <dependencies>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-server</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-sim</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.dataformat</groupId>
      <artifactId>jackson-dataformat-toml</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <!-- A simulation takes one thread, and its compiler and collector a few more. -->
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>0.25C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
