package io.slicewatch.traces;

/** What a member or a column may stand for, though it may just as well be data of that name. */
enum MemberMeaning {
  SOURCE("source", "the name of one emitter, whose events are in its order"),
  AFTER("after", "the causal tag"),
  LOST("lost", "the mark of a rehearsed drop");

  /** The member that has this meaning in Slicewatch's own JSON. */
  final String usualName;

  private final String description;

  MemberMeaning(String usualName, String description) {
    this.usualName = usualName;
    this.description = description;
  }

  String option() {
    return "--" + usualName + "-column";
  }

  /** Says how to give this meaning to the member or column with a name. */
  String advice(String name) {
    return "If it is " + description + ", pass " + option() + " " + name;
  }
}
