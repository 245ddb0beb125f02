<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.stagecast</groupId>
    <artifactId>relay</artifactId>
    <version>0.6.0-SNAPSHOT</version>
  </parent>
  <artifactId>relay-mixer</artifactId>
  <description>Mixes the voices of a stage, beside each broker</description>

  <dependencies>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-media</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-player</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-test-support</artifactId>
    </dependency>
  </dependencies>
</project>
