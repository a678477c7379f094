package io.slicewatch.cluster.control.balance;

import io.slicewatch.engine.PositionRange;

/** Prints the table in balancing.md. Compile it against the cluster module's test classes. */
public class Compare {
  public static void main(String[] arguments) {
    for (int[] shape : new int[][] {{6, 4}, {32, 1}}) {
      double busiest = 0;
      double hottest = 0;
      int early = 0;
      int late = 0;
      for (int seed = 0; seed < 5; seed++) {
        Model model = new Model(seed, shape[0], shape[0], shape[1]);
        double work = 0.25 * shape[0] * shape[1];
        model.spread(PositionRange.ALL, 0.7 * work, 2e6);
        model.addHotAccount(0.3 * work, 1e6);
        model.map.lanes().forEach(lane -> model.laneCores.put(lane.id(), 0.1));
        early += model.decisionsIn(120).size();
        busiest = Math.max(busiest, model.busiest());
        for (Range range : Range.of(model.map)) {
          hottest = Math.max(hottest, model.cores(range.positions()));
        }
        late += model.decisionsIn(300).size();
      }
      System.out.printf(
          "%dx%d: busiest node %.2f, busiest shard %.2f cores, decisions %d then %d%n",
          shape[0], shape[1], busiest, hottest, early / 5, late / 5);
    }
  }
}
