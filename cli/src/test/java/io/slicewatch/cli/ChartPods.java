package io.slicewatch.cli;

import static java.util.Objects.requireNonNull;

import io.fabric8.kubernetes.api.model.Container;
import io.fabric8.kubernetes.api.model.EnvVar;
import io.fabric8.kubernetes.api.model.KeyToPath;
import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.Volume;
import io.fabric8.kubernetes.api.model.VolumeMount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes a process of a pod's specification, in a kubelet's place. It fills in the variables, and
 * puts a folder where each volume would be mounted.
 *
 * @param folder has a folder for each pod's volumes
 * @param secrets has the Secret's files
 * @param hostPath stands for every volume of that kind
 * @param hosts stands for the cluster's DNS
 */
record ChartPods(Path folder, Path secrets, Path hostPath, Path hosts) {
  private static final Pattern VARIABLE = Pattern.compile("\\$\\((\\w+)\\)");

  ProcessBuilder process(PodSpec pod, String name, String node, String address) throws IOException {
    Container container = pod.getContainers().getFirst();
    Map<String, String> fields = Map.of("metadata.name", name, "spec.nodeName", node);
    Map<String, String> variables = new HashMap<>();
    for (EnvVar variable : container.getEnv()) {
      variables.put(
          variable.getName(),
          variable.getValueFrom() == null
              ? expand(Objects.toString(variable.getValue(), ""), variables)
              : requireNonNull(fields.get(variable.getValueFrom().getFieldRef().getFieldPath())));
    }
    // The pods share one network here, so each has only its own address to listen on.
    List<String> words =
        container.getArgs().stream()
            .map(word -> expand(word, variables).replace("=0.0.0.0", "=" + address))
            .toList();
    for (VolumeMount mount : container.getVolumeMounts()) {
      Path place = mount(pod, name, mount.getName());
      // A doubled slash keeps the folder from being taken for the path of a later mount.
      words =
          words.stream()
              .map(word -> word.replace("=" + mount.getMountPath() + "/", "=/" + place + "/"))
              .toList();
    }
    ProcessBuilder builder = resolving(Processes.command(words.toArray(String[]::new)));
    builder.environment().putAll(variables);
    return builder;
  }

  /** Has a Java process look names up in the file of hosts. */
  ProcessBuilder resolving(ProcessBuilder java) {
    java.command().add(1, "-Djdk.net.hosts.file=" + hosts);
    return java;
  }

  Path volume(String pod, String volume) {
    return folder.resolve(pod).resolve(volume);
  }

  private Path mount(PodSpec pod, String podName, String name) throws IOException {
    Path place = Files.createDirectories(volume(podName, name));
    for (Volume volume : pod.getVolumes()) {
      if (volume.getName().equals(name) && volume.getHostPath() != null) {
        return hostPath;
      } else if (volume.getName().equals(name) && volume.getSecret() != null) {
        for (KeyToPath item : volume.getSecret().getItems()) {
          Files.copy(
              secrets.resolve(item.getKey()),
              place.resolve(item.getPath()),
              StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }
    return place;
  }

  private static String expand(String text, Map<String, String> variables) {
    return VARIABLE
        .matcher(text)
        .replaceAll(use ->
            Matcher.quoteReplacement(requireNonNull(variables.get(use.group(1)), use.group())));
  }
}
