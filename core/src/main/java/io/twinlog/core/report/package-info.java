/** What the commands report: status, problems, events and losses. */
package io.twinlog.core.report;
