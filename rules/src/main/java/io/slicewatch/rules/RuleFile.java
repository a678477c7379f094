package io.slicewatch.rules;

/** The text of one rule file, and the name that errors call it by. */
public record RuleFile(String name, String text) {}
