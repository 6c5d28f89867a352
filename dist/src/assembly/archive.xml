<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>archive</id>
  <fileSets>
    <fileSet>
      <directory>${project.build.directory}/twinlog</directory>
      <outputDirectory>.</outputDirectory>
    </fileSet>
    <!-- The manual links to it. The folder does without, since each sandbox copies that. -->
    <fileSet>
      <directory>${project.basedir}/..</directory>
      <outputDirectory>.</outputDirectory>
      <includes>
        <include>journal/**</include>
      </includes>
    </fileSet>
  </fileSets>
</assembly>
