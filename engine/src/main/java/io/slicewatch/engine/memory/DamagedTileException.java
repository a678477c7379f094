package io.slicewatch.engine.memory;

/**
 * A file of idle rows is not what was written. The engine is of no more use, and no rule is at
 * fault.
 */
public final class DamagedTileException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long name;

  public DamagedTileException(long name) {
    super("the file of idle instances %016x.tile is damaged or missing".formatted(name));
    this.name = name;
  }

  public long name() {
    return name;
  }
}
