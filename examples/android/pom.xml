<?xml version="1.0" encoding="UTF-8"?>
<!-- What build-apk fetches. An app that Gradle builds needs only the repository and the first dependency. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.example</groupId>
  <artifactId>stagecast-sample</artifactId>
  <version>1</version>
  <packaging>pom</packaging>

  <repositories>
    <repository>
      <id>stagecast-release</id>
      <url>${project.baseUri}../../maven</url>
    </repository>
  </repositories>

  <dependencies>
    <dependency>
      <groupId>com.stagecast</groupId>
      <artifactId>relay-android</artifactId>
      <version>0.6.0-SNAPSHOT</version>
      <type>aar</type>
    </dependency>
    <dependency>
      <groupId>org.robolectric</groupId>
      <artifactId>android-all</artifactId>
      <version>10-robolectric-5803371</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>com.android.tools</groupId>
      <artifactId>r8</artifactId>
      <version>8.13.19</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>
</project>
