/** Joins the brokers' reports into a link's status and metrics. */
package io.twinlog.core.status;
