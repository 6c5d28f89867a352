package io.twinlog.core;

/** A request from one node to another, answered with an {@code R}. Each is a record, known by its simple name. */
public interface Call<R> {}
