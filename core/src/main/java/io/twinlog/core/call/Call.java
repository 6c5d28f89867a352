package io.twinlog.core.call;

/** A request from one node to another, answered with an {@code R}. Each is a record, known by its simple name. */
public interface Call<R> {}
