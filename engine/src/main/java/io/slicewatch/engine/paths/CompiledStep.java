package io.slicewatch.engine.paths;

import io.slicewatch.rules.program.ColumnFrame;
import io.slicewatch.rules.program.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the events of one {@link Entrance} do to rows of one {@link RowShape}, for some of the
 * family's rules, which are its members.
 *
 * <p>Members whose lines have a guard or a {@code set} each make a choice, and a tree of those
 * choices leads to the rewrite. The tree grows as events take its branches: fifty rules have no
 * small product, but their events take few paths.
 */
final class CompiledStep {
  /** A tree that outgrows this is started again. */
  private static final int MOST_BRANCHES = 4096;

  private static final class Branch {
    final @Nullable Branch[] byChoice;
    @Nullable RowRewrite rewrite;

    Branch(int choices) {
      byChoice = new Branch[choices];
    }
  }

  final Entrance entrance;

  /**
   * The members that the caller named, those that the event applies to, and those that may open.
   */
  final long asked;

  final long applying;
  final long openers;

  /** From this time on, the same {@link #asked} always leads to this step. */
  final long validFromNs;

  final boolean isInert;

  /** Another step from the same shape by the same slot. */
  @Nullable CompiledStep next;

  private final RowShape shape;
  private final List<MemberStep> steps = new ArrayList<>();
  private final @Nullable MemberStep firstChoosing;
  private final long alwaysRefused;
  private Branch root;
  private int branches;

  CompiledStep(RowShape shape, Entrance entrance, long asked, long applying, long openers) {
    long steadyNs = entrance.steadyFromNs;
    boolean isSteady =
        applying == (asked & entrance.membersAt(steadyNs))
            && openers == (asked & entrance.openersAt(steadyNs));
    this.shape = shape;
    this.entrance = entrance;
    this.asked = asked;
    this.applying = applying;
    this.openers = openers;
    this.validFromNs = isSteady ? steadyNs : Long.MAX_VALUE;
    List<MemberStep> choosing = new ArrayList<>();
    long refused = 0;
    int newWord = RowImage.NEW_NUMBERS;
    for (long rest = applying; rest != 0; rest &= rest - 1) {
      int member = Long.numberOfTrailingZeros(rest);
      boolean mayOpen = (openers >>> member & 1) != 0;
      MemberStep step = new MemberStep(shape, entrance, member, mayOpen, newWord);
      steps.add(step);
      newWord += shape.family.rule(member).variables().count();
      if (step.needsFrame()) {
        choosing.stream()
            .filter(step::repeats)
            .findFirst()
            .ifPresentOrElse(
                earlier -> earlier.standsFor |= step.standsFor, () -> choosing.add(step));
      } else if (step.choice == MemberStep.REFUSED) {
        refused |= step.standsFor;
      }
    }
    for (int i = 1; i < choosing.size(); i++) {
      choosing.get(i - 1).nextChoosing = choosing.get(i);
    }
    this.alwaysRefused = refused;
    this.isInert = steps.stream().allMatch(MemberStep::isInert);
    this.firstChoosing = choosing.isEmpty() ? null : choosing.getFirst();
    this.root = branchBefore(firstChoosing);
  }

  private Branch branchBefore(@Nullable MemberStep chooser) {
    branches++;
    return new Branch(chooser == null ? 0 : chooser.choiceCount());
  }

  boolean needsFrame() {
    return firstChoosing != null;
  }

  /**
   * Does what {@link Moves#step} does, once the image has the new stamp and the frame the event.
   */
  long take(RowImage row, Frame frame, boolean mayRefuse) {
    long refused = alwaysRefused;
    Branch branch = root;
    for (MemberStep step = firstChoosing; step != null; step = step.nextChoosing) {
      int choice = step.choose(frame, row.words);
      if (choice == MemberStep.REFUSED) {
        refused |= step.standsFor;
        branch = null;
      } else if (branch != null) {
        branch = branch.byChoice[choice];
      }
    }
    RowRewrite rewrite = branch == null ? null : branch.rewrite;
    if (rewrite == null) {
      return takeFirstTime(row, refused, mayRefuse);
    }
    rewrite.apply(row);
    return 0;
  }

  /** Does the same for columns of rows. It returns the first row's rewrite, if that has a move. */
  @Nullable RowRewrite take(ColumnFrame frame, long[][] words) {
    Branch branch = root;
    for (MemberStep step = firstChoosing; step != null; step = step.nextChoosing) {
      int choice = step.choose(frame, words);
      if (choice == MemberStep.REFUSED) {
        return null;
      }
      branch = branch == null ? null : branch.byChoice[choice];
    }
    RowRewrite rewrite = branch == null ? null : branch.rewrite;
    return rewrite != null || alwaysRefused != 0 ? rewrite : compile(true);
  }

  /** The tree has no leaf for a step that is refused. */
  private long takeFirstTime(RowImage row, long refused, boolean mayRefuse) {
    if (refused != 0) {
      // What is left of a row without just these would be one more shape.
      return shape.family.hasManyShapes() ? applying : refused;
    }
    RowRewrite rewrite = compile(mayRefuse);
    if (rewrite == null) {
      return applying;
    }
    rewrite.apply(row);
    return 0;
  }

  /** Works out the rewrite for the present choices, and adds it to the tree. */
  private @Nullable RowRewrite compile(boolean mayRefuse) {
    @Nullable ShapePart[] partByMember = new ShapePart[shape.family.size()];
    for (ShapePart part : shape.parts) {
      partByMember[part.member()] = RowRewrite.locate(shape, part);
    }
    Map<SharedValue, Integer> wordByValue = new HashMap<>();
    steps.forEach(step -> partByMember[step.member] = step.after(wordByValue));
    List<ShapePart> parts = new ArrayList<>();
    for (ShapePart part : partByMember) {
      if (part != null) {
        parts.add(part);
      }
    }
    RowRewrite rewrite = RowRewrite.to(shape.family, parts, mayRefuse);
    if (rewrite != null) {
      leaf().rewrite = rewrite;
    }
    return rewrite;
  }

  private Branch leaf() {
    if (branches > MOST_BRANCHES) {
      branches = 0;
      root = branchBefore(firstChoosing);
    }
    Branch branch = root;
    for (MemberStep step = firstChoosing; step != null; step = step.nextChoosing) {
      Branch child = branch.byChoice[step.choice];
      if (child == null) {
        child = branchBefore(step.nextChoosing);
        branch.byChoice[step.choice] = child;
      }
      branch = child;
    }
    return branch;
  }
}
