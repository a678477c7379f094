package io.slicewatch.cli;

import io.slicewatch.server.disk.DataFolder;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.server.security.ClusterKey;
import io.slicewatch.server.security.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that secure a cluster. No secret is ever printed, or taken as an argument. */
@Command(
    name = "credentials",
    description = "Create and revoke the credentials of a secured cluster.",
    synopsisSubcommandLabel = "COMMAND")
final class CredentialsCommand {
  static final String NODE_FILE = "node.credentials";

  static String fileOf(Role role) {
    return role.word() + ".credentials";
  }

  @Command(
      name = "create",
      description =
          "Create a cluster's key, and a token each for emitting, reading and administering.")
  void create(
      @Parameters(paramLabel = "DIR", description = "The folder to write them to.") Path folder,
      @Option(
              names = "--host",
              paramLabel = "HOST",
              split = ",",
              description =
                  "A node's name or address, for browsers and curl to find in the certificate.")
          @Nullable List<String> hosts)
      throws IOException {
    List<String> names = hosts == null ? List.of() : hosts;
    if (names.stream().anyMatch(name -> name.contains("_"))) {
      throw CommandFailure.badInput(
          "a certificate cannot hold a name with an underscore. Leave it out: only browsers and"
              + " curl check names, and they can use 'slicewatch'");
    }
    if (!names.stream().allMatch(name -> name.matches("(\\*\\.)?[A-Za-z0-9.:-]+"))) {
      throw CommandFailure.badInput("--host takes names and addresses");
    }
    List<String> files =
        Stream.concat(
                Stream.of(NODE_FILE), Role.ofNewCluster().stream().map(CredentialsCommand::fileOf))
            .toList();
    files.forEach(file -> refuseToReplace(folder.resolve(file)));
    ClusterKey key = ClusterKey.generate(names);
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    TextTable made = new TextTable();
    made.add(
        writeSecret(folder.resolve(NODE_FILE), key.nodeFile()), "for every node, and nobody else");
    for (Role role : Role.ofNewCluster()) {
      AccessToken token = ClusterKey.newToken(role);
      made.add(writeSecret(folder.resolve(fileOf(role)), key.clientFile(token)), describe(token));
    }
    made.add(
        Files.writeString(folder.resolve("cluster.pem"), key.certificateFile()).toString(),
        "the certificate, which is not secret");
    Terminal.print(made.render(""));
  }

  @Command(name = "issue", description = "Create one more token, so that it can be revoked alone.")
  void issue(
      @Parameters(paramLabel = "ROLE", description = "emit, read, team or admin.") Role role,
      @Parameters(paramLabel = "FILE", description = "The file to write it to.") Path file,
      @Option(
              names = "--key",
              paramLabel = "FILE",
              required = true,
              description = "The cluster's node.credentials.")
          Path keyFile,
      @Option(
              names = "--team",
              paramLabel = "TEAM",
              defaultValue = "",
              description =
                  "For a team token: the team whose rules, mutes and destinations it may change.")
          String team,
      @Option(
              names = "--name",
              paramLabel = "NAME",
              defaultValue = "",
              description = "Who holds it, as 'rules history' is to show.")
          String name,
      @Option(
              names = "--types",
              paramLabel = "TYPE,...",
              description =
                  "For an emit token: the only event types that it may send. Default: any.")
          @Nullable String types)
      throws IOException {
    refuseToReplace(file);
    ClusterKey key;
    AccessToken token;
    try {
      token =
          ClusterKey.newToken(
              role, team, name, types == null ? List.of() : List.of(types.split(",", -1)));
      key = ClusterKey.read(keyFile);
    } catch (IllegalArgumentException e) {
      throw CommandFailure.badInput(String.valueOf(e.getMessage()));
    }
    Terminal.println(writeSecret(file, key.clientFile(token)) + "  " + describe(token));
  }

  @Command(
      name = "revoke",
      description = "Make every node refuse a token, and close the emitters that use it.")
  void revoke(
      @Mixin ClusterOption cluster,
      @Parameters(paramLabel = "TOKEN", description = "The token's ID, or its credentials file.")
          String token)
      throws IOException {
    String id = token;
    if (!token.matches("[0-9a-f]{16}")) {
      AccessToken claimed =
          Files.isRegularFile(Path.of(token))
              ? AccessToken.claimedBy(ClusterClient.readCredentials(Path.of(token)).token())
              : null;
      if (claimed == null) {
        throw CommandFailure.badInput(
            "give a token's ID, which is 16 hex digits, or its credentials file");
      }
      id = claimed.id();
    }
    cluster.client().order("/v1/tokens/revoke", Map.of("id", id));
  }

  private static String describe(AccessToken token) {
    return token.role().word() + " token " + token.id();
  }

  private static void refuseToReplace(Path file) {
    if (Files.exists(file)) {
      throw CommandFailure.badInput(file + " exists already, and is never replaced");
    }
  }

  private static String writeSecret(Path file, String text) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    DataFolder.syncPathTo(Files.writeString(file, text, StandardOpenOption.SYNC));
    return file.toString();
  }
}
