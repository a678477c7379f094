package io.slicewatch.simulator.oracle;

/**
 * How much the oracle had to judge, which shows whether its checks bite.
 *
 * @param failures those of the true trace
 * @param violations those that were reported, each matched to one of the failures
 * @param demanded the failures that no race or gap could have touched, so had to be violations
 */
public record OracleTally(long failures, long violations, long demanded, long suspects) {
  public static final OracleTally NONE = new OracleTally(0, 0, 0, 0);

  public OracleTally plus(OracleTally other) {
    return new OracleTally(
        failures + other.failures,
        violations + other.violations,
        demanded + other.demanded,
        suspects + other.suspects);
  }

  @Override
  public String toString() {
    return "%d true failures, %d violations of which %d were demanded, %d suspects"
        .formatted(failures, violations, demanded, suspects);
  }
}
