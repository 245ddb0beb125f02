<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.stagecast</groupId>
    <artifactId>relay</artifactId>
    <version>0.4.0-SNAPSHOT</version>
  </parent>
  <artifactId>relay-recorder</artifactId>
  <description>Ogg Opus files, and the recording of rooms</description>

  <dependencies>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-edge</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
