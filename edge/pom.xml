<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.stagecast</groupId>
    <artifactId>relay</artifactId>
    <version>0.3.0-SNAPSHOT</version>
  </parent>
  <artifactId>relay-edge</artifactId>
  <description>WHIP, WHEP, RTP and WebSocket</description>

  <dependencies>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-media</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-sdk</artifactId>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-host</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bctls-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>org.conscrypt</groupId>
      <artifactId>conscrypt-openjdk-uber</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-sim</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
